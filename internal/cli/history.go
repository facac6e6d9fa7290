package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/history"
)

const historyCheckHelp = `Check a recorded history against the promises of docs/guarantees.md. The checks are:

  durability         P1, P3: Each acknowledged write is in the final ledger at its position with its outcome; a
                     shared one in every company's.
  replication        P2: Right after a shared acknowledgement, at most f companies deny the entry in a
                     linearizable read.
  agreement          P4: A position has one entry, during the run and on every node afterwards.
  privacy            P5: No company can read another's record, and no entry holds its keys or values.
  monotonic-reads    P6, P11: A node never shows less than it has shown or acknowledged, across restarts and
                     wipes.
  progress           P7: During each fault, healthy companies complete private writes, and shared ones if n - f
                     are healthy.
  no-false-evidence  P8: No evidence names an honest company.
  at-most-once       P9: Each request gets one outcome, the same from every node, and has one entry. A refused
                     one has none.
  consent            P10: Each container's entries follow a separate model of the custody rules.
  recovery           P11: Every node votes again within --recovery-timeout, and serves the whole ledger.
  read-values        P4, P6: A read returns what the write of that version wrote.
  linearizability    P1, P4: Each record's puts, increments and linearizable reads, and each container's writes
                     from all companies, are linearizable.
  background-load    P1-P4, P9: The load's own model and read-back find no violation.`

func newHistoryCommand(global *globalFlags) *cobra.Command {
	check := &cobra.Command{
		Use:   "check FILE",
		Short: "Check a recorded history against each promise",
		Long:  historyCheckHelp,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return checkHistoryFile(command, global, arguments[0])
		},
	}
	return newGroupCommand("history", "Record what clients see under load and faults, and check the promises",
		newHistoryRecordCommand(global), check)
}

func newHistoryRecordCommand(global *globalFlags) *cobra.Command {
	var target consortiumFlags
	var byzantine []string
	options := history.Options{}
	options.Load.Config = bench.NewConfig()
	options.Load.Config.Warmup = 0
	command := &cobra.Command{
		Use:   "record FILE",
		Short: "Record a history to a new file, then check it",
		Long: "Runs recorded clients against every node, beside a background load, and then reads every node's ledger.\n" +
			"On a local cluster it injects --faults. With --profiles, cause the faults yourself, and end them before\n" +
			"--duration has passed or you press Ctrl-C; the recording follows changes to the profiles and their CA files.\n" +
			"It writes real entries. The exit code is non-zero if a promise is violated.",
		Example: "  nerova history record run.jsonl --dir D --rate 44000 --faults all --duration 2m\n" +
			"  nerova history record run.jsonl --profiles a.toml,b.toml,c.toml,d.toml",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if slices.Equal(options.Faults, []string{"all"}) {
				options.Faults = history.ListFaultNames()
			}
			options.Load.Config.Seed, options.Load.Log = options.Seed, command.ErrOrStderr()
			options.Load.ByzantineModes, err = parseByzantineFlag(byzantine)
			if err := errors.Join(err, options.Validate()); err != nil {
				return err
			}
			file, err := os.OpenFile(arguments[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return err
			}
			fmt.Fprintf(options.Load.Log, "Recording with --seed %d.\n", options.Seed)
			err = target.withConsortium(command.Context(), options.Load.Log,
				func(localCluster *cluster.Cluster, profiles []*client.Profile) error {
					options.Load.Cluster, options.Load.Profiles = localCluster, profiles
					ctx := command.Context()
					if localCluster == nil {
						// The first signal ends the recording, which is then checked.
						options.Stop, ctx = ctx.Done(), context.WithoutCancel(ctx)
					}
					return history.Record(ctx, options, file)
				})
			if err := errors.Join(err, file.Close()); err != nil {
				return err
			}
			return checkHistoryFile(command, global, arguments[0])
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	target.register(command)
	flags.DurationVar(&options.Duration, "duration", time.Minute,
		"time after which no new fault starts; 0 injects each of --faults once")
	flags.StringSliceVar(&options.Faults, "faults", nil,
		"`NAMES` of the faults to inject one at a time, or \"all\": "+strings.Join(history.ListFaultNames(), ", "))
	registerByzantineFlag(flags, &byzantine)
	flags.Uint64Var(&options.Seed, "seed", options.Load.Config.Seed, "seed of the fault schedule and the clients")
	flags.Lookup("seed").DefValue = "random"
	flags.Float64Var(&options.Rate, "rate", 2000, "background writes a second, in the mix of nerova bench; 0 for none")
	flags.IntVar(&options.Load.Config.ContainerCount, "containers", 50_000, "containers of the background load")
	flags.IntVar(&options.Load.Config.Namespace, "namespace", 1, "namespace of the background load")
	flags.StringSliceVar(&options.Load.ExcludedCompanies, "exclude", nil, "`COMPANIES` that are not contacted")
	flags.DurationVar(&options.RecoveryTimeout, "recovery-timeout", history.DefaultRecoveryTimeout,
		"how long progress and recovery may take")
	return command
}

func checkHistoryFile(command *cobra.Command, global *globalFlags, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	recorded, err := history.Read(file)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	report := history.Check(recorded)
	return errors.Join(global.printResult(command, report, report.WriteText), report.CheckViolations())
}
