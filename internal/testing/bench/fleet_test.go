package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestAgedHandoffsHaveMillisecondsReportDelaysAndReservedPrefixes(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		target, config := newMemoryTarget(), newTestConfig()
		config.Workload, config.RecordCount, config.HandoffFraction, config.ContainerSkew = WorkloadAged, 1000, 0.5, 0
		lastTimeByContainer := map[string]int64{}
		// The second run has other ranks and more containers, whose prefixes may belong to a faulty company.
		for _, config.FaultyCompanies = range [][]string{nil, {"a"}} {
			config.Seed, config.ContainerCount = config.Seed+1, config.ContainerCount+2000
			runner, _ := loadRunner(t, config, target)
			startIndex, startTime := len(target.chains[NoCompany]), time.Now()
			require.Empty(t, runAndVerify(t, runner).Violations)
			counts := map[string]float64{}
			for _, entry := range target.chains[NoCompany][startIndex:] {
				request := entry.request
				require.GreaterOrEqual(t, request.Time, lastTimeByContainer[request.Key])
				lastTimeByContainer[request.Key] = request.Time
				_, isReserved := target.ownerByPrefix[request.Key[:prefixLength]]
				for property, isTrue := range map[string]bool{
					"all": true, "milliseconds": request.Time%1000 != 0, "reserved": isReserved,
					"late": startTime.Sub(time.UnixMilli(request.Time)) > time.Minute,
				} {
					if isTrue {
						counts[property]++
					}
				}
			}
			for property, expected := range map[string]float64{"milliseconds": 1, "late": 0.25, "reserved": 0.5} {
				require.InDelta(t, expected, counts[property]/counts["all"], 0.04, property)
			}
		}
	})
}

func TestHandoffSharesAreLimitedToOneHalf(t *testing.T) {
	require.InDeltaSlice(t, []float64{0.5, 0.375, 0.125}, computeHandoffShares([]float64{0.8, 0.15, 0.05}), 1e-9)
	standard := computeShares(9, 0.25, 0.03)
	require.Equal(t, standard, computeHandoffShares(standard))
}

func TestLateOptionDelaysEveryHandoff(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		target, config := newMemoryTarget(), newTestConfig()
		config.IsEveryHandoffLate = true
		runner, _ := loadRunner(t, config, target)
		startIndex := len(target.chains[NoCompany])
		require.Empty(t, runAndVerify(t, runner).Violations)
		require.Greater(t, len(target.chains[NoCompany]), startIndex+1000)
		for _, entry := range target.chains[NoCompany][startIndex:] {
			require.GreaterOrEqual(t, time.Since(time.UnixMilli(entry.request.Time)), minReportDelay)
		}
	})
}
