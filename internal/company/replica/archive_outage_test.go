package replica_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// interruptedArchive fails its next failureCount reads.
type interruptedArchive struct {
	*archive.Archive
	failureCount int
}

func (a *interruptedArchive) OpenSegment(ctx context.Context, segment chain.Segment) (chain.SegmentFile, error) {
	if a.failureCount--; a.failureCount >= 0 {
		return nil, chain.ErrArchiveUnavailable
	}
	return a.Archive.OpenSegment(ctx, segment)
}

// archivingHarness has small segments, and an archive of the private ones.
type archivingHarness struct {
	*harness
	archive        *interruptedArchive
	options        replica.Options
	storageOptions storage.Options
}

// loseArchivedIDs applies puts under ruleVersion, leaves their first segment to the archive, and discards the ledger
// without its request ids. The first put has the id "first".
func loseArchivedIDs(t *testing.T, ruleVersion int) *archivingHarness {
	h := &archivingHarness{harness: newHarness(t), storageOptions: getStorageOptions()}
	store := archive.DirectoryStore{FS: vfs.NewMem(), Root: "archive"}
	require.NoError(t, durable.CreateDirectory(store.FS, store.Root))
	require.NoError(t, durable.WriteBytes(store.FS, store.FS.PathJoin(store.Root, archive.MarkerFileName), nil))
	h.archive = &interruptedArchive{Archive: archive.New(
		store, h.consortium.Config.ComputeID(), "company0", storage.PrivateChain, h.storageOptions.Secret)}
	h.storageOptions.SegmentBytes, h.storageOptions.Archives[storage.PrivateChain] = 128<<10, h.archive
	h.storageOptions.State.DisableBackgroundWork = true
	h.options = h.getRebuildOptions()
	h.options.Secret, h.options.IsAwaited = h.storageOptions.Secret, func(replica.RequestKey) bool { return true }
	h.openDirectory("ledger", func() error { return h.fs.RemoveAll("ledger") })
	h.apply(replica.EncodeActivationRecord(replica.Rules{Version: ruleVersion}))
	h.apply(h.makePut("first", "archived"))
	h.applyPuts("id", 700)
	for index := range 40 {
		h.apply(h.makePut(fmt.Sprint("large", index), strings.Repeat("x", 8<<10)))
	}
	h.flush()
	require.NoError(t, h.replica.UseStorage(func(opened *storage.Storage) error {
		segment, err := opened.Private.GetSegment(0)
		require.NoError(t, err)
		require.NoError(t, h.archive.CopySegment(t.Context(), opened.Private, segment))
		return opened.Private.RemoveLocalSegment(0)
	}))
	h.removeStateFiles(h.listStateFiles("dn")...)
	require.NoError(t, h.replica.Reload(func() error { return storage.Discard(h.fs, "ledger") }))
	return h
}

// openDirectory calls prepare while no replica is open.
func (h *archivingHarness) openDirectory(directory string, prepare func() error) {
	require.NoError(h, h.replica.Close())
	require.NoError(h, prepare())
	options := h.options
	options.OpenStorage = func() (*storage.Storage, error) { return storage.Open(h.fs, directory, h.storageOptions) }
	opened, err := replica.Open(options)
	require.NoError(h, err)
	h.replica = opened
}

// cloneLedger makes the first failureCount reads of the rebuild fail.
func (h *archivingHarness) cloneLedger(failureCount int) (hasLostRows bool, err error) {
	require.NoError(h, h.fs.RemoveAll("copy"))
	err = storage.CloneDiscarded(h.Context(), h.fs, "ledger/discarded-1", "copy", h.storageOptions,
		func(ctx context.Context, target *storage.Rebuild) error {
			h.archive.failureCount = failureCount
			err := h.options.RebuildStateForRestore(ctx, target)
			hasLostRows = target.HasLostRows
			return err
		})
	return hasLostRows, err
}

func TestRestoreTakesNoOutageOfTheArchiveForALossOfTheJournal(t *testing.T) {
	h := loseArchivedIDs(t, replica.LatestRuleVersion)
	var hasAcceptedLoss bool
	for failureCount := range 8 {
		h.options.AcceptsLostSegments = false
		if hasLostRows, err := h.cloneLedger(failureCount); failureCount == 0 || err == nil {
			require.NoError(t, err)
			require.False(t, hasLostRows, "%d failures", failureCount)
		} else {
			require.ErrorIs(t, err, chain.ErrArchiveUnavailable)
		}
		h.options.AcceptsLostSegments = true
		hasLostRows, err := h.cloneLedger(failureCount)
		hasAcceptedLoss = hasAcceptedLoss || hasLostRows && err == nil
	}
	require.True(t, hasAcceptedLoss)
}

func TestRestoreWithoutAJournalOmitsNoLostWriteInAnOutageOfTheArchive(t *testing.T) {
	h := loseArchivedIDs(t, 5)
	_, err := h.cloneLedger(0)
	require.NoError(t, err)
	expireWrites := func(failureCount int) error {
		h.openDirectory("copy", func() error { return nil })
		h.archive.failureCount = failureCount
		return h.replica.ExpireRepeatedWrites(t.Context(), requestWindow, time.Now(), time.Time{}, failFetch)
	}
	require.ErrorIs(t, expireWrites(100), chain.ErrArchiveUnavailable)
	require.NoError(t, expireWrites(0))
	require.Equal(t, replica.PhaseExpired, h.apply(h.makePut("first", "archived")).Requests[0].Phase)
}
