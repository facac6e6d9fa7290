package blob

import (
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// Directory holds blobs, and may hold other files.
type Directory struct {
	FS   vfs.FS
	Path string
}

// GetPath returns the path of a blob's file.
func (d Directory) GetPath(descriptor Descriptor) string {
	return d.FS.PathJoin(d.Path, descriptor.GetName())
}

// GetTemporaryPath returns the path of the partial blob with the given number.
func (d Directory) GetTemporaryPath(number uint64) string {
	return d.GetPath(Descriptor{Number: number}) + durable.TemporarySuffix
}

// ListFileNames returns the set of the names of all complete and partial blobs.
func (d Directory) ListFileNames() (map[string]bool, error) {
	names, err := d.FS.List(d.Path)
	blobNames := map[string]bool{}
	for _, name := range names {
		if isFileName(name) {
			blobNames[name] = true
		}
	}
	return blobNames, err
}

// RemoveUnlistedFiles removes all complete and partial blobs but the listed ones. It syncs the directory first, so
// that the file that lists them is durable even if its writer failed after the rename.
func (d Directory) RemoveUnlistedFiles(listed []Descriptor) error {
	names, err := d.ListFileNames()
	for _, descriptor := range listed {
		delete(names, descriptor.GetName())
	}
	if err != nil {
		return err
	}
	if err := durable.SyncDirectory(d.FS, d.Path); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		err = errors.Join(err, d.FS.Remove(d.FS.PathJoin(d.Path, name)))
	}
	return err
}
