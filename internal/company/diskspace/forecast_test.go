package diskspace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestForecastFollowsTheTrendButNoMergeOrDeletion(t *testing.T) {
	const day, gigabyte = 24 * 3600, 1 << 30
	// A merge takes 50 GB in every tenth minute.
	getMergeBytes := func(second int64) int64 { return second / 60 % 10 / 9 * 50 * gigabyte }
	getFilling := func(second int64) int64 { return 1000*gigabyte - second*(33*gigabyte/day) - getMergeBytes(second) }
	for name, test := range map[string]struct {
		getSpareBytes func(second int64) int64
		seconds       int64
		// expectedDay is 0 if the disk is not filling.
		expectedDay float64
	}{
		"too early":        {getFilling, 20, 0},
		"after a minute":   {getFilling, 60, 1000.0 / 33},
		"after three days": {getFilling, 3 * day, 1000.0 / 33},
		"level":            {func(second int64) int64 { return 100*gigabyte - getMergeBytes(second) }, 3 * day, 0},
		"after a deletion": {
			func(second int64) int64 { return getFilling(second) + second/(3*day-7200)*330*gigabyte }, 3 * day, 1330.0 / 33,
		},
		"after the load has ended": {func(second int64) int64 { return getFilling(min(second, day)) }, 4 * day, 0},
	} {
		t.Run(name, func(t *testing.T) {
			var forecast forecaster
			for second := range test.seconds {
				forecast.addSample(sample{time.Unix(second, 0), test.getSpareBytes(second)})
			}
			fullTime, trendDuration := forecast.estimateFullTime()
			require.LessOrEqual(t, trendDuration, maxTrendDuration)
			if require.Equal(t, test.expectedDay == 0, fullTime.IsZero()); !fullTime.IsZero() {
				require.InDelta(t, test.expectedDay, float64(fullTime.Unix())/day, 0.1)
			}
		})
	}
}
