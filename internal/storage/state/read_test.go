package state

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// putAndEvict stores a row, and then writes others until it has left the cache.
func putAndEvict(t *testing.T, store *Store, key []byte, value string) {
	t.Helper()
	store.Put(key, []byte(value))
	for round, isCached := 0, true; isCached; round++ {
		require.NoError(t, store.BeginFlush(nil).Commit())
		for index := range 2000 {
			store.Put(fmt.Append(nil, "other", value, round, index), make([]byte, 100))
		}
		entry, _ := store.cache.findEntry(key)
		isCached = entry.slot != nil
	}
}

func TestKeyThatWasAbsentWhenPreparedIsFoundAfterItsEviction(t *testing.T) {
	store, key := openStore(t, vfs.NewMem(), testDirectory, smallCache), []byte("key")
	store.InstallRows(store.PrepareRows([][]byte{key}, new(sync.Mutex)))
	require.True(t, store.isKnownAbsent(key))
	putAndEvict(t, store, key, "created")
	value, _ := store.Get(key)
	require.Equal(t, "created", string(value))
}

func TestQueriedRowIsCachedUnlessItMayBeOutdated(t *testing.T) {
	store, key := openStore(t, vfs.NewMem(), testDirectory, smallCache), []byte("key")
	putAndEvict(t, store, key, "old")
	_, _, err := store.ReadStored(key)
	require.NoError(t, err)
	putAndEvict(t, store, key, "new")
	store.InstallRows(LoadedRows{})
	_, _, isKnown := store.GetCached(key)
	require.False(t, isKnown)

	_, _, err = store.ReadStored(key)
	require.NoError(t, err)
	store.InstallRows(LoadedRows{})
	value, _, _ := store.GetCached(key)
	require.Equal(t, "new", string(value))
}
