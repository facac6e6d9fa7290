package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/tuning"
)

// Runner holds the model of one Target across runs. Call Load once, then Run
// and optionally Verify, any number of times. Its methods must not overlap.
type Runner struct {
	// OnProgress, unless nil, is called each second of a run.
	OnProgress func(Progress)
	// GetNodeUsage, unless nil, measures the target's processes.
	GetNodeUsage func() (Usage, error)
	// SampleNodes, unless nil, returns a sample for each node, always in the same order. It needs its own timeout.
	SampleNodes func(context.Context) []NodeSample
	// StartFault, unless nil, is called at the start of each Config.FaultInterval of the windows.
	StartFault func(context.Context) (Fault, error)
	// OwnsProcess lets Run adjust the Go runtime to the rate, until it returns.
	OwnsProcess bool
	// ConnectionCount is the number of the target's connections, if it has many. Each needs processor time.
	ConnectionCount int

	config   Config
	target   Target
	data     *dataset
	senders  []int
	runCount uint64
	// The shares and receiverWeights are indexed by company, and 0 for a faulty one.
	shares, handoffShares, receiverWeights []float64
	// voterShares is handoffShares as if no participant sent, or handoffShares itself if no voter does.
	voterShares              []float64
	keyRanks, containerRanks *zipf

	// ownerByPrefix holds the reserved prefixes of the aged mix.
	ownerByPrefix map[string]int
	// statisticsByCompany is that of the current run.
	statisticsByCompany []*companyStatistics

	agedKeys    []agedKeys
	violations  violationLog
	records     []*recordModel
	containers  containerModel
	privateLogs []*writeLog
	sharedLog   *writeLog
}

// Usage is the resource use of a set of processes.
type Usage struct {
	// CPUTimeByPID is each process's CPU time since it started.
	CPUTimeByPID map[int]time.Duration
	// MaxMemoryBytes is the resident memory of the largest process.
	MaxMemoryBytes int64
	// Participants, unless nil, covers the participants' nodes, which the other fields then omit.
	Participants *Usage
}

// Progress describes the last second of a run.
type Progress struct {
	Elapsed            time.Duration
	CommittedPerSecond float64
	PrivateP99Ms       float64
	SharedP99Ms        float64
	// GeneratorLagP99Ms is part of both latencies.
	GeneratorLagP99Ms float64
	FailedCount       int64
}

// NewRunner returns a Runner that drives target with the workload config.
func NewRunner(config Config, target Target) (*Runner, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	companyCount := len(config.Companies)
	r := &Runner{
		config: config, target: target, senders: config.listSenders(),
		shares: make([]float64, companyCount), receiverWeights: make([]float64, companyCount),
		handoffShares:  make([]float64, companyCount),
		keyRanks:       newZipf(config.KeyCount, config.KeySkew),
		containerRanks: newZipf(config.ContainerCount, config.ContainerSkew),
		records:        make([]*recordModel, companyCount), privateLogs: make([]*writeLog, companyCount),
	}
	r.agedKeys, r.statisticsByCompany = make([]agedKeys, companyCount), make([]*companyStatistics, companyCount)
	r.data = newDataset(&r.config)
	r.containers.companies, r.containers.violations = config.Companies, &r.violations
	r.containers.data, r.containers.shares = r.data, r.handoffShares
	shares, handoffShares, voterShares := config.computeSenderShares(r.senders)
	r.voterShares = make([]float64, companyCount)
	for index, weight := range computeReceiverWeights(handoffShares) {
		company := r.senders[index]
		r.shares[company], r.handoffShares[company], r.receiverWeights[company] = shares[index], handoffShares[index], weight
		r.voterShares[company] = voterShares[index]
		r.records[company] = newRecordModel(config.Companies[company], &r.violations, config.KeyCount)
		r.agedKeys[company].nextSerial = rand.Uint64()>>2 | 1<<63
		r.privateLogs[company] = r.newWriteLog(config.Companies[company])
	}
	r.sharedLog = r.newWriteLog("shared")
	return r, nil
}

// DrawContainer returns the number of a uniformly chosen container of the workload. It is safe for concurrent use.
func (r *Runner) DrawContainer() string {
	return r.data.formatContainer(rand.Int32N(int32(r.config.ContainerCount)))
}

