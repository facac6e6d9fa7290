package clustertest

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

// RemoveStateFiles removes the files of keyspaces from a stopped node. The container table counts as keyspace 's'.
func RemoveStateFiles(t testing.TB, member *cluster.Node, keyspaces string) {
	directory := filepath.Join(member.DataDirectory, "ledger", "current", "tables")
	manifest, err := lsm.ReadManifest(vfs.Default, directory)
	require.NoError(t, err)
	for _, file := range manifest.ListFiles() {
		_, lost := manifest.RemoveFiles([]blob.Descriptor{file})
		if slices.Contains([]byte(keyspaces), append(lost.Keyspaces, 's')[0]) {
			require.NoError(t, os.Remove(filepath.Join(directory, file.GetName())))
		}
	}
}
