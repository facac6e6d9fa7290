package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/fault"
)

// faultAction applies one kind of fault to the selected nodes.
type faultAction func(localCluster *cluster.Cluster, ctx context.Context, nodes ...*cluster.Node) error

func ignoreContext(action func(*cluster.Cluster, ...*cluster.Node) error) faultAction {
	return func(localCluster *cluster.Cluster, _ context.Context, nodes ...*cluster.Node) error {
		return action(localCluster, nodes...)
	}
}

func newClusterFaultCommand(flags *clusterFlags) *cobra.Command {
	command := newGroupCommand("fault", "Inject or clear a fault",
		flags.newFaultCommand("kill", "Kill nodes with SIGKILL", (*cluster.Cluster).Kill),
		flags.newFaultCommand("stop", "Stop nodes gracefully", (*cluster.Cluster).Stop),
		flags.newFaultCommand("start", "Start nodes, without waiting until they serve", (*cluster.Cluster).Start),
		flags.newFaultCommand("restart", "Restart nodes gracefully one at a time, waiting until each serves",
			(*cluster.Cluster).RestartInTurn),
		flags.newFaultCommand("pause", "Freeze nodes with SIGSTOP", ignoreContext((*cluster.Cluster).Pause)),
		flags.newFaultCommand("resume", "Resume paused nodes", ignoreContext((*cluster.Cluster).Resume)),
		flags.newFaultCommand("power-loss", "Kill nodes and delete their sync counters, as a reboot does",
			(*cluster.Cluster).CutPower),
		flags.newFaultCommand("wipe", "Kill nodes and delete their data directories", (*cluster.Cluster).Wipe),
		flags.newFaultCommand("copy-disk", "Save a copy of the nodes' data directories",
			ignoreContext((*cluster.Cluster).CopyDisk)),
		flags.newFaultCommand("restore-disk", "Kill nodes and restore the copies from copy-disk",
			(*cluster.Cluster).RestoreDisk),
		flags.newFaultCommand("full-disk", "Make the nodes' disk writes fail with ENOSPC",
			func(localCluster *cluster.Cluster, ctx context.Context, nodes ...*cluster.Node) error {
				return localCluster.SetDiskFull(ctx, true, nodes...)
			}),
		newSlowDiskCommand(flags), newPartitionCommand(flags), newDelayCommand(flags), newBandwidthCommand(flags),
		newStarveCommand(flags), newByzantineCommand(flags), newClearCommand(flags))
	command.Long = "Injects or clears a fault. A TARGET is \"all\", a company (carrier1), a node (carrier1-node2),\n" +
		"carrier1/leader or carrier1/follower. Faults add up, and outlast a restart of the node until \"clear\".\n" +
		"\"nerova cluster up\" restarts the nodes that a fault has stopped."
	return command
}

func (f *clusterFlags) newFaultCommand(name, summary string, action faultAction) *cobra.Command {
	return &cobra.Command{
		Use:   name + " TARGET...",
		Short: summary,
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, targets []string) error {
			localCluster, err := f.openCluster()
			if err != nil {
				return err
			}
			nodes, err := localCluster.SelectNodes(command.Context(), targets...)
			if err != nil {
				return err
			}
			if err := action(localCluster, command.Context(), nodes...); err != nil {
				return err
			}
			var names []string
			for _, node := range nodes {
				names = append(names, node.Name)
			}
			return f.printResult(command, map[string]any{"fault": name, "nodes": names}, func(output io.Writer) {
				fmt.Fprintf(output, "%s: %s\n", name, strings.Join(names, " "))
			})
		},
	}
}

func newClearCommand(flags *clusterFlags) *cobra.Command {
	command := flags.newFaultCommand("clear", "Clear all injected faults and resume paused nodes (default target: all)",
		(*cluster.Cluster).ClearFaults)
	run := command.RunE
	command.Use, command.Args = "clear [TARGET...]", cobra.ArbitraryArgs
	command.RunE = func(command *cobra.Command, targets []string) error {
		if len(targets) == 0 {
			targets = []string{"all"}
		}
		return run(command, targets)
	}
	return command
}

func newSlowDiskCommand(flags *clusterFlags) *cobra.Command {
	var delay time.Duration
	command := flags.newFaultCommand("slow-disk", "Delay each disk sync of the nodes",
		func(localCluster *cluster.Cluster, ctx context.Context, nodes ...*cluster.Node) error {
			return localCluster.SetDiskDelay(ctx, delay, nodes...)
		})
	command.Flags().DurationVar(&delay, "delay", 100*time.Millisecond, "time added to each sync")
	return command
}

func newStarveCommand(flags *clusterFlags) *cobra.Command {
	var pause, run time.Duration
	command := flags.newFaultCommand("starve", "Keep the nodes from their processors, as a quota or a hypervisor does",
		func(localCluster *cluster.Cluster, ctx context.Context, nodes ...*cluster.Node) error {
			return localCluster.Starve(ctx, pause, run, nodes...)
		})
	command.Flags().DurationVar(&pause, "pause", 90*time.Millisecond, "time for which the process is stopped")
	command.Flags().DurationVar(&run, "run", 10*time.Millisecond, "time for which it runs between two pauses")
	return command
}

