// Package ledgerbench runs the workload of package bench on a nerova
// consortium, through the public SDK.
package ledgerbench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/fault"
)

// ProposerAlias stands for the current proposer as a key of Options.ByzantineModes.
const ProposerAlias = "proposer"

// MaxConnectionCount limits Options.ConnectionCount.
const MaxConnectionCount = 100_000

const (
	// cleanupTimeout bounds the clearing of faults after ctx has ended.
	cleanupTimeout = 30 * time.Second
	// epochTimeout bounds the wait for an approved governance change.
	epochTimeout = 2 * time.Minute
	// flushTimeout bounds the wait for the flushes after the load, for which each flushPollInterval scrapes all nodes.
	flushTimeout, flushPollInterval = 30 * time.Second, 500 * time.Millisecond
	pollInterval                    = 20 * time.Millisecond
)

// Options configures a Session.
type Options struct {
	// Config is the workload. Open sets its Companies, and adds to its FaultyCompanies.
	Config bench.Config
	// Cluster, unless nil, is the local cluster under test. Otherwise Profiles
	// has one profile for each company that sends.
	Cluster  *cluster.Cluster
	Profiles []*client.Profile
	// ExcludedCompanies are not contacted at all.
	ExcludedCompanies []string
	// ByzantineModes maps the companies of Cluster that misbehave to their modes.
	ByzantineModes map[string][]string
	// Faults lists the kinds from which a schedule is drawn for Cluster, by Config.Seed.
	Faults []string
	// IsUnbatched sends one transaction in each request. ConnectionCount, unless 0, does so on that many connections.
	IsUnbatched     bool
	ConnectionCount int
	Client          client.Options
	// OwnsProcess sets bench.Runner.OwnsProcess.
	OwnsProcess bool
	// OwnsCluster lets Open raise the limits by governance while it loads the workload.
	OwnsCluster bool
	// Log, unless nil, receives progress lines.
	Log io.Writer
}

// Session is a workload that is loaded into a consortium and ready to run.
type Session struct {
	options       Options
	profiles      []*client.Profile
	target        *target
	runner        *bench.Runner
	metrics       metricsEndpoints
	changedLimits changedLimits
	// byzantineCompanies lists the companies whose misbehaviour Close must end.
	byzantineCompanies []string
	modesByCompany     map[string][]string
}

