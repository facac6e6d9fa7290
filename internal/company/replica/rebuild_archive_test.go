package replica_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/backup/continuous"
	"github.com/nerova-freight/ledger/internal/backup/continuous/continuoustest"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
)

// archiveLog returns a continuous backup with a base backup after the first log entry, and all later entries.
func (c *damagedCompany) archiveLog() *continuous.Repository {
	store, secret := archive.DirectoryStore{FS: vfs.NewMem(), Root: "archive"}, getStorageOptions().Secret
	require.NoError(c, durable.CreateDirectory(store.FS, store.Root))
	require.NoError(c, durable.WriteBytes(store.FS, store.FS.PathJoin(store.Root, archive.MarkerFileName), nil))
	var segments [len(storage.ChainIDs)]*archive.Archive
	for _, id := range storage.ChainIDs {
		segments[id] = archive.New(store, c.consortium.Config.ComputeID(), "company0", id, secret)
	}
	leader := continuoustest.NewNode(newHarness(c.T).replica)
	uploader := &continuous.Uploader{
		Repository: continuous.NewRepository(segments, secret), Log: leader, Source: leader, BaseInterval: time.Hour,
		Retention: time.Hour, EncodeRevocations: func() []byte { return nil }, Logger: slog.New(slog.DiscardHandler),
		FS: vfs.NewMem(), ProgressFile: "progress",
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(c.Context())
	defer cancel()
	running.Go(func() { uploader.Run(ctx) })
	require.NoError(c, leader.CommitEntry(c.log[0]))
	require.Eventually(c, func() bool { return !uploader.GetStatus().BaseTime.IsZero() }, time.Minute, time.Millisecond)
	for _, data := range c.log[1:] {
		require.NoError(c, leader.CommitEntry(data))
	}
	uploader.UploadLastEntries(ctx)
	return uploader.Repository
}

// requireRebuildFromArchive requires that node 0 gets its exact state, but only with the continuous backup.
func (c *damagedCompany) requireRebuildFromArchive() {
	c.discardLedgers()
	require.ErrorIs(c, c.fetchState(0, "1", "2"), replica.ErrRowsLost)
	rebuilder := &continuous.Rebuilder{Repository: c.archiveLog(), Destination: continuous.Destination{
		FS: vfs.NewMem(), Directory: "replay", Storage: getStorageOptions(), Replica: c.getRebuildOptions(),
		Logger: slog.New(slog.DiscardHandler),
	}}
	rebuilder.Destination.Replica.Secret = getStorageOptions().Secret
	c.rebuildState = rebuilder.RebuildState
	require.NoError(c, c.fetchState(0, "1", "2"))
	c.requireRebuiltState(0)
}

func TestCompanyRecoversAfterEveryNodeHasLostItsRequestIDs(t *testing.T) {
	c := newDamagedCompany(t, 1, 10, 0) // It has no journal.
	for _, node := range c.nodes {
		node.removeStateFiles(node.listStateFiles("dn")...)
	}
	c.requireRebuildFromArchive()
}

func TestUncountedIDsAreTakenFromANodeThatHasExpiredButNotPurgedThem(t *testing.T) {
	// A merge on the other nodes may have purged the ids.
	for seed := range uint64(10) {
		c := newDamagedCompany(t, seed, 90, 0)
		c.nodes[0].removeStateFiles(c.nodes[0].listStateFiles("d")...)
		if c.hasIntactRequestIDs(0) {
			c.requireRebuildFromArchive()
			return
		}
	}
	t.Fatal("no seed leaves an intact copy of each id")
}
