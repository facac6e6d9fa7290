package bench

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestNoCompanyRunsOutOfContainers(t *testing.T) {
	for _, test := range []struct{ companyCount, faultyCount, burstSize int }{
		{2, 0, 0}, {3, 0, 0}, {4, 0, 0}, {4, 1, 0}, {9, 0, 150}, {31, 10, 0}, {100, 0, 0},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				config := newTestConfig()
				config.Companies, config.HandoffFraction, config.ContainerCount = nil, 0.5, 1000
				for index := range test.companyCount {
					config.Companies = append(config.Companies, fmt.Sprint("company", index))
				}
				config.FaultyCompanies = config.Companies[:test.faultyCount]
				config.BurstSize, config.BurstInterval = test.burstSize, time.Second
				runner, _ := loadRunner(t, config, newMemoryTarget())
				report := runAndVerify(t, runner)
				require.Empty(t, report.Violations)
				require.Empty(t, report.FirstFailure)
				require.InEpsilon(t, 11_000, report.Shared.Count, 0.05)
				require.InEpsilon(t, 11_000, report.Private.Count, 0.05)
			})
		})
	}
}

func TestEachWindowReportsOnlyItsOwnSamples(t *testing.T) {
	config := newTestConfig()
	statistics := newCompanyStatistics("a", &config, 40*time.Second)
	for index, latency := range []time.Duration{10, 400, 20, 30} {
		for range 100 {
			statistics.series[seriesShared].windows[index].record(latency * time.Millisecond)
		}
	}
	report := buildReport(&config, 10, 40*time.Second, []*companyStatistics{statistics})
	for index, expected := range []float64{10, 400, 20, 30} {
		require.InEpsilon(t, expected, report.Windows[index].SharedP99Ms, 0.01)
	}
	require.InEpsilon(t, 400, report.SharedP99Ms, 0.01)
	require.Equal(t, 0.75, report.WindowsWithinLimits)
	require.False(t, report.IsWithinLimits)
}
