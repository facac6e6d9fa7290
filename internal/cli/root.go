// Package cli implements the nerova command line, with one file for each command group.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/internal/platform/logoutput"
	"github.com/nerova-freight/ledger/node"
)

// Run executes the command line in arguments and returns the process exit code. The first SIGINT or SIGTERM cancels
// the command's context; a second one terminates the process.
func Run(arguments []string, extensions node.Extensions) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop)

	root := NewRootCommand(extensions)
	root.SetArgs(arguments)
	err := root.ExecuteContext(ctx)
	logoutput.Stderr.Flush()
	if err != nil {
		if _, isLogged := errors.AsType[loggedError](err); !isLogged {
			fmt.Fprintln(os.Stderr, "Error:", err)
		}
		return 1
	}
	return 0
}

// NewRootCommand returns the nerova command with all its subcommands.
func NewRootCommand(extensions node.Extensions) *cobra.Command {
	root := &cobra.Command{
		Use:           "nerova",
		Short:         "A consortium ledger for freight, with private records and shared container custody",
		Version:       getVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see %q)", err, command.CommandPath()+" --help")
	})
	flags := &globalFlags{}
	flags.register(root)

	// Client commands.
	addClientCommands(root, flags)

	// Proof commands.
	root.AddCommand(newReceiptCommand(flags), newAuditCommand(flags, extensions))

	// Sandbox commands.
	root.AddCommand(newDemoCommand(flags), newBenchCommand(flags), newHistoryCommand(flags))
	root.AddCommand(newClusterCommand(flags))

	// Operator commands.
	root.AddCommand(newCompanyCommand(flags), newTokenCommand(flags), newOIDCCommand(flags),
		newGenesisCommand(flags, extensions))
	root.AddCommand(newNodeCommand(flags, extensions), newStatusCommand(flags), newGovernanceCommand(flags, extensions))
	root.AddCommand(newRecoveryCommand(flags))
	root.AddCommand(newBackupCommand(flags, extensions))
	root.AddCommand(newVersionCommand(flags))

	addUsageToArgumentErrors(root)
	makeIntegerFlagsDecimal(root)
	return root
}

// addUsageToArgumentErrors makes command and its descendants name their arguments when the count is wrong.
func addUsageToArgumentErrors(command *cobra.Command) {
	if checkArguments := command.Args; checkArguments != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := checkArguments(command, arguments); err != nil {
				return fmt.Errorf("%w\nUsage: %s", err, command.UseLine())
			}
			return nil
		}
	}
	for _, subcommand := range command.Commands() {
		addUsageToArgumentErrors(subcommand)
	}
}

// newGroupCommand returns a command that only groups subcommands. An unknown subcommand is an error, where cobra's
// default would print the help text and exit with code 0.
func newGroupCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: summary,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return command.Help()
			}
			var names []string
			for _, subcommand := range command.Commands() {
				if subcommand.IsAvailableCommand() {
					names = append(names, subcommand.Name())
				}
			}
			return fmt.Errorf("unknown command %q for %q, expected one of %s", arguments[0], command.CommandPath(),
				strings.Join(names, ", "))
		},
	}
	group.AddCommand(subcommands...)
	return group
}
