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
	contention, utilization := new(ContentionMeter).MeasureLoad()
	require.Zero(t, contention+utilization)
}

func TestUtilizationCoversOtherProcessesAndAQuota(t *testing.T) {
	start := ContentionMeter{
		time: time.Unix(100, 0), threads: map[int]procfs.ProcSchedstat{1: {}},
		processors: map[uint64]procfs.CPUStat{0: {}, 1: {}, 2: {}, 3: {}},
	}
	end := ContentionMeter{
		time: time.Unix(102, 0), threads: map[int]procfs.ProcSchedstat{1: {RunningNanoseconds: 1.6e9}},
		processors: map[uint64]procfs.CPUStat{0: {User: 2}, 1: {System: 1, Steal: 1}, 2: {Iowait: 2}, 3: {Idle: 2}},
	}
	require.InDelta(t, 0.5, computeUtilization(start, end, 4), 1e-9)
	require.InDelta(t, 0.8, computeUtilization(start, end, 1), 1e-9)
}
