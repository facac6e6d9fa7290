package virtualtime

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// With synctest.Test and -race, this crashes the process.
func TestParallelReceivesFromExpiredTimers(t *testing.T) {
	const goroutineCount, timerCount = 16, 10_000
	processorCount := runtime.GOMAXPROCS(0)
	RunTest(t, func(t *testing.T) {
		startTime := time.Now()
		var expiryCount atomic.Int64
		var group sync.WaitGroup
		for range goroutineCount {
			group.Go(func() {
				for range timerCount {
					if (<-time.After(0)).Equal(startTime) {
						expiryCount.Add(1)
					}
				}
			})
		}
		group.Wait()
		require.EqualValues(t, goroutineCount*timerCount, expiryCount.Load())
	})
	require.Equal(t, processorCount, runtime.GOMAXPROCS(0))
}
