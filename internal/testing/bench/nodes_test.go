package bench

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestOnlySustainedGrowthCountsAsAGrowingBacklog(t *testing.T) {
	for name, test := range map[string]struct {
		values    []float64
		isGrowing bool
	}{
		"linear":           {[]float64{0, 2, 4, 6, 8, 10, 12, 14, 16}, true},
		"rising sawtooth":  {[]float64{0, 30, 2, 6, 40, 10, 50, 14, 16}, true},
		"within tolerance": {[]float64{0, 1, 2, 3, 4, 5, 6, 7, 8}, false},
		"sawtooth":         {[]float64{0, 10, 20, 30, 40, 0, 10, 20, 30}, false},
		"one long job":     {[]float64{0, 0, 0, 50, 50, 50, 50, 50, 50}, false},
		"shrinking":        {[]float64{90, 80, 70, 60, 50, 40, 30, 20, 10}, false},
	} {
		require.Equal(t, test.isGrowing, isBacklogGrowing(test.values, 4), name)
	}
}

// runWithSlowIndex runs config on nodes of which that of company a indexes 100 of the writes of a second, each as 100
// entries, and that of company b is down.
func runWithSlowIndex(t *testing.T, config Config, rate float64, duration time.Duration) *Report {
	runner, _ := loadRunner(t, config, newMemoryTarget())
	startTime := time.Now()
	runner.SampleNodes = func(context.Context) []NodeSample {
		seconds := time.Since(startTime).Seconds()
		return []NodeSample{{
			Company: "a", Node: "a-1", Time: time.Now(), CompanySentBytes: 5000 * seconds, StolenSeconds: seconds / 2,
			ConsortiumSentBytes: 2000 * seconds, RequestTime: time.Now(),
			Backlogs: map[string]float64{BacklogHistoryIndex: 100 * max(rate-100, 0) * seconds},
		}, {Company: "b", Node: "b-1", Err: errors.New("connection refused")}}
	}
	report, err := runner.Run(t.Context(), rate, duration)
	require.NoError(t, err)
	return report
}

func TestGrowingBacklogOfAnHonestNodeFailsOnlyAnAgedRun(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		config := newTestConfig()
		report := runWithSlowIndex(t, config, 200, 10*time.Second)
		require.True(t, report.IsWithinLimits)
		require.Equal(t, 0.5, report.Nodes[0].StolenCPUCores)
		var text strings.Builder
		report.WriteText(&text)
		require.Contains(t, text.String(), "a: a-1 5 / 2\n\tb: b-1 unknown (connection refused)\n")
		require.Contains(t, text.String(), "history index entries 20000 to 120000\n")

		config.Workload, config.RecordCount = WorkloadAged, 1000
		options := SearchOptions{StartRate: 400, ProbeDuration: 10 * time.Second, Duration: time.Minute, Precision: 0.1}
		search, err := SearchCapacity(options, func(rate float64, duration time.Duration, _ bool) (*Report, error) {
			return runWithSlowIndex(t, config, rate, duration), nil
		})
		require.NoError(t, err)
		require.True(t, search.Steps[0].IsBacklogGrowing)
		require.InDelta(t, 94, search.Capacity, 9)

		config.FaultyCompanies = []string{"a"}
		require.True(t, runWithSlowIndex(t, config, 200, 10*time.Second).IsWithinLimits)
	})
}

func TestSentBytesIncludeThoseAfterARestart(t *testing.T) {
	figures := summarizeNode([]NodeSample{{CompanySentBytes: 100}, {CompanySentBytes: 150}, {CompanySentBytes: 20}})
	require.Equal(t, 70.0, figures.CompanySentBytes)
}
