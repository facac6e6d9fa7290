package bench

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

func newTestConfig() Config {
	config := NewConfig()
	config.Companies, config.Seed, config.KeyCount, config.ContainerCount = []string{"a", "b", "c", "d"}, 1, 1000, 2000
	config.RetryFraction, config.RaceFraction = 0.05, 0.1
	return config
}

func loadRunner(t *testing.T, config Config, target Target) (*Runner, int) {
	runner, err := NewRunner(config, target)
	require.NoError(t, err)
	writeCount, err := runner.Load(t.Context())
	require.NoError(t, err)
	return runner, writeCount
}

func runAndVerify(t *testing.T, runner *Runner) *Report {
	report, err := runner.Run(t.Context(), 2200, 10*time.Second)
	require.NoError(t, err)
	if target, isMemory := runner.target.(*memoryTarget); isMemory {
		target.failureInterval = 0
	}
	require.NoError(t, runner.Verify(t.Context(), report))
	return report
}

func TestStandardMixHoldsTheRateOnACorrectTarget(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		config := newTestConfig()
		config.BurstSize = 50
		runner, writeCount := loadRunner(t, config, newMemoryTarget())
		require.GreaterOrEqual(t, writeCount, config.ContainerCount-1)
		report := runAndVerify(t, runner)
		require.Empty(t, report.Violations)
		require.True(t, report.IsWithinLimits)
		require.InEpsilon(t, 2200, report.CommittedPerSecond, 0.03)
		require.InEpsilon(t, 20_000, report.Private.Count, 0.03)
		require.InEpsilon(t, 2000, report.Shared.Count, 0.1)
		require.InEpsilon(t, 2000, report.Read.Count, 0.1)
		require.EqualValues(t, 50, report.Burst.Count)
		require.Greater(t, report.VerifiedEntryCount, 22_000)
	})
}

func TestAgedMixCreatesKeysAndReusesItsPreloadedLedger(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		target, config := newMemoryTarget(), newTestConfig()
		config.Workload, config.RecordCount = WorkloadAged, 10_000
		config.RequestIDCount, config.FaultyCompanies = 1000, []string{"a"}
		_, writeCount := loadRunner(t, config, target)
		require.InDelta(t, config.RecordCount+config.ContainerCount*3/2, writeCount, 10)
		for _, entry := range target.chains[NoCompany] {
			if entry.request.Kind == KindHandoff {
				require.Contains(t, target.ownerByPrefix, entry.request.Key[:prefixLength])
				require.EqualValues(t, 2, entry.result.Version, "a new fleet needs only the handoffs of the prefix owners")
			}
		}
		require.InDelta(t, config.RequestIDCount, len(target.resultByID), 10)
		for range 2 {
			runner, writeCount := loadRunner(t, config, target)
			require.Less(t, writeCount, config.ContainerCount/2)
			keyCount := len(target.current)
			report := runAndVerify(t, runner)
			require.Empty(t, report.Violations)
			require.InEpsilon(t, 2200, report.CommittedPerSecond, 0.03)
			require.InEpsilon(t, 12_000, len(target.current)-keyCount, 0.05)
		}
		config.Seed++ // The same seed would choose the keys that it has overwritten.
		runner, _ := loadRunner(t, config, target)
		maps.DeleteFunc(target.current, func(_ stateKey, state Result) bool { return string(state.Value) == preloadedValue })
		require.Contains(t, strings.Join(runAndVerify(t, runner).Violations, "\n"), "was not found")
	})
}

func TestLoadAdoptsExistingContainers(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		target, config := newMemoryTarget(), newTestConfig()
		for _, faultyCompanies := range [][]string{nil, {"a"}, nil} {
			config.Seed, config.FaultyCompanies = config.Seed+1, faultyCompanies
			runner, _ := loadRunner(t, config, target)
			report := runAndVerify(t, runner)
			require.Empty(t, report.Violations)
			require.Empty(t, report.FirstFailure)
			require.Len(t, report.Companies, 4-len(faultyCompanies))
		}
	})
}

func TestFailuresMissTheLimitsWithoutViolations(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		target := newMemoryTarget()
		runner, _ := loadRunner(t, newTestConfig(), target)
		target.failureInterval = 40
		report := runAndVerify(t, runner)
		require.Empty(t, report.Violations)
		require.Positive(t, report.RefusedCount)
		require.Positive(t, report.UnknownCount)
		require.False(t, report.IsWithinLimits)
	})
}

