package replica_test

import (
	"testing"
	"time"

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

func TestOldestQueryGetsTheMemoryOfAYoungerOne(t *testing.T) {
	h := newHarness(t)
	hasReserved, youngerErr := make(chan bool), make(chan error, 1)
	runYounger := func(younger *replica.Query) error {
		hasReserved <- younger.TryReserveMemory(1)
		// Only a waiting query can make a reservation of a few bytes fail.
		for byteCount := 2; younger.TryReserveMemory(byteCount) && t.Context().Err() == nil; byteCount++ {
			<-time.After(time.Millisecond)
		}
		return nil
	}
	require.NoError(t, h.replica.Query(t.Context(), func(oldest *replica.Query) error {
		require.True(t, oldest.TryReserveMemory(1))
		go func() { youngerErr <- h.replica.Query(t.Context(), runYounger) }()
		require.True(t, <-hasReserved)
		require.True(t, oldest.TryReserveMemory(replica.QueryMemoryBytes))
		return <-youngerErr
	}))
}
