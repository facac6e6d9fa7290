package archive

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/platform/durable/durabletest"
)

func TestSegmentThatIsMovedAfterAFailedSyncSurvivesAPowerLoss(t *testing.T) {
	for syncIndex := 0; ; syncIndex++ {
		fs := durabletest.NewFS()
		require.NoError(t, durable.CreateDirectory(fs, "archive"))
		require.NoError(t, durable.WriteBytes(fs, fs.PathJoin("archive", MarkerFileName), nil))
		store := &DirectoryStore{FS: fs, Root: "archive"}
		fixture, archiver := newNode(t, store)
		archiver.LocalBytes = 0
		fixture.WriteAndFlush(100)
		fs.FailSync("", syncIndex)
		if err := archiver.MoveSegments(t.Context()); !fs.ClearFailure() {
			require.NoError(t, err)
			require.Greater(t, syncIndex, 5)
			return
		}
		t.Logf("sync %d failed", syncIndex)
		require.NoError(t, archiver.MoveSegments(t.Context()))
		require.Zero(t, getLocalBytes(t, fixture))
		store.FS = fs.CloneDisk(t)
		for _, archive := range archiver.Archives {
			archive.Cache = NewEdgeCache(vfs.NewMem(), "edges", 1<<30)
		}
		fixture.Reopen()
		fixture.RequireWrites(100)
	}
}
