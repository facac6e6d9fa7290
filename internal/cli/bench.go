package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/bench/ledgerbench"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/fault"
)

const (
	// faultyWarmup is the default time between the onset of Byzantine faults and the first window.
	faultyWarmup = 10 * time.Second
	// agedCacheBytes is a tenth of a node's default cache, as the aged mix preloads a tenth of its full size.
	agedCacheBytes = storage.DefaultCacheBytes / 10 >> 20 << 20
)

// consortiumFlags selects the consortium that a workload runs on.
type consortiumFlags struct {
	directory    string
	profileFiles []string
	spec         cluster.Spec
}

func (f *consortiumFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.directory, "dir", "",
		"`DIRECTORY` of a running local cluster; without it and --profiles, a temporary cluster is started")
	flags.StringSliceVar(&f.profileFiles, "profiles", nil,
		"client profile `FILES`, one for each company, of nodes on any machine")
	registerSpecFlags(command, &f.spec)
	for _, name := range []string{
		"profiles", "companies", "nodes", "local-engine", "global-engine", "min-commit-interval", "cache-size",
		"round-trips", "sync-delay", "participants", "participant-quota", "quota", "link-mbit-per-second",
		"registration-limit",
	} {
		command.MarkFlagsMutuallyExclusive("dir", name)
		if name != "profiles" {
			command.MarkFlagsMutuallyExclusive("profiles", name)
		}
	}
}

func (f *consortiumFlags) isTemporary() bool { return f.directory == "" && len(f.profileFiles) == 0 }

// withConsortium calls use with either a local cluster or remote profiles. It deletes a temporary cluster afterwards.
func (f *consortiumFlags) withConsortium(
	ctx context.Context, log io.Writer, use func(*cluster.Cluster, []*client.Profile) error,
) error {
	if f.isTemporary() {
		fmt.Fprintf(log, "Starting a temporary cluster of %d companies with %s nodes each...\n", f.spec.CompanyCount,
			f.spec.FormatNodeCounts())
		temporary, err := ledgerbench.StartTemporaryCluster(ctx, f.spec)
		if err != nil {
			return err
		}
		return errors.Join(use(temporary, nil), temporary.Delete())
	}
	if f.directory != "" {
		localCluster, err := cluster.Open(f.directory)
		if err != nil {
			return err
		}
		return use(localCluster, nil)
	}
	var profiles []*client.Profile
	for _, path := range f.profileFiles {
		profile, err := client.LoadProfile(path)
		if err != nil {
			return err
		}
		profiles = append(profiles, profile)
	}
	return use(nil, profiles)
}

// benchFlags holds the flags of nerova bench.
type benchFlags struct {
	*globalFlags
	consortium   consortiumFlags
	options      ledgerbench.Options
	rate         float64
	search       bench.SearchOptions
	byzantine    []string
	shouldSearch bool
	shouldVerify bool
	isQuiet      bool
}

func newBenchCommand(global *globalFlags) *cobra.Command {
	f := &benchFlags{globalFlags: global, options: ledgerbench.Options{Config: bench.NewConfig()}}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Offer a mixed load at a fixed rate, check every answer, and report latency and CPU",
		Long: "Sends private puts, handoffs and custody reads with Poisson arrivals through the Go SDK. It writes real\n" +
			"entries: records under bench<NAMESPACE>/ and containers whose owner code starts with X, Y or Z.\n" +
			"The aged workload also reserves 32 such prefixes by governance, which needs admin profiles.\n" +
			"The exit code is non-zero if an answer is wrong, but not if a latency limit is missed.\n\n" +
			"Three --byzantine modes send legal transactions as fast as the quota allows, also with --profiles. fleet\n" +
			"registers scattered containers. costly-writes sends what costs the others most for its size; give it to a\n" +
			"customs company. large-writes sends requests of 4 MiB.",
		Example: "  nerova bench --dir D --rate 44000 --duration 60s\n" +
			"  nerova bench --dir D --byzantine proposer=equivocate --byzantine port3=slow --json\n" +
			"  nerova bench --search --rate 200000",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.run(command) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.Float64Var(&f.rate, "rate", 44_000, "writes a second, over all companies; with --search, the first rate to try")
	flags.DurationVar(&f.search.Duration, "duration", time.Minute, "measured time; with --faults, one interval for each")
	f.consortium.register(command)
	registerByzantineFlag(flags, &f.byzantine)
	flags.StringSliceVar(&f.options.ExcludedCompanies, "exclude", nil,
		"`COMPANIES` that are not contacted, such as ones that are down")
	flags.BoolVar(&f.shouldSearch, "search", false, "find the capacity: the highest rate within the latency limits")
	flags.DurationVar(&f.search.ProbeDuration, "probe-duration", 10*time.Second,
		"measured time of each step of a search but the last")
	flags.Float64Var(&f.search.Precision, "precision", 0.05, "relative precision of a search")
	flags.StringSliceVar(&f.options.Faults, "faults", nil, "inject a schedule, drawn by --seed, of all or these `KINDS`: "+
		strings.Join(ledgerbench.ListFaultKinds(), ", "))
	flags.DurationVar(&f.options.Config.FaultDuration, "fault-duration", f.options.Config.FaultDuration,
		"how long each of --faults lasts")
	flags.DurationVar(&f.options.Config.FaultInterval, "fault-interval", f.options.Config.FaultInterval,
		"time from the start of one of --faults to the next")
	command.MarkFlagsMutuallyExclusive("faults", "search")
	flags.BoolVar(&f.options.IsUnbatched, "unbatched", false, "send one transaction in each request")
	flags.IntVar(&f.options.ConnectionCount, "connections", 0,
		"open this many connections and send one transaction in each request; 0 uses the SDK's batching")
	flags.DurationVar(&f.options.Client.BatchInterval, "batch-interval", client.DefaultBatchInterval,
		"the SDK's time between two messages while calls are unanswered")
	flags.DurationVar(&f.options.Client.RequestTimeout, "request-timeout", client.DefaultRequestTimeout,
		"how long the SDK retries an operation")
	flags.BoolVar(&f.options.Client.PreferLeader, "prefer-leader", false,
		"send the load to each company's leader even if that is busy; saves CPU and one round trip")
	flags.BoolVar(&f.shouldVerify, "verify", true, "read the run back from the ledgers afterwards")
	flags.BoolVar(&f.isQuiet, "quiet", false, "print no progress on standard error")
	f.options.Config.RegisterFlags(flags)
	return command
}

