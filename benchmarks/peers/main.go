// Peers compares nerova with what a user could assemble from other projects: one etcd cluster for each company's
// private records, beside one SmartBFT network for custody. Both systems get the workload of package bench, in turn.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

const (
	systemPeers  = "peers"
	systemNerova = "nerova"
	// minCompanyCount is the smallest network that tolerates one Byzantine node.
	minCompanyCount = 4
)

const comparisonHelp = `Run etcd with SmartBFT and nerova in turn under the same workload, and print the ratio.
A search that is cut short reports its best probe as unconfirmed.

Each peer node syncs its log, and SmartBFT signs and verifies every request and vote. Otherwise the peers do less work:
  - They have no TLS, Merkle logs, receipts or link between the two layers.
  - Custody is a map in memory on 9 nodes instead of 45, with no check of event times or prefixes.
  - A batch stores only the last put of a key, and the client deduplicates retries.
  - Their runs have no faults, backlog or read-back.

For their lowest CPU at a moderate rate, pass
--etcd-batch-interval 20ms --smartbft-batch-interval 40ms --smartbft-block-interval 40ms.`

// options holds the command's flags.
type options struct {
	systemNames             []string
	companyCount, nodeCount int
	rate, nerovaRate        float64
	roundCount              int
	timeLimit               time.Duration
	shouldSearch, isVerbose bool
	search                  bench.SearchOptions
	nerovaExecutable        string
	nerovaFlags             []string
	tuning                  tuning
	workload                bench.Config
	// workloadFlags are bound to workload. nerova bench has the same ones.
	workloadFlags *pflag.FlagSet
}

func main() {
	runNodeIfRequested()
	bench.PrepareProcess()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if newCommand().ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	o := &options{workload: bench.NewConfig(), workloadFlags: pflag.NewFlagSet("workload", pflag.ContinueOnError)}
	command := &cobra.Command{
		Use:          "peers",
		Short:        "Run etcd with SmartBFT and nerova in turn under the same workload, and print the ratio",
		Long:         comparisonHelp,
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := o.validate(); err != nil {
				return err
			}
			return compareSystems(command.Context(), o, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&o.systemNames, "systems", []string{systemPeers, systemNerova}, "the systems to run, in order")
	flags.BoolVar(&o.shouldSearch, "search", false, "find each system's capacity instead of running at --rate")
	flags.Float64Var(&o.rate, "rate", 44_000, "writes a second; with --search, the first rate to try")
	flags.Float64Var(&o.nerovaRate, "nerova-rate", 0, "with --search, nerova's first rate if it differs from --rate")
	flags.DurationVar(&o.search.Duration, "duration", time.Minute,
		"measured time of a run at --rate, or of a search's confirmation")
	flags.DurationVar(&o.search.ProbeDuration, "probe-duration", 10*time.Second,
		"measured time of the other steps of a search")
	flags.Float64Var(&o.search.Precision, "precision", 0.05, "relative precision of a search")
	flags.IntVar(&o.roundCount, "rounds", 1, "runs or searches of each system")
	flags.DurationVar(&o.timeLimit, "time-limit", 0,
		"start no run that is expected to end after this time; 0 means no limit")
	flags.BoolVar(&o.isVerbose, "verbose", false, "print each run's full report")
	flags.IntVar(&o.companyCount, "companies", cluster.DefaultCompanyCount, "number of companies")
	flags.IntVar(&o.nodeCount, "nodes", cluster.DefaultNodeCount, "etcd or nerova nodes of each company")
	flags.StringVar(&o.nerovaExecutable, "nerova", "", "nerova `EXECUTABLE`; by default it is built from this checkout")
	flags.StringArrayVar(&o.nerovaFlags, "nerova-flag", nil, "a further `FLAG` of nerova bench, such as --quota=100000")
	o.tuning.registerFlags(flags)
	o.workload.RegisterFlags(o.workloadFlags)
	flags.AddFlagSet(o.workloadFlags)
	return command
}

func (o *options) validate() error {
	problems := []error{
		checkRange("--companies", o.companyCount, minCompanyCount, cluster.MaxCompanyCount),
		checkRange("--nodes", o.nodeCount, 1, cluster.MaxNodeCount),
		checkRange("--rounds", o.roundCount, 1, 1000),
		checkRange("the number of --systems", len(o.systemNames), 1, 2),
		checkRange("--time-limit", o.timeLimit, 0, 1000*time.Hour),
		o.workload.CheckLoad(o.rate, o.search.Duration),
		o.tuning.validate(),
	}
	for index, name := range o.systemNames {
		if name != systemPeers && name != systemNerova || index > 0 && name == o.systemNames[0] {
			problems = append(problems,
				fmt.Errorf("--systems has %q, expected %s or %s, each at most once", name, systemPeers, systemNerova))
		}
	}
	if o.nerovaRate != 0 && !o.shouldSearch {
		problems = append(problems, errors.New("--nerova-rate needs --search"))
	}
	return errors.Join(problems...)
}

func checkRange[T int | time.Duration](name string, value, low, high T) error {
	if value < low || value > high {
		return fmt.Errorf("%s is %v, expected %v to %v", name, value, low, high)
	}
	return nil
}
