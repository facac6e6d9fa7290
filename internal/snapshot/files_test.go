package snapshot

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

func TestSupersededSnapshotStaysWhileItIsDownloaded(t *testing.T) {
	files := &Files{FS: vfs.Default, Directory: t.TempDir()}
	require.ErrorContains(t, files.checkSpace(1<<60), "are free")
	for size := range uint64(maxSnapshotCount) {
		require.NoError(t, files.checkSpace(1))
		for _, suffix := range []string{snapshotSuffix, digestsSuffix} {
			require.NoError(t, durable.WriteBytes(files.FS, files.getPath(size, suffix), []byte{1}))
		}
	}
	require.ErrorContains(t, files.checkSpace(1), "which is the limit")
	_, err := files.ReadChunk(0, 0, true)
	require.NoError(t, err)
	_, err = files.ReadChunk(1, 0, false)
	require.NoError(t, err)
	require.NoError(t, files.removeSnapshots(2, time.Hour))
	require.FileExists(t, files.getPath(0, snapshotSuffix))
	require.NoFileExists(t, files.getPath(1, snapshotSuffix))
	require.NoError(t, files.removeSnapshots(2, 0))
	require.NoFileExists(t, files.getPath(0, snapshotSuffix))
	require.FileExists(t, files.getPath(2, snapshotSuffix))
}
