// Package snapshottest reads the snapshots that a node serves.
package snapshottest

import (
	"crypto/sha256"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/snapshot"
)

// ListSizes returns the sizes of the shared chain at which directory has a complete snapshot.
func ListSizes(t testing.TB, directory string) (sizes []uint64) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.digests"))
	require.NoError(t, err)
	for _, path := range paths {
		size, err := strconv.ParseUint(strings.TrimSuffix(filepath.Base(path), ".digests"), 10, 64)
		require.NoError(t, err)
		sizes = append(sizes, size)
	}
	return sizes
}

// ReadSnapshot returns the concatenated chunks of the snapshot at size in directory.
func ReadSnapshot(t testing.TB, fs vfs.FS, directory string, size uint64) (content []byte) {
	files := &snapshot.Files{FS: fs, Directory: directory}
	defer files.Close()
	digests, err := files.ReadDigests(size)
	require.NoError(t, err)
	for chunkIndex := range uint32(len(digests) / sha256.Size) {
		chunk, err := files.ReadChunk(size, chunkIndex, false)
		require.NoError(t, err)
		content = append(content, chunk...)
	}
	return content
}