// Run offers rate writes a second for Config.Warmup and then for duration, and
// waits for all answers. If ctx ends early, it returns the part that was
// measured. Wrong answers are in the Report, not in the error.
func (r *Runner) Run(ctx context.Context, rate float64, duration time.Duration) (*Report, error) {
	if err := r.config.CheckLoad(rate, duration); err != nil {
		return nil, err
	}
	if r.StartFault != nil {
		if err := r.config.CheckFaults(duration); err != nil {
			return nil, err
		}
	}
	r.runCount++
	r.sharedLog.reset()
	var generators []*generator
	var statistics []*companyStatistics
	participants := newCompanyStatistics("participants", &r.config, duration)
	for _, company := range r.senders {
		r.privateLogs[company].reset()
		g := r.newGenerator(company, duration)
		if r.config.isParticipant(company) {
			g.statistics = participants
		} else {
			statistics = append(statistics, g.statistics)
		}
		if r.StartFault != nil {
			g.statistics.series[seriesPrivate].timeline.allocate(&r.config, duration, r.config.PrivateLimit)
			g.statistics.series[seriesShared].timeline.allocate(&r.config, duration, r.config.SharedLimit)
		}
		generators, r.statisticsByCompany[company] = append(generators, g), g.statistics
	}
	if r.SampleNodes != nil {
		r.SampleNodes(ctx) // This keeps the TLS handshakes out of the windows.
	}
	if r.OwnsProcess {
		defer adjustRuntime(rate, r.config.Warmup+duration, r.ConnectionCount)()
	}
	startTime := time.Now()
	var running sync.WaitGroup
	for _, g := range generators {
		g.startTime = startTime
		running.Go(func() { g.generate(ctx, rate*r.shares[g.company], r.config.Warmup+duration) })
	}
	var nodeSamples [][]NodeSample
	if r.SampleNodes != nil {
		running.Go(func() { nodeSamples = r.collectSamples(ctx, startTime.Add(r.config.Warmup), duration) })
	}
	var faults []FaultReport
	var faultErr error
	if r.StartFault != nil {
		running.Go(func() { faults, faultErr = r.injectFaults(ctx, startTime.Add(r.config.Warmup), duration) })
	}
	r.waitUntil(ctx, startTime, r.config.Warmup, append(statistics, participants))
	startSample := r.sampleUsage()
	r.waitUntil(ctx, startTime, r.config.Warmup+duration, append(statistics, participants))
	endSample := r.sampleUsage()
	measuredTime := max(min(duration, time.Since(startTime)-r.config.Warmup), time.Millisecond)
	running.Wait()
	for _, g := range generators {
		g.inFlight.Wait()
	}
	report := buildReport(&r.config, rate, measuredTime, statistics)
	report.addParticipants(measuredTime, participants)
	report.addNodes(nodeSamples)
	report.addFaults(faults, statistics)
	report.setUsage(startSample, endSample)
	r.violations.moveTo(report)
	return report, faultErr
}

// waitUntil reports progress at each whole second after startTime, until endTime or the end of ctx.
func (r *Runner) waitUntil(
	ctx context.Context, startTime time.Time, endTime time.Duration, statistics []*companyStatistics,
) {
	for elapsed := time.Since(startTime); elapsed < endTime; elapsed = time.Since(startTime) {
		nextTime := min(elapsed.Truncate(time.Second)+time.Second, endTime)
		select {
		case <-ctx.Done():
			return
		case <-time.After(nextTime - elapsed):
		}
		if r.OnProgress != nil && nextTime%time.Second == 0 {
			r.OnProgress(takeProgress(time.Since(startTime), statistics))
		}
	}
}

// usageSample is the resource use of the generator and, if known, of the nodes.
type usageSample struct {
	time             time.Time
	generatorCPUTime time.Duration
	nodes            *Usage
	// stolenSeconds is nil outside Linux.
	stolenSeconds *float64
}

func (r *Runner) sampleUsage() usageSample {
	sample := usageSample{time: time.Now(), generatorCPUTime: getOwnCPUTime()}
	if stolenTime, err := tuning.ReadStolenTime(); err == nil {
		sample.stolenSeconds = new(stolenTime.Seconds())
	}
	if r.GetNodeUsage != nil {
		if usage, err := r.GetNodeUsage(); err == nil {
			sample.nodes = &usage
		}
	}
	return sample
}
