package preparation

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestConcurrencyLimitBoundsPreparationsAndExpiresBlockedOnes(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		preparer := &Preparer{Queue: admission.NewPolicy().Processors.Preparations}
		slotCount := max(1, int(admission.PreparationShare.GetProcessorCount()))
		var startedCount atomic.Int64
		var group sync.WaitGroup
		unblocked := make(chan struct{})
		for range 1000 {
			group.Go(func() {
				defer preparer.acquireSlot().Unlock()
				startedCount.Add(1)
				<-unblocked
			})
		}
		synctest.Wait()
		require.EqualValues(t, slotCount, startedCount.Load())
		time.Sleep(admission.PreparationShare.Lease)
		synctest.Wait()
		require.EqualValues(t, 2*slotCount, startedCount.Load())

		startTime := time.Now()
		close(unblocked)
		group.Wait()
		require.Zero(t, time.Since(startTime), "a released slot is free at once")
	})
}
