package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// unmountingFS calls unmount after the first Stat of path.
type unmountingFS struct {
	vfs.FS
	path    string
	unmount func()
}

func (f unmountingFS) Stat(path string) (vfs.FileInfo, error) {
	if path == f.path {
		defer f.unmount()
	}
	return f.FS.Stat(path)
}

func TestUploadDuringAnUnmountCreatesNothingInTheMountPoint(t *testing.T) {
	for _, hasMarker := range []bool{true, false} {
		root := filepath.Join(t.TempDir(), "archive")
		require.NoError(t, os.MkdirAll(filepath.Join(root, "consortium"), 0o700))
		if hasMarker {
			require.NoError(t, os.WriteFile(filepath.Join(root, MarkerFileName), nil, 0o600))
		}
		putObject := func(fs vfs.FS, key string) error {
			return DirectoryStore{FS: fs, Root: root}.Put(t.Context(), key, bytes.NewReader([]byte{1}), 1, ReplaceExisting)
		}
		require.NoError(t, putObject(vfs.Default, "consortium/company/private/first"))
		require.Error(t, putObject(unmountingFS{vfs.Default, filepath.Join(root, "consortium"), sync.OnceFunc(func() {
			require.NoError(t, os.Rename(root, root+"-volume"))
			require.NoError(t, os.Mkdir(root, 0o700))
		})}, "consortium/company/private/second"))
		names, err := os.ReadDir(root)
		require.NoError(t, err)
		require.Empty(t, names)
	}
}
