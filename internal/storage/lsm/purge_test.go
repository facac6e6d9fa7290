package lsm

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

func TestPurgeRunsBesideCommitsAndMerges(t *testing.T) {
	const commitCount, keyCount = 120, 20 * rowsPerCommit
	tree := openTestTree(t, Options{TableBytes: 16 << 10})
	purgeBelow := func(ctx context.Context, limit uint64) error {
		return tree.PurgeRows(ctx, &Purge{
			StartKey: []byte{testKeyspace}, EndKey: []byte{testKeyspace + 1},
			IsSelected: func(row *table.Row) bool { return getBucket(row.Value) < limit },
		})
	}
	limits := make(chan uint64, commitCount)
	var writer sync.WaitGroup
	writer.Go(func() {
		defer close(limits)
		for commitIndex := range uint64(commitCount) {
			tree.commitRows(commitIndex, func(serial uint64) []byte { return makeScatteredKey(serial % keyCount) }, 0)
			if commitIndex%15 == 14 {
				limits <- commitIndex - 4
			}
		}
	})
	for limit := range limits {
		require.NoError(t, purgeBelow(t.Context(), limit))
	}
	writer.Wait()
	tree.FinishMaintenance()
	version, rowCount := tree.AcquireVersion(), 0
	defer version.Release()
	require.NoError(t, tree.VisitRows(t.Context(), version.NewIterator(nil, nil), func(row *table.Row) error {
		require.GreaterOrEqual(t, getBucket(row.Value), uint64(commitCount-5))
		rowCount++
		return nil
	}))
	require.Equal(t, 5*rowsPerCommit, rowCount)

	createdCount := tree.createdCount.Load()
	require.NoError(t, purgeBelow(t.Context(), commitCount-5))
	require.Equal(t, createdCount, tree.createdCount.Load(), "a purge without a selected row has written a table")
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, purgeBelow(cancelled, commitCount), context.Canceled)
	require.NoError(t, tree.Err())
}