func TestEachDefectIsDetected(t *testing.T) {
	for planted, expected := range map[defect]string{
		defectIgnoreCondition: "outdated expected version",
		defectIgnoreHolder:    "both committed",
		defectNoDeduplication: "but its retry gave",
		defectLoseEntry:       "lacks 1 of",
		defectAlterEntry:      "differs from the write",
		defectTruncateTime:    "differs from the write",
		defectWriteRefused:    "refused, repeated or never sent",
		defectStaleRead:       "read of",
		defectWrongHolder:     "read of",
		defectWrongValue:      "expected the value",
	} {
		t.Run(string(planted), func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				target := newMemoryTarget()
				runner, _ := loadRunner(t, newTestConfig(), target)
				if target.defect = planted; planted == defectWriteRefused {
					target.failureInterval = 500
				}
				report := runAndVerify(t, runner)
				require.False(t, report.IsWithinLimits)
				require.Contains(t, strings.Join(report.Violations, "\n"), expected)
			})
		})
	}
}

// The check of the answers excuses a rejected creation if a later put of its key was in flight.
func TestVerifyDetectsARejectedCreationThatNoWriteOvertook(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		target, config := newMemoryTarget(), newTestConfig()
		config.Workload, config.RecordCount = WorkloadAged, 1000
		runner, _ := loadRunner(t, config, target)
		target.defect = defectRejectCreation
		_, err := runner.Run(t.Context(), 1000, time.Second)
		require.NoError(t, err)
		var report Report
		require.NoError(t, runner.Verify(t.Context(), &report))
		require.Contains(t, strings.Join(report.Violations, "\n"), "has the wrong outcome")
	})
}

// stallingTarget holds back one company's answers to puts during a time range.
type stallingTarget struct {
	Target
	start, end time.Time
}

func (s *stallingTarget) Send(operation *Operation) {
	operation.Value = slices.Clone(operation.Value)
	if now := time.Now(); operation.Company == 3 && operation.Kind == KindPut && now.After(s.start) && now.Before(s.end) {
		time.AfterFunc(s.end.Sub(now), func() { s.Target.Send(operation) })
		return
	}
	s.Target.Send(operation)
}

func TestStallOfTheSmallestCompanyShowsInItsWindow(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		start := time.Now().Add(15 * time.Second)
		runner, _ := loadRunner(t, newTestConfig(),
			&stallingTarget{newMemoryTarget(), start, start.Add(500 * time.Millisecond)})
		report, err := runner.Run(t.Context(), 2200, 30*time.Second)
		require.NoError(t, err)
		require.Empty(t, report.Violations)
		require.False(t, report.IsWithinLimits)
		require.Less(t, report.Private.P99Ms, 1.0)
		require.Less(t, report.Windows[0].PrivateP99Ms, 1.0)
		require.InDelta(t, 400, report.Windows[1].PrivateP99Ms, 60)
		require.InDelta(t, 500, report.LongestPrivatePauseMs, 40)
		require.Less(t, report.LongestSharedPauseMs, 1.0)
	})
}

func TestCancelledRunReportsTheMeasuredPart(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		runner, _ := loadRunner(t, newTestConfig(), newMemoryTarget())
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
		defer cancel()
		report, err := runner.Run(ctx, 2200, time.Hour)
		require.NoError(t, err)
		require.Equal(t, 5.0, report.DurationSeconds)
		require.InEpsilon(t, 2200, report.CommittedPerSecond, 0.05)
	})
}

func TestSearchConfirmsTheHighestSustainedRate(t *testing.T) {
	options := SearchOptions{StartRate: 1000, ProbeDuration: time.Second, Duration: time.Minute, Precision: 0.05}
	for _, capacity := range []float64{100, 7000, 440_000} {
		search, err := SearchCapacity(options, func(rate float64, _ time.Duration, isConfirmation bool) (*Report, error) {
			return &Report{Rate: rate, IsWithinLimits: rate <= capacity || !isConfirmation && rate <= 1.1*capacity}, nil
		})
		require.NoError(t, err)
		require.LessOrEqual(t, search.Capacity, capacity)
		require.Greater(t, search.Capacity, 0.9*capacity)
	}
	search, err := SearchCapacity(options, func(float64, time.Duration, bool) (*Report, error) {
		return &Report{ViolationCount: 1}, nil
	})
	require.NoError(t, err)
	require.Zero(t, search.Capacity)
	require.Len(t, search.Steps, 1)
}

// countingTarget commits every put without storing it.
type countingTarget struct {
	Scanner
	index uint64
}

func (c *countingTarget) Send(operation *Operation) {
	c.index++
	operation.Finish(Result{Status: StatusOK, Index: c.index, Version: c.index})
}

// BenchmarkPut measures what generating, checking and recording one put costs.
func BenchmarkPut(b *testing.B) {
	config := NewConfig()
	config.Companies, config.StaleFraction, config.RetryFraction = []string{"a", "b"}, 0, 0
	runner, err := NewRunner(config, &countingTarget{})
	require.NoError(b, err)
	runner.privateLogs[0].reset()
	g := runner.newGenerator(0, time.Hour)
	g.startTime = time.Now()
	b.ReportAllocs()
	for b.Loop() {
		g.sendPut(config.Warmup)
	}
}