func newPartitionCommand(flags *clusterFlags) *cobra.Command {
	var others []string
	var isOneWay bool
	command := flags.newFaultCommand("partition", "Drop the messages between the targets and other nodes",
		func(localCluster *cluster.Cluster, ctx context.Context, nodes ...*cluster.Node) (err error) {
			otherNodes := localCluster.ListOtherNodes(nodes)
			if len(others) > 0 {
				if otherNodes, err = localCluster.SelectNodes(ctx, others...); err != nil {
					return err
				}
			}
			if isOneWay {
				return localCluster.PartitionOneWay(ctx, nodes, otherNodes)
			}
			return localCluster.Partition(ctx, nodes, otherNodes)
		})
	command.Flags().StringSliceVar(&others, "peers", nil, "`TARGETS` on the other side (default: all other nodes)")
	command.Flags().BoolVar(&isOneWay, "one-way", false, "drop only what the targets send")
	return command
}

func newDelayCommand(flags *clusterFlags) *cobra.Command {
	var others []string
	var delay time.Duration
	command := flags.newFaultCommand("delay", "Delay the messages between the targets and other companies, or --peers",
		func(localCluster *cluster.Cluster, ctx context.Context, nodes ...*cluster.Node) error {
			otherNodes, err := localCluster.SelectNodes(ctx, others...)
			if err != nil {
				return err
			}
			return localCluster.SetDelay(ctx, nodes, otherNodes, delay)
		})
	command.Flags().StringSliceVar(&others, "peers", []string{"all"},
		"`TARGETS` on the other side; if the sides overlap, traffic inside a company is not delayed")
	command.Flags().DurationVar(&delay, "delay", 40*time.Millisecond, "time added in each direction")
	return command
}

func newBandwidthCommand(flags *clusterFlags) *cobra.Command {
	var others []string
	var rateText string
	const summary = "Limit the bandwidth between the targets and other companies, or --peers"
	command := flags.newFaultCommand("bandwidth", summary,
		func(localCluster *cluster.Cluster, ctx context.Context, nodes ...*cluster.Node) error {
			var rate config.ByteSize
			if err := rate.UnmarshalText([]byte(strings.TrimSuffix(rateText, "/s"))); err != nil {
				return fmt.Errorf("--rate %w", err)
			}
			otherNodes, err := localCluster.SelectNodes(ctx, others...)
			if err != nil {
				return err
			}
			return localCluster.SetBandwidth(ctx, nodes, otherNodes, int64(rate))
		})
	command.Flags().StringSliceVar(&others, "peers", []string{"all"},
		"`TARGETS` on the other side; if the sides overlap, traffic inside a company is not limited")
	command.Flags().StringVar(&rateText, "rate", "300kB", "`BYTES` a second in each direction between two nodes")
	return command
}

const byzantineHelp = `Make companies dishonest; those named together collude. Some modes harm only the --victims,
by default the last f honest companies. In each mode, the company:

  equivocate       Sends the victims other batches, blocks, votes and checkpoints than the rest. An accomplice
                   votes for both blocks.
  replay           Repeats its old messages and everybody's old batches.
  slow             Delays everything but heartbeats and their echoes by 85% of the timeout.
  censor           Never proposes the victims' batches. Includes censor-relay.
  censor-relay     Neither relays nor serves the participants, or those among --victims.
  silent           Stays connected and sends nothing.
  withhold         Sends the victims no blocks or votes, the proposer no batches, and nobody its checkpoint
                   signatures.
  hide-batches     Sends its batches and acknowledgements only to the proposer, and nobody its votes or
                   checkpoint signatures.
  costly-messages  Sends the well-formed messages that take the most processor time, up to 28 MB a second to
                   each company.
  flood            Sends each company 40,000 signed messages a second for future views and slots. A participant
                   floods every voter with batches and fetches.
  false-history    Claims a false height, and answers fetches with altered entries, too few, or 2 s late.`

func newByzantineCommand(flags *clusterFlags) *cobra.Command {
	var behavior fault.Byzantine
	command := flags.newFaultCommand("byzantine", "Make companies dishonest; those named together collude",
		func(localCluster *cluster.Cluster, ctx context.Context, nodes ...*cluster.Node) error {
			var companies []string
			nodeCount := 0
			for _, node := range nodes {
				if !slices.Contains(companies, node.Company.Name) {
					companies, nodeCount = append(companies, node.Company.Name), nodeCount+len(node.Company.Nodes)
				}
			}
			if nodeCount != len(nodes) {
				return errors.New("each target must be a whole company")
			}
			for index, company := range companies {
				behavior.Accomplices = slices.Concat(companies[:index], companies[index+1:])
				if err := localCluster.SetByzantine(ctx, company, behavior); err != nil {
					return err
				}
			}
			return nil
		})
	command.Use, command.Long = "byzantine COMPANY...", byzantineHelp
	command.Flags().StringSliceVar(&behavior.Modes, "mode", nil,
		"one or more of: "+strings.Join(fault.ByzantineModes, ", "))
	command.Flags().StringSliceVar(&behavior.Victims, "victims", nil, "`COMPANIES` to censor or withhold from")
	requireFlags(command, "mode")
	return command
}
