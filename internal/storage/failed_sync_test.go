package storage_test

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable/durabletest"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

// flushWrites opens the storage, flushes it with writeCount writes, and closes it.
func flushWrites(t *testing.T, fs vfs.FS, writeCount int) error {
	opened, err := storage.Open(fs, storagetest.Directory, storagetest.GetOptions())
	if err != nil {
		return err
	}
	defer opened.Close()
	if string(opened.GetLane(storage.PrivateChain).GetMetadata()) == strconv.Itoa(writeCount) {
		return nil // A node would now trim its log.
	}
	(&storagetest.Fixture{Storage: opened}).Write(writeCount)
	var flushes []*storage.Flush
	for _, id := range storage.ChainIDs {
		flushes = append(flushes, opened.GetLane(id).BeginFlush([]byte(strconv.Itoa(writeCount))))
	}
	require.EqualValues(t, writeCount, opened.Private.GetSize())
	return storage.CommitFlushes(flushes...)
}

// The syncs are those of the segments, catalogs, tables, manifests and their directories.
func TestFlushAfterAFailedSyncAndARestartSurvivesAPowerLoss(t *testing.T) {
	for syncIndex := 0; ; syncIndex++ {
		fs := durabletest.NewFS()
		require.NoError(t, flushWrites(t, fs, 100))
		fs.FailSync("", syncIndex)
		if err := flushWrites(t, fs, 300); !fs.ClearFailure() {
			require.NoError(t, err)
			require.Greater(t, syncIndex, 15)
			return
		}
		t.Logf("sync %d failed", syncIndex)
		require.NoError(t, flushWrites(t, fs, 300))
		storagetest.New(t, fs.CloneDisk(t), storagetest.GetOptions()).RequireWrites(300)
	}
}

func TestReusedSegmentWhoseSyncFailedSurvivesAPowerLoss(t *testing.T) {
	source := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	source.WriteAndFlush(300)
	snapshot, err := source.Storage.CreateSnapshot()
	require.NoError(t, err)
	defer snapshot.Close()

	fs := durabletest.NewFS()
	require.NoError(t, flushWrites(t, fs, 100))
	fs.FailSync(".segment", 0)
	require.ErrorIs(t, flushWrites(t, fs, 300), durabletest.ErrSyncFailed)

	incoming, err := storage.BeginIncoming(t.Context(), fs, storagetest.Directory, &snapshot.Inventory, source.Options)
	require.NoError(t, err)
	for _, id := range storage.ChainIDs {
		sealed := incoming.ListRequiredSegments(id)
		for _, segment := range sealed {
			require.True(t, incoming.ReuseSegment(t.Context(), id, segment.Segment, true))
		}
		require.NoError(t, incoming.WriteSegment(t.Context(), id, uint64(len(sealed)), nil))
	}
	for _, descriptor := range snapshot.Manifest.State.ListFiles() {
		var contents bytes.Buffer
		require.NoError(t, snapshot.CopyStateFile(descriptor, &contents))
		require.NoError(t, incoming.WriteStateFile(descriptor, &contents))
	}
	require.NoError(t, incoming.Finish(t.Context()))
	require.NoError(t, storage.Install(fs, storagetest.Directory))
	storagetest.New(t, fs.CloneDisk(t), source.Options).RequireWrites(300)
}

// The repair's sync also writes the records of the segments that were sealed since the last flush.
func TestFlushFailsAfterTheFailedSyncOfACatalogRepair(t *testing.T) {
	fs := durabletest.NewFS()
	require.NoError(t, flushWrites(t, fs, 100))
	opened, err := storage.Open(fs, storagetest.Directory, storagetest.GetOptions())
	require.NoError(t, err)
	defer opened.Close()
	(&storagetest.Fixture{Storage: opened}).Write(300)
	flush := opened.Private.BeginFlush()
	segment, err := opened.Private.GetSegment(0)
	require.NoError(t, err)
	fs.FailSync("catalog", 0)
	require.ErrorIs(t, opened.Private.RepairCatalog(segment), durabletest.ErrSyncFailed)
	require.ErrorIs(t, flush.Commit(), durabletest.ErrSyncFailed)
}
