package attest

import (
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// OpenDownload opens or creates the file of the snapshot of claim, and removes all others.
func (f *SnapshotFiles) OpenDownload(claim commitment.Claim) (vfs.File, error) {
	path := f.getPath(claim.Size, snapshotSuffix)
	if _, err := f.FS.Stat(path); err != nil {
		err := errors.Join(f.RemoveIdleSnapshots(0), durable.CreateDirectory(f.FS, f.Directory), f.checkSpace(claim.Count))
		if err != nil {
			return nil, err
		}
	}
	f.readTimes.Store(claim.Size, time.Now())
	return f.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
}

// FinishDownload stores the digests of a complete snapshot, and thereby offers it to readers.
func (f *SnapshotFiles) FinishDownload(size uint64, digests []byte) error {
	f.readTimes.Store(size, time.Now())
	return durable.WriteBytes(f.FS, f.getPath(size, digestsSuffix), digests)
}

// RemoveIdleSnapshots removes the snapshots that were neither downloaded nor read within idleTimeout.
func (f *SnapshotFiles) RemoveIdleSnapshots(idleTimeout time.Duration) error {
	return f.removeSnapshots(math.MaxUint64, idleTimeout)
}
