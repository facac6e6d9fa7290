package preparation

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConcurrencyLimitBoundsPreparationsAndExpiresBlockedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limit concurrencyLimit
		var startedCount atomic.Int64
		var group sync.WaitGroup
		unblocked := make(chan struct{})
		for range 1000 {
			group.Go(func() {
				defer limit.acquireSlot().Unlock()
				startedCount.Add(1)
				<-unblocked
			})
		}
		synctest.Wait()
		require.EqualValues(t, getSlotCount(), startedCount.Load())
		time.Sleep(maxSlotDuration)
		synctest.Wait()
		require.EqualValues(t, 2*getSlotCount(), startedCount.Load())

		startTime := time.Now()
		close(unblocked)
		group.Wait()
		require.Zero(t, time.Since(startTime), "a released slot is free at once")
		require.Empty(t, limit.slots)
	})
}
