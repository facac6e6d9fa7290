package storage_test

import (
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

func TestCloneAcceptsAFirstReleaseStorageWithoutAFlush(t *testing.T) {
	memory := loadReleasedStorage(t)
	require.NoError(t, memory.RemoveAll(path.Clean(pebbleDirectory)))
	err := storage.Clone(t.Context(), memory, storagetest.Directory, "damaged", storagetest.GetOptions())
	require.ErrorIs(t, err, storage.ErrDamaged)

	unflushed, err := pebble.Open(path.Clean(pebbleDirectory), &pebble.Options{FS: memory})
	require.NoError(t, err)
	require.NoError(t, unflushed.Close())
	require.NoError(t, storage.Clone(t.Context(), memory, storagetest.Directory, "copy", storagetest.GetOptions()))
}
