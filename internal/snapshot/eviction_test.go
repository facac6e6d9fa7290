package snapshot_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/snapshot"
)

func TestNewestSnapshotReplacesOneThatIsNeitherCertifiedNorDownloaded(t *testing.T) {
	lane, files := newTestLane(t), &snapshot.Files{FS: vfs.Default, Directory: t.TempDir()}
	var sizes []uint64
	writeSnapshot := func() (stored []bool) {
		sizes = append(sizes, lane.endEpoch(uint64(len(sizes))).Size)
		require.NoError(t, snapshot.WriteSnapshot(files, lane.snapshot, nil))
		for _, size := range sizes {
			stored = append(stored, files.HasSnapshot(size))
		}
		return stored
	}
	writeSnapshot()
	files.SetCertifiedSize(sizes[0])
	writeSnapshot()
	_, err := files.ReadChunk(sizes[1], 0, true)
	require.NoError(t, err)
	require.Equal(t, []bool{true, true, true}, writeSnapshot())
	require.Equal(t, []bool{true, true, false, true}, writeSnapshot())
	require.Equal(t, []bool{true, true, false, false, true}, writeSnapshot())
}