func (f *benchFlags) run(command *cobra.Command) error {
	if err := f.completeOptions(command); err != nil {
		return err
	}
	bench.PrepareProcess()
	f.options.OwnsProcess, f.options.OwnsCluster = true, f.consortium.isTemporary()
	ctx := command.Context()
	if f.shouldSearch {
		return f.runSearch(command)
	}
	var report *bench.Report
	err := f.withSession(ctx, func(session *ledgerbench.Session) (err error) {
		report, err = session.Run(ctx, f.rate, f.search.Duration, f.shouldVerify)
		return err
	})
	if report == nil {
		return err
	}
	writeText := func(output io.Writer) {
		report.WriteStages(output)
		report.WriteFaults(output)
		report.WriteText(output)
	}
	return errors.Join(err, f.printResult(command, report, writeText), report.CheckViolations())
}

// completeOptions derives f.options from the flags that do not map to a field, and validates the load.
func (f *benchFlags) completeOptions(command *cobra.Command) (err error) {
	if f.options.ByzantineModes, err = parseByzantineFlag(f.byzantine); err != nil {
		return err
	}
	if len(f.byzantine) > 0 && !command.Flags().Changed("warmup") {
		f.options.Config.Warmup = faultyWarmup
	}
	if f.options.Config.Workload == bench.WorkloadAged && !command.Flags().Changed("cache-size") {
		f.consortium.spec.CacheSize = agedCacheBytes
	}
	if spec := &f.consortium.spec; spec.ParticipantCount > 0 && spec.ParticipantQuota == 0 {
		// Participants send half of the handoffs, so this is four times the mean rate of each.
		neededQuota := 2 * f.rate * f.options.Config.HandoffFraction / float64(spec.ParticipantCount)
		spec.ParticipantQuota = max(consortium.DefaultParticipantQuota, int(neededQuota))
	}
	if f.options.Log = command.ErrOrStderr(); f.isQuiet {
		f.options.Log = io.Discard
	}
	if len(f.options.Faults) > 0 {
		if f.options.Faults, err = ledgerbench.ExpandFaults(f.options.Faults); err != nil {
			return err
		}
		if !command.Flags().Changed("duration") {
			f.search.Duration = time.Duration(len(f.options.Faults)) * f.options.Config.FaultInterval
		}
		if err := f.options.Config.CheckFaults(f.search.Duration); err != nil {
			return err
		}
	}
	return f.options.Config.CheckLoad(f.rate, f.search.Duration)
}

func (f *benchFlags) withSession(ctx context.Context, use func(*ledgerbench.Session) error) error {
	return f.consortium.withConsortium(ctx, f.options.Log,
		func(localCluster *cluster.Cluster, profiles []*client.Profile) error {
			options := f.options
			options.Cluster, options.Profiles = localCluster, profiles
			session, err := ledgerbench.Open(ctx, options)
			if err != nil {
				return err
			}
			return errors.Join(use(session), session.Close())
		})
}

