package tuning

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestContentionCountsRunQueueWaitsAndStolenTime(t *testing.T) {
	start := ContentionMeter{time: time.Unix(100, 0), threads: map[int]procfs.ProcSchedstat{1: {}}}
	measure := func(run, wait time.Duration, stolenSeconds float64) float64 {
		return computeContention(start, ContentionMeter{
			time:    time.Unix(101, 0),
			threads: map[int]procfs.ProcSchedstat{1: {RunningNanoseconds: uint64(run), WaitingNanoseconds: uint64(wait)}},
			machine: procfs.CPUStat{User: run.Seconds(), Steal: stolenSeconds},
		})
	}
	require.Zero(t, measure(time.Second, 0, 0))
	require.InDelta(t, 3, measure(time.Second, 3*time.Second, 0), 0.3)
	require.InDelta(t, 3, measure(time.Second, 0, 3), 0.6)
	require.Less(t, measure(time.Millisecond, 10*time.Millisecond, 0), 0.1)
	require.Zero(t, new(ContentionMeter).MeasureContention())
}
