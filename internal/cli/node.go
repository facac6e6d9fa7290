package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/internal/company/injection"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/tuning"
	"github.com/nerova-freight/ledger/node"
)

func newNodeCommand(flags *globalFlags, extensions node.Extensions) *cobra.Command {
	return newGroupCommand("node", "Run a node, or change a company's nodes",
		newNodeRunCommand(extensions), newNodeBootstrapCommand(flags, extensions), newNodeAddCommand(flags),
		newNodeRemoveCommand(flags), newNodeReplaceCommand(flags), newTransferLeadershipCommand(flags),
		newNodePromoteCommand(flags), newVouchCommand(flags))
}

func newNodeRunCommand(extensions node.Extensions) *cobra.Command {
	options := node.Options{Extensions: extensions}
	var exitsOnStdinClose bool
	command := &cobra.Command{
		Use:   "run",
		Short: "Run one node until SIGTERM or SIGINT",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// Service managers send SIGHUP to ask for a reload, and a node rereads its files unasked.
			// SIGPIPE follows a log line after the reader of standard error has gone.
			signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
			release, err := configfile.AcquireProcessLock(options.ConfigFile)
			if err != nil {
				return err
			}
			defer release()
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			if exitsOnStdinClose {
				go func() {
					_, _ = io.Copy(io.Discard, command.InOrStdin())
					cancel()
				}()
			}
			tuning.PrepareHeap()
			return runNode(injection.WithStarter(ctx, startNodeFaults), options)
		},
	}
	command.Flags().StringVar(&options.ConfigFile, "config", "", "node configuration `FILE`")
	command.Flags().BoolVar(&options.EnableFaultInjection, "enable-fault-injection", false,
		"apply the faults in faults.json beside the configuration; for tests only")
	command.Flags().BoolVar(&exitsOnStdinClose, "exit-on-stdin-close", false,
		"stop when standard input closes, so that the node ends with its parent")
	requireFlags(command, "config")
	return command
}

// loggedError is an error that is already in a node's log.
type loggedError struct{ error }

func (e loggedError) Unwrap() error { return e.error }

// runNode writes the error that stops the node as one more line of its log.
func runNode(ctx context.Context, options node.Options) error {
	nodeConfig, err := config.Load(options.ConfigFile)
	if err != nil {
		return err
	}
	if err := node.Run(ctx, options); err != nil {
		nodeConfig.NewLogger().Error("the node has stopped", "error", err)
		return loggedError{err}
	}
	return nil
}

func newNodeBootstrapCommand(flags *globalFlags, extensions node.Extensions) *cobra.Command {
	options := node.BootstrapOptions{Extensions: extensions}
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Create the first data directory of one of a new company's founding nodes",
		Long: "Run it on every founding node before the first start. It waits until it runs on all of them, which proves\n" +
			"that the company is new. A node that joins later or has lost its disk needs no bootstrap: it starts empty\n" +
			"and copies its peers.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if timeout <= 0 {
				return fmt.Errorf("--timeout is %s, expected a positive duration", timeout)
			}
			ctx, cancel := context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("--timeout %s has passed", timeout))
			defer cancel()
			options.OnWait = func(peer string, reason error) {
				fmt.Fprintf(command.ErrOrStderr(), "Waiting for the bootstrap of %s (%v).\n", peer, reason)
			}
			outcome := "Bootstrapped."
			err := founding.BootstrapOnce(options.ConfigFile, func() error {
				err := node.Bootstrap(ctx, options)
				if errors.Is(err, node.ErrCompanyRunning) {
					outcome, err = "The company is running already, so this node will copy its peers.", nil
				}
				return err
			})
			if err != nil {
				return err
			}
			return flags.printMessage(command, outcome+" Start the node with: nerova node run --config "+options.ConfigFile)
		},
	}
	command.Flags().StringVar(&options.ConfigFile, "config", "", "node configuration `FILE`")
	command.Flags().DurationVar(&timeout, "timeout", 10*time.Minute, "how long to wait for the other founding nodes")
	command.Flags().BoolVar(&options.FromSnapshot, "from-snapshot", false,
		"on all nodes of a company that governance has added: start from a snapshot of the shared state")
	command.Flags().BoolVar(&options.AssumeNew, "assume-new", false,
		"do not wait for nodes that do not answer; if the company has ever run, this can lose acknowledged writes")
	requireFlags(command, "config")
	return command
}