// runSearch gives each step a new temporary cluster, so that the disk holds one step's data at a time. On an
// existing consortium, all steps share one session.
func (f *benchFlags) runSearch(command *cobra.Command) (err error) {
	ctx := command.Context()
	var search *bench.SearchReport
	searchWith := func(withSession func(context.Context, func(*ledgerbench.Session) error) error) (err error) {
		f.search.StartRate = f.rate
		search, err = bench.SearchCapacity(f.search,
			func(rate float64, duration time.Duration, isConfirmation bool) (report *bench.Report, err error) {
				err = withSession(ctx, func(session *ledgerbench.Session) (err error) {
					report, err = session.Run(ctx, rate, duration, isConfirmation && f.shouldVerify)
					return err
				})
				return report, err
			})
		return err
	}
	if f.consortium.isTemporary() {
		err = searchWith(func(ctx context.Context, use func(*ledgerbench.Session) error) error {
			defer func() { f.options.Config.Seed++ }()
			return f.withSession(ctx, use)
		})
	} else {
		err = f.withSession(ctx, func(session *ledgerbench.Session) error {
			return searchWith(func(_ context.Context, use func(*ledgerbench.Session) error) error { return use(session) })
		})
	}
	if search == nil || search.Report == nil {
		return err
	}
	return errors.Join(err, f.printResult(command, search, search.WriteText), search.CheckViolations())
}

// registerSpecFlags adds the flags that describe a new cluster.
func registerSpecFlags(command *cobra.Command, spec *cluster.Spec) {
	flags := command.Flags()
	flags.IntVar(&spec.CompanyCount, "companies", cluster.DefaultCompanyCount, "number of companies")
	flags.IntVar(&spec.ParticipantCount, "participants", 0,
		"number of further companies, of one node each, that write without a vote")
	flags.IntVar(&spec.ParticipantQuota, "participant-quota", 0,
		"handoffs a second that each participant may send; 0 means 100, or what a benchmark needs")
	addLimitFlags(command, &spec.Limits)
	flags.IntSliceVar(&spec.NodeCounts, "nodes", []int{cluster.DefaultNodeCount},
		"number of nodes in each company, or a list that is assigned to the companies in rotation")
	flags.TextVar(&spec.RoundTrips, "round-trips", cluster.RoundTrips(nil),
		"`MATRIX` of milliseconds between regions, such as 0,80/80,0; the companies are assigned to them in rotation")
	flags.DurationVar(&spec.SyncDelay, "sync-delay", 0,
		"time added to each disk sync, such as 3ms; concurrent syncs overlap, as on a cloud disk")
	flags.StringSliceVar(&spec.LocalEngines, "local-engine", []string{"raft"},
		"local engines, assigned to the companies in rotation: raft, paxos")
	flags.StringVar(&spec.GlobalEngine, "global-engine", "pbft", "global engine: pbft, fastbft")
	flags.Func("cache-size", "`SIZE` of each node's state cache, such as 38MiB", func(size string) error {
		return spec.CacheSize.UnmarshalText([]byte(size))
	})
	flags.DurationVar(&spec.MinCommitInterval, "min-commit-interval", 0,
		"least time between a company's log entries, up to 5ms; saves CPU and adds latency")
}

func registerByzantineFlag(flags *pflag.FlagSet, arguments *[]string) {
	flags.StringArrayVar(arguments, "byzantine", nil,
		"`COMPANY=MODE[,MODE]`: the company (or \"proposer\", or a range such as participant1..9) misbehaves and sends "+
			"no load; modes: "+strings.Join(slices.Concat(fault.ByzantineModes, ledgerbench.LoadModes), ", "))
}

var companyRangePattern = regexp.MustCompile(`^(\D+)(\d{1,4})\.\.(\d{1,4})$`)

// expandCompanyRange returns the names in a range such as participant1..9, or else text itself.
func expandCompanyRange(text string) (names []string) {
	match := companyRangePattern.FindStringSubmatch(text)
	if match == nil {
		return []string{text}
	}
	first, _ := strconv.Atoi(match[2])
	last, _ := strconv.Atoi(match[3])
	for number := min(first, last); number <= max(first, last); number++ {
		names = append(names, fmt.Sprint(match[1], number))
	}
	return names
}

// parseByzantineFlag returns the modes of each company in the values of --byzantine.
func parseByzantineFlag(arguments []string) (map[string][]string, error) {
	modesByCompany := map[string][]string{}
	for _, argument := range arguments {
		company, modes, found := strings.Cut(argument, "=")
		if !found {
			return nil, fmt.Errorf("--byzantine is %q, expected COMPANY=MODE", argument)
		}
		for _, name := range expandCompanyRange(company) {
			modesByCompany[name] = append(modesByCompany[name], strings.Split(modes, ",")...)
		}
		nodeModes := slices.DeleteFunc(strings.Split(modes, ","), ledgerbench.IsLoadMode)
		if err := (fault.Byzantine{Modes: nodeModes}).Validate(); err != nil {
			return nil, err
		}
	}
	return modesByCompany, nil
}
