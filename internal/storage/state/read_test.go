package state

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// openStoredRows returns a store with an empty cache, whose disk holds rowCount rows with value.
func openStoredRows(t *testing.T, options Options, rowCount int, value []byte) (store *Store, keys [][]byte) {
	fs := vfs.NewMem()
	store = openStore(t, fs, testDirectory, options)
	for index := range rowCount {
		keys = append(keys, fmt.Appendf(nil, "key-%06d", index))
		store.Put(keys[index], value)
	}
	require.NoError(t, store.BeginFlush(nil).Commit())
	require.NoError(t, store.Close())
	return openStore(t, fs, testDirectory, options), keys
}

func TestInstallRowsNeverRestoresARowThatItEvicted(t *testing.T) {
	store, keys := openStoredRows(t, smallCache, 20_000, []byte("old"))
	overwrittenKey := keys[len(keys)-1]
	loaded := store.LoadRows(keys)
	store.Put(overwrittenKey, []byte("new"))
	require.NoError(t, store.BeginFlush(nil).Commit())
	store.InstallRows(loaded)
	value, _ := store.Get(overwrittenKey)
	require.Equal(t, "new", string(value))
}

func TestLoadRowsHoldsEachRowOnceAndStopsAtItsLimit(t *testing.T) {
	value := bytes.Repeat([]byte{1}, 16<<10)
	store, keys := openStoredRows(t, Options{}, 2*maxLoadedBytes/len(value), value)
	require.Len(t, store.LoadRows(slices.Repeat(keys[:2], 1000)).rows, 2)

	loaded := store.LoadRows(keys)
	require.InDelta(t, maxLoadedBytes/len(value), len(loaded.rows), maxLoaderCount)
	store.InstallRows(loaded)
	for _, key := range keys {
		stored, _ := store.Get(key)
		require.True(t, bytes.Equal(value, stored))
	}
}

func TestQueriedRowIsCachedUnlessItWasOverwritten(t *testing.T) {
	store, keys := openStoredRows(t, smallCache, 20_000, []byte("old"))
	queryRow := func(key []byte) {
		value, _, err := store.ReadStored(key)
		require.NoError(t, err)
		copy(value, "bad") // The caller owns value.
	}
	queryRow(keys[0])
	store.LoadExpectedRows()
	value, _, _ := store.GetCached(keys[0])
	require.Equal(t, "old", string(value))

	queryRow(keys[1])
	for group := range slices.Chunk(keys, 2000) {
		for _, key := range group {
			store.Put(key, []byte("new"))
		}
		require.NoError(t, store.BeginFlush(nil).Commit())
	}
	store.LoadExpectedRows()
	_, _, isKnown := store.GetCached(keys[1])
	require.False(t, isKnown, "the new row was evicted, and the queried one is obsolete")
}
