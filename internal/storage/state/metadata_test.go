package state

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestMetadataOfAnySizeIsStoredInSmallRows(t *testing.T) {
	fs := vfs.NewMem()
	for index, byteCount := range []int{1<<20 + 1, metadataPartBytes, 0, metadataPartBytes + 1} {
		metadata := bytes.Repeat([]byte{byte(index), 1, 2}, byteCount)[:byteCount]
		store, err := Open(fs, "state", Options{})
		require.NoError(t, err)
		require.NoError(t, store.BeginFlush(metadata).Commit())
		require.NoError(t, store.Close())

		store, err = Open(fs, "state", Options{})
		require.NoError(t, err)
		require.True(t, bytes.Equal(metadata, store.GetMetadata()), "metadata of %d bytes", byteCount)
		iterator, err := store.database.NewIter(nil)
		require.NoError(t, err)
		for iterator.First(); iterator.Valid(); iterator.Next() {
			require.LessOrEqual(t, len(iterator.Value()), metadataPartBytes)
		}
		require.NoError(t, iterator.Close())
		require.NoError(t, store.Close())
	}
}
