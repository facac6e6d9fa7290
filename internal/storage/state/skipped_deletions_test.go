package state

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const queuedRowCount = 8 * deletionSampleCount

func formatQueueKey(serial int) []byte { return fmt.Appendf(nil, "kq/%08d", serial) }

// countScannedRows returns the live and the deleted rows that a scan of the queue passes.
func countScannedRows(t *testing.T, view *View) (liveCount, deletedCount int) {
	iterator := view.NewIterator([]byte("kq/"), []byte("kq0"))
	for row := iterator.NextRow(); row != nil; row = iterator.NextRow() {
		if row.IsDeleted {
			deletedCount++
		} else {
			liveCount++
		}
	}
	require.NoError(t, iterator.Close())
	return liveCount, deletedCount
}

func TestScansThatSkipDeletionsStartAMergeThatDropsThem(t *testing.T) {
	const otherRowCount = 12 * queuedRowCount
	for name, isQueueStored := range map[string]bool{"deletions hide rows": true, "deletions hide nothing": false} {
		t.Run(name, func(t *testing.T) {
			store := openStore(t, vfs.NewMem(), testDirectory, Options{TableBytes: 64 << 10})
			flush := func() {
				require.NoError(t, store.BeginFlush(nil).Commit())
				store.GetTree().FinishMaintenance()
			}
			for serial := range otherRowCount {
				store.Put(fmt.Appendf(nil, "ka/%08d", serial), []byte("other"))
			}
			for serial := range queuedRowCount + 1 {
				store.Put(formatQueueKey(serial), []byte("queued"))
			}
			if isQueueStored {
				flush()
			}
			for serial := range queuedRowCount {
				store.Delete(formatQueueKey(serial))
			}
			unflushed := store.NewView()
			defer unflushed.Close()
			countScannedRows(t, unflushed)
			require.EqualValues(t, queuedRowCount, store.CountSkippedDeletions())
			flush()
			countScannedRows(t, unflushed)
			require.Zero(t, store.CountSkippedDeletions(), "a view from before the flush calls for no further one")

			unmerged, scanCount := store.NewView(), 0
			defer unmerged.Close()
			for deletedCount := queuedRowCount; deletedCount > 0; scanCount++ {
				require.Less(t, scanCount, 5)
				var liveCount int
				view := store.NewView()
				liveCount, deletedCount = countScannedRows(t, view)
				view.Close()
				require.Equal(t, 1, liveCount)
				store.GetTree().FinishMaintenance()
			}
			require.Equal(t, 5, scanCount, "four scans pay for the merge, and the fifth finds no deletion")
			require.Len(t, collectRows(t, store.NewIterator(nil, nil)), otherRowCount+1)

			merged := store.GetTree().GetManifest()
			for range 10 {
				countScannedRows(t, unmerged)
			}
			store.GetTree().FinishMaintenance()
			require.Same(t, merged, store.GetTree().GetManifest(), "a view from before the merge starts no further one")
			require.NoError(t, store.Err())
		})
	}
}
