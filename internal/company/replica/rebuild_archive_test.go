package replica_test

import (
	"context"
	"log/slog"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/backup/continuous"
	"github.com/nerova-freight/ledger/internal/backup/continuous/continuoustest"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// archiveLog returns a continuous backup with a base backup after the first log entry, and all later entries.
func (c *damagedCompany) archiveLog() *continuous.Repository {
	leader := continuoustest.NewNode(newHarness(c.T).replica)
	require.NoError(c, leader.CommitEntry(c.log[0]))
	repository, _ := c.archiveLeader(leader, c.log[1:])
	return repository
}

// archiveLeader takes a base backup of leader, and then commits and uploads laterEntries.
func (h *harness) archiveLeader(
	leader *continuoustest.Node, laterEntries [][]byte,
) (*continuous.Repository, archive.DirectoryStore) {
	store, secret := archive.DirectoryStore{FS: vfs.NewMem(), Root: "archive"}, getStorageOptions().Secret
	require.NoError(h, durable.CreateDirectory(store.FS, store.Root))
	require.NoError(h, durable.WriteBytes(store.FS, store.FS.PathJoin(store.Root, archive.MarkerFileName), nil))
	var segments [len(storage.ChainIDs)]*archive.Archive
	for _, id := range storage.ChainIDs {
		segments[id] = archive.New(store, h.consortium.Config.ComputeID(), "company0", id, secret)
	}
	uploader := &continuous.Uploader{
		Repository: continuous.NewRepository(segments, secret), Log: leader, Source: leader, BaseInterval: time.Hour,
		Retention: time.Hour, EncodeRevocations: revocation.List{}.Encode, Logger: slog.New(slog.DiscardHandler),
		FS: vfs.NewMem(), ProgressFile: "progress",
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(h.Context())
	defer cancel()
	running.Go(func() { uploader.Run(ctx) })
	require.Eventually(h, func() bool { return !uploader.GetStatus().BaseTime.IsZero() }, time.Minute, time.Millisecond)
	for _, data := range laterEntries {
		require.NoError(h, leader.CommitEntry(data))
	}
	uploader.UploadLastEntries(ctx)
	return uploader.Repository, store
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

func TestArchiveSurvivesTheLossOfBlocksThatAwaitedTheirExecution(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	_, err := h.tryApply(h.makeWeave(1, h.createBatch(h.makeSharedRequest("spooled"))))
	require.NoError(t, err)
	options := h.getRebuildOptions()
	options.Secret = getStorageOptions().Secret
	destination := continuous.Destination{
		FS: vfs.NewMem(), Directory: "restored", Storage: getStorageOptions(), Replica: options,
		Logger: slog.New(slog.DiscardHandler),
	}
	options.OpenStorage = func() (*storage.Storage, error) { return storage.Open(vfs.NewMem(), "a", getStorageOptions()) }
	options.BeginSlot = func(uint64) error { return replica.ErrSharedLanePaused }
	paused, err := replica.Open(options)
	require.NoError(t, err)
	defer paused.Close()
	leader := continuoustest.NewNode(paused)
	for _, data := range h.log {
		if err := leader.CommitEntry(data); err != nil {
			require.ErrorIs(t, err, replica.ErrSharedLanePaused)
		}
	}
	repository, store := h.archiveLeader(leader, nil)
	_, err = repository.Restore(t.Context(), continuous.Target{}, destination)
	require.NoError(t, err)

	directory := path.Join(h.consortium.Config.ComputeID().String(), "company0", "backup", "files")
	objects, err := store.List(t.Context(), archive.KeyRange{Directory: directory})
	require.NoError(t, err)
	for _, object := range objects {
		if isStateFile := strings.Index(object.Name, "-") == 32; isStateFile {
			require.NoError(t, store.Delete(t.Context(), path.Join(directory, object.Name)))
		}
	}
	if _, err = repository.Restore(t.Context(), continuous.Target{}, destination); err != nil {
		require.ErrorContains(t, err, "of the block of slot 1")
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
