package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

func TestQueriesShareTheirMemoryAndReturnItAtTheirEnd(t *testing.T) {
	h := newHarness(t)
	for range 2 {
		require.NoError(t, h.replica.Query(t.Context(), func(first *replica.Query) error {
			for range 1000 {
				require.True(t, first.TryReserveMemory(1<<20))
			}
			require.NoError(t, h.replica.Query(t.Context(), func(second *replica.Query) error {
				require.True(t, second.TryReserveMemory(replica.QueryMemoryBytes-1<<20))
				return nil
			}))
			require.True(t, first.TryReserveMemory(2*replica.QueryMemoryBytes))
			require.True(t, first.TryReserveMemory(1))
			require.NoError(t, h.replica.Query(t.Context(), func(second *replica.Query) error {
				require.False(t, second.TryReserveMemory(1))
				return nil
			}))
			view, err := first.OpenView(false)
			require.NoError(t, err)
			defer view.Close()
			return first.ReadView(view, func(repeated *replica.Query) error {
				require.True(t, repeated.TryReserveMemory(replica.QueryMemoryBytes))
				return nil
			})
		}))
	}
}