// Open connects, loads the containers, and then starts the Byzantine faults.
func Open(ctx context.Context, options Options) (*Session, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	profiles, err := options.selectProfiles()
	if err != nil {
		return nil, err
	}
	if options.Log == nil {
		options.Log = io.Discard
	}
	s := &Session{options: options, profiles: profiles}
	if s.target, err = connect(ctx, profiles, options.ConnectionCount, options.Client); err != nil {
		return nil, err
	}
	s.target.isUnbatched = options.IsUnbatched || options.ConnectionCount > 0
	s.target.newRequestID = options.Config.NewRequestID
	if err := s.prepare(ctx); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (o *Options) validate() error {
	if o.ConnectionCount < 0 || o.ConnectionCount > MaxConnectionCount {
		return fmt.Errorf("connection count is %d, expected 0 to %d", o.ConnectionCount, MaxConnectionCount)
	}
	if o.Cluster == nil && len(o.Faults) > 0 {
		return errors.New("only a local cluster can be given a schedule of faults")
	}
	for _, modes := range o.ByzantineModes {
		if o.Cluster == nil && slices.ContainsFunc(modes, func(mode string) bool { return !IsLoadMode(mode) }) {
			return errors.New("only a local cluster can be made to break the protocol; " +
				"for remote nodes, inject the fault there and exclude the company")
		}
	}
	return nil
}

func (o *Options) selectProfiles() ([]*client.Profile, error) {
	profiles := slices.Clone(o.Profiles)
	if o.Cluster != nil {
		for _, company := range o.Cluster.Companies {
			profiles = append(profiles, company.Profile)
		}
	}
	for _, name := range o.ExcludedCompanies {
		index := slices.IndexFunc(profiles, func(profile *client.Profile) bool { return profile.Company == name })
		if index < 0 {
			return nil, fmt.Errorf("excluded company %q has no profile", name)
		}
		profiles = slices.Delete(profiles, index, index+1)
	}
	if len(profiles) == 0 {
		return nil, errors.New("no company is left to send")
	}
	return profiles, nil
}

func (s *Session) prepare(ctx context.Context) error {
	modesByCompany, err := s.resolveByzantineModes(ctx)
	if err != nil {
		return err
	}
	s.modesByCompany = modesByCompany
	current, err := cluster.FetchConfig(ctx, s.target.clients[0][0], false)
	if err != nil {
		return err
	}
	if err := s.findParticipants(current); err != nil {
		return err
	}
	s.changedLimits.addConsortiumLimits(current)
	config, byzantineCompanies := s.options.Config, slices.Sorted(maps.Keys(modesByCompany))
	config.Companies, config.FaultyCompanies = s.target.names, slices.Concat(config.FaultyCompanies, byzantineCompanies)
	if s.runner, err = bench.NewRunner(config, s.target); err != nil {
		return err
	}
	s.runner.OwnsProcess, s.runner.ConnectionCount = s.options.OwnsProcess, s.options.ConnectionCount
	s.runner.OnProgress = func(progress bench.Progress) { fmt.Fprintln(s.options.Log, progress) }
	s.runner.SampleNodes = s.metrics.sampleNodes
	if s.options.Cluster != nil {
		s.runner.GetNodeUsage, s.runner.SampleNodes = s.getNodeUsage, s.sampleLocalNodes
		if err := s.changedLimits.addNodeSettings(s.options.Cluster); err != nil {
			return err
		}
	}
	if len(s.options.Faults) > 0 {
		schedule, err := newFaultSchedule(s, current.FaultCount)
		if err != nil {
			return err
		}
		s.runner.StartFault = schedule.startFault
	}
	fmt.Fprintf(s.options.Log, "Loading %d containers and %d records...\n", config.ContainerCount, config.RecordCount)
	startTime := time.Now()
	writeCount, err := s.loadWorkload(ctx, current)
	if err != nil {
		return err
	}
	fmt.Fprintf(s.options.Log, "Loaded with %d writes in %.1f s.\n", writeCount, time.Since(startTime).Seconds())
	if writeCount > maxSlowLoadCount {
		s.waitForFlushes(ctx)
	}
	for index, name := range byzantineCompanies {
		s.byzantineCompanies = append(s.byzantineCompanies, name)
		behavior := fault.Byzantine{
			Modes:       slices.DeleteFunc(slices.Clone(modesByCompany[name]), IsLoadMode),
			Accomplices: slices.Delete(slices.Clone(byzantineCompanies), index, index+1),
		}
		if err := s.setBehavior(ctx, name, behavior); err != nil {
			return err
		}
		fmt.Fprintf(s.options.Log, "%s misbehaves: %v.\n", name, modesByCompany[name])
	}
	return nil
}

// waitForFlushes keeps the disk writes of the load out of the run. Nodes that have other work may never finish.
func (s *Session) waitForFlushes(ctx context.Context) {
	startTime := time.Now()
	isPending := func(sample bench.NodeSample) bool { return sample.IsFlushPending }
	for slices.ContainsFunc(s.metrics.sampleNodes(ctx), isPending) && time.Since(startTime) < flushTimeout {
		timing.Sleep(ctx, flushPollInterval)
	}
	fmt.Fprintf(s.options.Log, "Waited %.1f s for the nodes to flush.\n", time.Since(startTime).Seconds())
}

// findParticipants sets Config.Participants. The metrics of the nodes cover only the other companies.
func (s *Session) findParticipants(current *consortium.Config) (err error) {
	var voters []*client.Profile
	for _, profile := range s.profiles {
		if current.GetParticipant(profile.Company) == nil {
			voters = append(voters, profile)
		} else {
			s.options.Config.Participants = append(s.options.Config.Participants, profile.Company)
		}
	}
	s.metrics, err = listMetricsEndpoints(voters)
	return err
}

// setBehavior does nothing to remote nodes, whose companies only send hostile loads.
func (s *Session) setBehavior(ctx context.Context, company string, behavior fault.Byzantine) error {
	if s.options.Cluster == nil {
		return nil
	}
	return s.options.Cluster.SetByzantine(ctx, company, behavior)
}

// resolveByzantineModes returns Options.ByzantineModes with ProposerAlias replaced.
func (s *Session) resolveByzantineModes(ctx context.Context) (map[string][]string, error) {
	if len(s.options.ByzantineModes) == 0 {
		return nil, nil
	}
	proposer, err := FindProposer(ctx, s.target.clients[0][0])
	if err != nil {
		return nil, err
	}
	modesByCompany := map[string][]string{}
	for name, modes := range s.options.ByzantineModes {
		if name == ProposerAlias && !slices.Contains(s.target.names, name) {
			name = proposer
		}
		modesByCompany[name] = append(modesByCompany[name], modes...)
	}
	if modesByCompany[proposer] == nil {
		fmt.Fprintf(s.options.Log, "Note: the proposer, %s, is honest. Name a company as %q to include it.\n", proposer,
			ProposerAlias)
	}
	return modesByCompany, nil
}

// FindProposer returns the proposer as reader's company sees it. Only a leader
// whose agent has started knows it, so it asks until one answers.
func FindProposer(ctx context.Context, reader *client.Client) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, client.DefaultRequestTimeout)
	defer cancel()
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	for ; ; <-ticker.C {
		status, err := reader.GetStatus(ctx)
		if err != nil {
			return "", fmt.Errorf("ask %s for the proposer: %w", reader.GetCompany(), err)
		}
		if status.Proposer != "" {
			return status.Proposer, nil
		}
	}
}

