package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestLostIDThatIsDatedFarAheadIsRefusedAfterAWindow(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	restoreTime := h.stamp.Time
	lostID := makeUUIDv7(restoreTime.Add(6 * requestWindow))
	require.Equal(t, replica.PhaseApplied, h.applyPut(lostID).Phase)
	h.flush()
	h.removeStateFiles(h.listStateFiles("dn")...)
	require.NoError(t, h.replica.Reload(func() error { return storage.Discard(h.fs, "ledger") }))
	require.NoError(t, h.restoreDiscarded(failFetch))
	require.NoError(t, h.replica.ExpireRepeatedWrites(t.Context(), time.Since(restoreTime)+requestWindow,
		h.replica.GetFirstIDTimeAfter(restoreTime), h.replica.GetLastIDTime()))
	require.Equal(t, replica.PhaseExpired, h.applyPut(lostID).Phase)

	h.advanceTime(2 * requestWindow)
	phase := h.applyPut(lostID).Phase
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, replica.PhaseExpired, phase) })
}
