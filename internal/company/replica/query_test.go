package replica_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

func TestGroupedReadsDoNotYieldToAWaitingApply(t *testing.T) {
	h := newHarness(t)
	before := h.apply(h.makePut("first", "1")).Progress
	require.False(t, h.replica.IsApplying())
	applyErrors, put := make(chan error, 1), h.makePut("second", "2")
	require.NoError(t, h.replica.Query(t.Context(), func(query *replica.Query) error {
		query.GroupReads(func() {
			go func() {
				_, err := h.tryApply(put)
				applyErrors <- err
			}()
			for !h.replica.IsApplying() {
				runtime.Gosched()
			}
			require.Equal(t, before.PrivateSize, query.GetProgress().PrivateSize)
			keyCount := 0
			require.NoError(t, query.GetScan(records.Name)(nil, nil, func(_, _ []byte) bool {
				keyCount++
				return true
			}))
			require.Equal(t, 1, keyCount)
		})
		require.NoError(t, <-applyErrors)
		require.Greater(t, query.GetProgress().PrivateSize, before.PrivateSize)
		return nil
	}))
}