// Run offers rate writes a second for the warmup and duration. With
// shouldVerify it then reads the run back from the ledgers.
func (s *Session) Run(
	ctx context.Context, rate float64, duration time.Duration, shouldVerify bool,
) (*bench.Report, error) {
	fmt.Fprintf(s.options.Log, "Offering %.0f writes/s for %s, after a warmup of %s...\n", rate, duration,
		s.options.Config.Warmup)
	report, err := s.runWithHostileLoads(ctx, rate, duration)
	if report != nil {
		report.ChangedLimits = s.changedLimits
	}
	if err != nil || !shouldVerify || ctx.Err() != nil {
		return report, errors.Join(err, ctx.Err())
	}
	fmt.Fprintln(s.options.Log, "Checking the answers against the ledgers...")
	return report, s.runner.Verify(ctx, report)
}

func (s *Session) runWithHostileLoads(
	ctx context.Context, rate float64, duration time.Duration,
) (*bench.Report, error) {
	for _, company := range s.byzantineCompanies {
		for _, mode := range s.modesByCompany[company] {
			if IsLoadMode(mode) {
				stop := s.startHostileLoad(ctx, company, mode)
				defer stop()
			}
		}
	}
	return s.runner.Run(ctx, rate, duration)
}

// GetRunner returns the Session's Runner, for a caller that acts between a run and its verification.
func (s *Session) GetRunner() *bench.Runner { return s.runner }

// ListByzantineCompanies returns the companies that the Session made misbehave.
func (s *Session) ListByzantineCompanies() []string { return slices.Clone(s.byzantineCompanies) }

// ListHonestProfiles returns the profiles of the other companies.
func (s *Session) ListHonestProfiles() []*client.Profile {
	return slices.DeleteFunc(slices.Clone(s.profiles), func(profile *client.Profile) bool {
		return slices.Contains(s.byzantineCompanies, profile.Company)
	})
}

// Close disconnects, and makes the Byzantine companies honest again.
func (s *Session) Close() (err error) {
	s.target.close()
	s.metrics.closeConnections()
	ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
	defer cancel()
	for _, name := range s.byzantineCompanies {
		err = errors.Join(err, s.setBehavior(ctx, name, fault.Byzantine{}))
	}
	return err
}

// sampleLocalNodes adds the sandbox's delay to the round trip of a new connection, which is still TCP's own.
func (s *Session) sampleLocalNodes(ctx context.Context) []bench.NodeSample {
	samples := s.metrics.sampleNodes(ctx)
	for _, sample := range samples {
		for peer, seconds := range sample.ConsortiumRoundTripSeconds {
			if added := s.options.Cluster.GetAddedRoundTrip(sample.Company, peer).Seconds(); seconds < added {
				sample.ConsortiumRoundTripSeconds[peer] += added
			}
		}
	}
	return samples
}

// getNodeUsage omits the participants that misbehave.
func (s *Session) getNodeUsage() (bench.Usage, error) {
	var pids, participantPIDs []int
	for _, node := range s.options.Cluster.ListNodes() {
		switch pid := node.GetPID(); {
		case pid == 0:
		case !slices.Contains(s.options.Config.Participants, node.Company.Name):
			pids = append(pids, pid)
		case !slices.Contains(s.byzantineCompanies, node.Company.Name):
			participantPIDs = append(participantPIDs, pid)
		}
	}
	usage, err := ReadUsage(pids)
	participants, participantErr := ReadUsage(participantPIDs)
	usage.Participants = &participants
	return usage, errors.Join(err, participantErr)
}

// ReadUsage reads the resource use of the processes from /proc, and skips those that have exited.
func ReadUsage(pids []int) (bench.Usage, error) {
	usage := bench.Usage{CPUTimeByPID: map[int]time.Duration{}}
	procFS, err := procfs.NewDefaultFS()
	if err != nil {
		return usage, err
	}
	for _, pid := range pids {
		process, err := procFS.Proc(pid)
		var stat procfs.ProcStat
		if err == nil {
			stat, err = process.Stat()
		}
		if err == nil {
			usage.CPUTimeByPID[pid] = time.Duration(stat.CPUTime() * float64(time.Second))
			usage.MaxMemoryBytes = max(usage.MaxMemoryBytes, int64(stat.ResidentMemory()))
		}
	}
	return usage, nil
}

// StartTemporaryCluster starts a cluster in a new directory under os.TempDir.
// Its nodes end with this process. The caller must call Delete on it.
func StartTemporaryCluster(ctx context.Context, spec cluster.Spec) (*cluster.Cluster, error) {
	directory, err := os.MkdirTemp("", "nerova-")
	if err != nil {
		return nil, err
	}
	temporary, err := cluster.New(directory)
	if err == nil {
		temporary.IsAttached = true
		err = temporary.Create(ctx, spec)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	if err := temporary.Up(ctx); err != nil {
		return nil, errors.Join(err, temporary.Delete())
	}
	return temporary, nil
}
