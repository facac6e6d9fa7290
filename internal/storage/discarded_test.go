package storage_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

// listAfterRemoval calls RemoveDiscarded, and returns the subdirectories beside the current one.
func listAfterRemoval(t *testing.T, fixture *storagetest.Fixture) []string {
	require.NoError(t, fixture.Storage.RemoveDiscarded(t.Context()))
	names, err := fixture.FS.List(storagetest.Directory)
	require.NoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return name == "current" || name == "format" })
}

func discardStorage(t *testing.T, fixture *storagetest.Fixture) {
	require.NoError(t, fixture.Storage.Close())
	require.NoError(t, storage.Discard(fixture.FS, storagetest.Directory))
	fixture.Reopen()
	fixture.RequireWrites(0)
}

func TestSegmentsAreKeptWhenTheStateIsMissing(t *testing.T) {
	// The smaller storage has no sealed segment.
	for _, writeCount := range []int{40, 500} {
		fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
		fixture.WriteAndFlush(writeCount)
		require.NoError(t, fixture.Storage.Close())
		require.NoError(t, fixture.FS.RemoveAll(storagetest.Directory+"/current/tables"))
		fixture.FlipBit("current/private/*.segment")
		expectedNames, err := fixture.FS.List(storagetest.Directory + "/current/private")
		require.NoError(t, err)
		for range 2 {
			fixture.Reopen()
			fixture.RequireWrites(0)
			names, err := fixture.FS.List(storagetest.Directory + "/discarded-1/private")
			require.NoError(t, err)
			require.ElementsMatch(t, expectedNames, names)
		}
		fixture.WriteAndFlush(writeCount / 2)
		require.Equal(t, []string{"discarded-1"}, listAfterRemoval(t, fixture))
		fixture.WriteAndFlush(writeCount)
		require.Empty(t, listAfterRemoval(t, fixture))
	}
}

func TestEachDiscardedStorageStaysUntilItsEntriesAreFlushed(t *testing.T) {
	fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	for _, writeCount := range []int{300, 500, 1} {
		fixture.WriteAndFlush(writeCount)
		discardStorage(t, fixture)
	}
	fixture.Write(499)
	require.Len(t, listAfterRemoval(t, fixture), 3)
	fixture.WriteAndFlush(499)
	require.Equal(t, []string{"discarded-2"}, listAfterRemoval(t, fixture))
	fixture.WriteAndFlush(500)
	require.Empty(t, listAfterRemoval(t, fixture))
}

func TestReplacedStorageWithOtherEntriesIsKeptAndCanBeCloned(t *testing.T) {
	fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	fixture.Write(100)
	fixture.Storage.Private.Append([]byte("only on this node"))
	fixture.WriteAndFlush(102)
	discardStorage(t, fixture)
	fixture.WriteAndFlush(500)
	require.Equal(t, []string{"diverged-1"}, listAfterRemoval(t, fixture))

	paths, err := storage.ListDiverged(fixture.FS, storagetest.Directory)
	require.NoError(t, err)
	require.NoError(t, storage.Clone(t.Context(), fixture.FS, paths[0], "clone", fixture.Options))
	clone, err := storage.Open(fixture.FS, "clone", fixture.Options)
	require.NoError(t, err)
	entry, err := clone.Private.Get(t.Context(), 100)
	require.NoError(t, err)
	require.Equal(t, "only on this node", string(entry))
	require.NoError(t, clone.Close())
}
