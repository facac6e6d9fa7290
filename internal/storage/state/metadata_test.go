package state

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestMetadataOfAnySizeSurvivesReopening(t *testing.T) {
	fs := vfs.NewMem()
	for index, byteCount := range []int{1<<20 + 1, 4096, 0, 5 << 20} {
		metadata := bytes.Repeat([]byte{byte(index), 1, 2}, byteCount)[:byteCount]
		store, err := Open(fs, "state", Options{})
		require.NoError(t, err)
		require.NoError(t, store.BeginFlush(metadata).Commit())
		require.NoError(t, store.Close())

		store, err = Open(fs, "state", Options{})
		require.NoError(t, err)
		require.True(t, bytes.Equal(metadata, store.GetMetadata()), "metadata of %d bytes", byteCount)
		require.NoError(t, store.Close())
	}
}
