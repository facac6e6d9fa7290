package pipeline

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowNodeFlushesAfterFewEntries(t *testing.T) {
	const demand = 0.01
	require.False(t, (&flusher{busyTime: maxReplayTime / 2}).isDue(time.Now(), demand))
	require.True(t, (&flusher{busyTime: maxReplayTime}).isDue(time.Now(), demand))
}

func TestReplayTimeCausesNoFlushInTheStartupPeriod(t *testing.T) {
	startTime := time.Now()
	started := newFlusher(startTime, 0.5)
	started.busyTime = 2 * maxReplayTime
	require.False(t, started.isDue(startTime.Add(StartupPeriod), 0))
	require.True(t, started.isDue(startTime, 1))
	require.True(t, started.isDue(startTime.Add(2*StartupPeriod), 0))
}

func TestNodeIsIdleOnlyAfterSeveralTicksWithoutWork(t *testing.T) {
	var f flusher
	listIdleTicks := func(workTimes ...time.Duration) (isIdle []bool) {
		for _, workTime := range workTimes {
			f.busyTime += workTime
			isIdle = append(isIdle, f.recordTick())
		}
		return isIdle
	}
	require.Equal(t, []bool{false, false, false, false, false, false, true, true, false},
		listIdleTicks(TickInterval, 0, 0, maxIdleTickTime, 0, maxIdleTickTime/2, 0, 0, TickInterval))
	require.True(t, f.hasMuchWork(minIdleFlushDemand))
	require.False(t, f.hasMuchWork(minIdleFlushDemand/2))
}
