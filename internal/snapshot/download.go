package snapshot

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// OpenDownload stores the digests of the snapshot at size, and opens its file, which may be incomplete. It removes the
// earlier snapshots.
func (f *Files) OpenDownload(size, byteCount uint64, digests []byte) (vfs.File, error) {
	if err := errors.Join(durable.CreateDirectory(f.FS, f.Directory), f.removeSnapshots(size, 0)); err != nil {
		return nil, err
	}
	if !f.HasSnapshot(size) {
		if err := f.checkSpace(2 * byteCount); err != nil { // The loaded state takes as much again.
			return nil, err
		}
	}
	if err := durable.WriteBytes(f.FS, f.getPath(size, digestsSuffix), digests); err != nil {
		return nil, err
	}
	return f.FS.OpenReadWrite(f.getPath(size, snapshotSuffix), vfs.WriteCategoryUnspecified)
}

// HasSnapshot reports whether the download of the snapshot at size has begun.
func (f *Files) HasSnapshot(size uint64) bool { return f.hasFile(size, snapshotSuffix) }

// RemoveIdleSnapshots removes all snapshots that no other node is reading.
func (f *Files) RemoveIdleSnapshots() error {
	return f.removeSnapshots(math.MaxUint64, downloadIdleTimeout)
}

// ReleaseTables drops the node's results, whose tables would keep a copy of each row that a snapshot overwrites.
func (c *Committer) ReleaseTables() {
	for _, kind := range kinds {
		c.updateResults(kind, 0, 0)
	}
}
