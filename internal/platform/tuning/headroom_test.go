package tuning

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomShrinksOnlyForALargeHeapThatAllocatesSlowly(t *testing.T) {
	require.Equal(t, defaultGCPercent, computeGCPercent(0, 0, 100))
	require.Equal(t, defaultGCPercent, computeGCPercent(minHeadroomBytes, 0, 100))
	require.Equal(t, 25, computeGCPercent(4*minHeadroomBytes, minHeadroomBytes/2, 100))
	require.Equal(t, 50, computeGCPercent(4*minHeadroomBytes, 2*minHeadroomBytes, 100))
	require.Equal(t, defaultGCPercent, computeGCPercent(4*minHeadroomBytes, 8*minHeadroomBytes, 100))
	require.Equal(t, 10, computeGCPercent(1000*minHeadroomBytes, 0, 100))
}

func TestHeapWithFullBudgetsFitsTheAdvisedMemoryAtAnyAllocationRate(t *testing.T) {
	// A node's base size, the default index_memory, and the budgets of requests and streams.
	const liveBytes, advisedBytes = (1024 + 1024 + 1472 + 512) << 20, 6 << 30
	for _, goroutineCount := range []int{100, 1_000_000} {
		percent := uint64(computeGCPercent(liveBytes, 100<<30, goroutineCount))
		require.Less(t, liveBytes+liveBytes*percent/100, uint64(advisedBytes))
	}
}

func TestHeadroomGrowsWithTheGoroutinesUpToALimit(t *testing.T) {
	require.Equal(t, 500, computeGCPercent(stepHeadroomBytes, 0, 5*goroutinesPerStep+1))
	require.Equal(t, 400, computeGCPercent(maxGoroutineHeadroomBytes/4, 0, 1_000_000))
}

func TestRaisedPercentFollowsAGrowingLiveHeapWithinTheInterval(t *testing.T) {
	const goroutineCount = 4 * goroutinesPerStep
	now, limiter := time.Unix(100, 0), headroomLimiter{percent: defaultGCPercent}
	require.Equal(t, raisedPercentInterval, limiter.recordSample(now, stepHeadroomBytes/2, 0, goroutineCount))
	require.Equal(t, 800, limiter.percent)

	now = now.Add(raisedPercentInterval)
	require.Equal(t, raisedPercentInterval, limiter.recordSample(now, 2*stepHeadroomBytes, 0, goroutineCount))
	require.Equal(t, 200, limiter.percent)

	delay := limiter.recordSample(now.Add(raisedPercentInterval), 8*stepHeadroomBytes, 0, goroutineCount)
	require.Equal(t, headroomInterval-2*raisedPercentInterval, delay)
	require.Equal(t, defaultGCPercent, limiter.percent)
}
