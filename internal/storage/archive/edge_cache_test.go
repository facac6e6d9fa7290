package archive

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
)

func listCachedNames(t *testing.T, cache *EdgeCache) []string {
	names, err := cache.fs.List(cache.directory)
	require.NoError(t, err)
	slices.Sort(names)
	return names
}

func TestEdgeCacheEvictsTheLeastRecentlyUsedFiles(t *testing.T) {
	edges := objectEdges{head: make([]byte, 1000)}
	fileBytes := int64(len(edges.encode()))
	cache := NewEdgeCache(vfs.NewMem(), "edges", 3*fileBytes)
	for number := range 6 {
		for range 2 {
			cache.storeEdges(fmt.Sprint("chain/", number), edges, 0)
		}
		_, err := cache.loadEdges("chain/0")
		require.NoError(t, err)
	}
	require.Equal(t, []string{"0", "4", "5"}, listCachedNames(t, cache))

	// After a restart with a lower limit, the newest segments stay.
	cache = NewEdgeCache(cache.fs, "edges", 2*fileBytes)
	require.False(t, cache.hasRoom())
	require.Equal(t, []string{"4", "5"}, listCachedNames(t, cache))
	cache.removeEdges("chain/4")
	require.Equal(t, []string{"5"}, listCachedNames(t, cache))
}

func TestNewNodeFetchesOnlyTheEdgesThatItsCacheHolds(t *testing.T) {
	const cacheBytes = 32 << 10
	var requestCounts []int64
	for _, writeCount := range []int{3000, 6000} {
		store := &faultyStore{Store: newDirectoryStore(t)}
		fixture, archiver := newNode(t, store)
		fixture.WriteAndFlush(writeCount)
		require.NoError(t, archiver.MoveSegments(t.Context()))
		for _, id := range storage.ChainIDs {
			archiver.Archives[id].Cache = NewEdgeCache(vfs.NewMem(), "edges", cacheBytes)
		}
		store.readCount.Store(0)
		for archiver.FetchRecent(t.Context()) {
		}
		requestCounts = append(requestCounts, store.readCount.Load())
		require.NotEmpty(t, listCachedNames(t, archiver.Archives[storage.SharedChain].Cache))
		fixture.RequireWrites(writeCount)
	}
	require.InDelta(t, requestCounts[0], requestCounts[1], 6)
}
