package simulation

import (
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consensus/global/fastbft"
	"github.com/nerova-freight/ledger/consensus/global/pbft"
	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/consensus/local/paxos"
	"github.com/nerova-freight/ledger/consensus/local/raft"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// maxFailureCount ends a run of many seeds early.
const maxFailureCount = 10

var (
	seedCount   = flag.Uint64("seeds", 200, "number of seeds that TestSeeds runs")
	firstSeed   = flag.Uint64("first-seed", 1, "first seed that TestSeeds runs")
	ruleVersion = flag.Int("rule-version", consortium.DefaultRuleVersion, "rule version of the genesis")
	isLogged    = flag.Bool("log", false, "print the faults and the nodes' logs")
)

func TestMain(m *testing.M) {
	// The live heap is tiny, so the default setting collects almost constantly.
	debug.SetGCPercent(400)
	m.Run()
}

// getOptions selects one of the four engine combinations by the seed.
func getOptions(t *testing.T, seed uint64) Options {
	options := Options{
		Seed:         seed,
		RuleVersion:  *ruleVersion,
		LocalEngine:  []local.Factory{raft.Factory, paxos.Factory}[seed%2],
		GlobalEngine: []global.Factory{pbft.Factory, fastbft.Factory}[seed/2%2],
	}
	if *isLogged {
		options.Log = t.Output()
	}
	return options
}

func describeEngines(options Options) string {
	return options.LocalEngine.Name + "+" + options.GlobalEngine.Name
}

// summary accumulates the results of many seeds.
type summary struct {
	mutex sync.Mutex
	Statistics
	longestRecovery time.Duration
	slowestSeed     uint64
}

func (s *summary) addResult(seed uint64, result Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.EventCount += result.EventCount
	s.RequestCount += result.RequestCount
	s.SlotCount += result.SlotCount
	s.TransferCount += result.TransferCount
	s.EpochChangeCount += result.EpochChangeCount
	s.FaultCount += result.FaultCount
	s.AgentStartCount += result.AgentStartCount
	s.RestoreCount += result.RestoreCount
	s.FetchCount += result.FetchCount
	s.EvidenceCount += result.EvidenceCount
	s.ReportCount += result.ReportCount
	s.DeferralCount += result.DeferralCount
	s.ConfirmationCount += result.ConfirmationCount
	s.RefusalCount += result.RefusalCount
	s.HighestView = max(s.HighestView, result.HighestView)
	if result.RecoveryTime > s.longestRecovery {
		s.longestRecovery, s.slowestSeed = result.RecoveryTime, seed
	}
}

func TestSeeds(t *testing.T) { runSeeds(t, Run) }

func TestSlowSeeds(t *testing.T) { runSeeds(t, RunSlow) }

func TestOtherRuleVersions(t *testing.T) {
	slowtest.SkipIfShort(t)
	for version := consortium.RuleVersion1; version <= consortium.LatestRuleVersion; version++ {
		if version == *ruleVersion {
			continue
		}
		t.Run(fmt.Sprint("version", version), func(t *testing.T) {
			runSeeds(t, func(options Options) (Result, error) {
				options.RuleVersion = version
				return Run(options)
			})
		})
	}
}

// Requests of both kinds are pending at the upgrade, which opens the control sequence.
func TestUpgradeToRuleVersion6(t *testing.T) {
	slowtest.SkipIfShort(t)
	planUpgrade := func(w *world, duration time.Duration) {
		w.schedule(w.drawDuration(0, duration/2), func() {
			w.submitChanges(0, []governance.Change{{RuleVersion: consortium.RuleVersion6}})
			w.submitReadiness(map[readinessKey]bool{})
		})
		for range 10 {
			w.schedule(w.drawDuration(0, duration), func() {
				w.submitRequest(drawItem(w, w.companies), w.newControlTransaction())
			})
		}
	}
	var upgradeCount atomic.Int64
	runSeeds(t, func(options Options) (Result, error) {
		// An upgrade of four companies would replace fastbft by an engine that this world lacks.
		if options.RuleVersion = consortium.RuleVersion5; options.GlobalEngine.Name == consortium.EngineFastBFT {
			return Result{}, nil
		}
		result, err := runRandomWorld(options, capacity{}, planUpgrade)
		upgradeCount.Add(int64(result.EpochChangeCount))
		return result, err
	})
	require.Positive(t, upgradeCount.Load())
}

func runSeeds(t *testing.T, run func(Options) (Result, error)) {
	var startedCount, failureCount atomic.Uint64
	var total summary
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= *seedCount &&
				failureCount.Load() < maxFailureCount; number = startedCount.Add(1) {
				options := getOptions(t, *firstSeed+number-1)
				result, err := run(options)
				total.addResult(options.Seed, result)
				if err != nil {
					failureCount.Add(1)
					const replay = "go test ./internal/testing/simulation -run %s -first-seed %[1]d -seeds 1 -log"
					t.Errorf("seed %d (%s) %v\nreplay: "+replay,
						options.Seed, describeEngines(options), err, t.Name())
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%+v; longest recovery %s (seed %d)", total.Statistics, total.longestRecovery, total.slowestSeed)
	if *seedCount >= 200 && !t.Failed() {
		require.Positive(t, min(total.TransferCount, total.EpochChangeCount, total.RestoreCount, total.FetchCount,
			total.EvidenceCount, total.DeferralCount, total.ConfirmationCount, total.RefusalCount, int(total.HighestView)),
			"the seeds must reach every counted path")
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	slowtest.SkipIfShort(t)
	for offset := range max(*seedCount/10, 1) {
		options := getOptions(t, *firstSeed+offset)
		t.Run(fmt.Sprint(options.Seed), func(t *testing.T) {
			t.Parallel()
			expected, expectedErr := Run(options)
			actual, actualErr := Run(options)
			require.Equal(t, expected, actual)
			require.Equal(t, expectedErr, actualErr)
		})
	}
}
