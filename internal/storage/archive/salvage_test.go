package archive

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

// flipObjectBit damages the object of the first private segment, at a percentage of its length.
func flipObjectBit(t *testing.T, fixture *storagetest.Fixture, archiver *Archiver, percent int64) {
	segment, err := fixture.Storage.Private.GetSegment(0)
	require.NoError(t, err)
	private := archiver.Archives[storage.PrivateChain]
	key := private.getKey(segment)
	data, err := private.downloadObject(t.Context(), key)
	require.NoError(t, err)
	size := int64(len(data))
	data[(size-1)*percent/100] ^= 1
	require.NoError(t, private.store.Put(t.Context(), key, bytes.NewReader(data), size, ReplaceExisting))
}

func TestDiscardedSegmentStaysUntilItsObjectIsVerified(t *testing.T) {
	fixture, archiver := newNode(t, newDirectoryStore(t))
	fixture.WriteAndFlush(300)
	require.NoError(t, fixture.Storage.Close())
	require.NoError(t, storage.Discard(fixture.FS, storagetest.Directory))
	fixture.Reopen()
	fixture.WriteAndFlush(900)
	require.NoError(t, archiver.MoveSegments(t.Context()))
	flipObjectBit(t, fixture, archiver, 50) // The cached edges hide it.

	require.ErrorIs(t, fixture.Storage.RemoveDiscarded(t.Context()), chain.ErrDamaged)
	copies := fixture.Storage.ListDiscardedCopies(storage.PrivateChain, 0)
	require.NoError(t, fixture.Storage.Private.RepairSegment(t.Context(), 0, copies...))
	require.NoError(t, fixture.Storage.RemoveDiscarded(t.Context()))
	require.NoError(t, archiver.MoveSegments(t.Context()))
	fixture.Reopen()
	fixture.RequireWrites(900)
}

func TestDamagedObjectSuppliesItsIntactBlocks(t *testing.T) {
	const writeCount = 20_000
	for _, percent := range []int64{5, 80, 100} {
		options := storagetest.GetOptions()
		options.SegmentBytes = 1 << 20
		fixture, archiver := newNodeWithOptions(t, newDirectoryStore(t), options)
		archiver.LocalBytes = 1 << 30
		fixture.WriteAndFlush(writeCount)
		require.NoError(t, archiver.MoveSegments(t.Context()))
		archiver.Archives[storage.PrivateChain].Cache = nil
		fixture.FlipBit("current/private/0000000000.segment")
		flipObjectBit(t, fixture, archiver, percent)
		require.NoError(t, fixture.Storage.Private.RepairSegment(t.Context(), 0), "damage at %d%%", percent)
		fixture.RequireWrites(writeCount)
	}
}

func TestLostCatalogIsRebuiltFromTheArchive(t *testing.T) {
	fixture, archiver := newNode(t, newDirectoryStore(t))
	fixture.WriteAndFlush(900)
	require.NoError(t, archiver.MoveSegments(t.Context()))
	require.NoError(t, fixture.FS.Remove(storagetest.Directory+"/current/private/catalog"))
	fixture.Reopen()
	require.NoError(t, fixture.Storage.Private.RebuildCatalog(t.Context(), nil))
	fixture.RequireWrites(900)
}

func TestKeptSegmentsAreUploadedToANewStore(t *testing.T) {
	fixture, archiver := newNode(t, newDirectoryStore(t))
	archiver.LocalBytes = 1 << 30
	fixture.WriteAndFlush(300)
	require.NoError(t, archiver.MoveSegments(t.Context()))

	store := &faultyStore{Store: newDirectoryStore(t)}
	for _, id := range storage.ChainIDs {
		archiver.Archives[id].store, archiver.uploadedCounts[id] = store, 0
	}
	require.NoError(t, archiver.MoveSegments(t.Context()))
	sealedCount := fixture.Storage.Private.GetDurableSegmentCount() + fixture.Storage.Shared.GetDurableSegmentCount()
	require.EqualValues(t, sealedCount, store.putCount.Load())
}
