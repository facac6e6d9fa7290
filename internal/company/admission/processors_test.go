package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestWriteQueuePausesClientsAndThenRefusesOnlyUnderALastingOverload(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		queue := NewWriteQueue(ProcessorShare{})
		_, err := queue.AcquireSlot()
		require.NoError(t, err)
		requireWait := func(delay, expectedPause time.Duration, expectedRefusal error) {
			t.Helper()
			time.AfterFunc(delay, queue.ReleaseSlot)
			pause, refusal := queue.AcquireSlot()
			require.Equal(t, expectedPause, pause)
			require.Equal(t, expectedRefusal, refusal)
		}
		requireWait(time.Second, 0, nil) // One stall is no overload.
		requireWait(0, 0, nil)
		requireWait(2*overloadTime, 0, nil)
		requireWait(2*targetWriteDelay, PauseFactor*targetWriteDelay, nil)
		requireWait(time.Second+targetWriteDelay, PauseFactor*time.Second,
			OverloadError{Limit: ProcessorDelay, Usage: 1025})
		requireWait(0, 0, nil)
	})
}

func TestBlockedReadHoldsItsSlotForOneLease(t *testing.T) {
	limit, startTime := NewProcessorQueue(ProcessorShare{Lease: PageReadShare.Lease}), time.Now()
	releaseBlocked, err := limit.AcquireSlot(t.Context())
	require.NoError(t, err)
	release, err := limit.AcquireSlot(t.Context())
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(startTime), PageReadShare.Lease)
	releaseBlocked()
	release()
	require.True(t, limit.slots.TryAcquire(1))
	require.False(t, limit.slots.TryAcquire(1))
}
