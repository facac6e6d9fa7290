package storage_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

func TestRewoundChainEqualsOneThatNeverHadTheRemovedEntries(t *testing.T) {
	const finalSize = 250
	appendEntries := func(fixture *storagetest.Fixture, source storage.ChainID, size int) []byte {
		lane := fixture.Storage.GetLane(storage.SharedChain)
		for index := int(lane.Chain.GetSize()); index < size; index++ {
			lane.Chain.Append([]byte(storagetest.MakeEntry(source, index)))
		}
		require.NoError(t, lane.BeginFlush([]byte("metadata")).Commit())
		return lane.State.GetMetadata() // It includes the mark.
	}
	reference := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	expectedMark := appendEntries(reference, storage.SharedChain, finalSize)
	for size := 1; size < 200; size++ {
		fixture := storagetest.New(t, vfs.NewCrashableMem(), storagetest.GetOptions())
		appendEntries(fixture, storage.SharedChain, size)
		appendEntries(fixture, storage.PrivateChain, 200)
		require.NoError(t, fixture.Storage.RewindSharedLane(t.Context(), uint64(size), []byte("metadata")))
		fixture.Crash()
		shared := fixture.Storage.Shared
		require.EqualValues(t, size, shared.GetSize())
		require.Equal(t, expectedMark, appendEntries(fixture, storage.SharedChain, finalSize), "size %d", size)
		require.NoError(t, shared.Read(t.Context(), 0, finalSize, func(index uint64, entry []byte) error {
			require.Equal(t, storagetest.MakeEntry(storage.SharedChain, int(index)), string(entry))
			return nil
		}))
	}
}
