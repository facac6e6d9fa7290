package snapshot

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// getReadTime returns when a joining company last read the snapshot at size, or zero.
func (f *Files) getReadTime(size uint64) time.Time {
	stored, _ := f.readTimes.Load(size)
	readTime, _ := stored.(time.Time)
	return readTime
}

// evictSnapshots makes room for the snapshot at newSize, which replaces one of that size and will supersede the earlier
// ones. It removes the least recently read of those, or the oldest, but not the certified one. It needs writeMutex.
func (f *Files) evictSnapshots(newSize uint64) error {
	namesBySize, err := f.listNames()
	if names, found := namesBySize[newSize]; found {
		err = errors.Join(err, f.removeSnapshot(newSize, names))
		delete(namesBySize, newSize)
	}
	var candidates []uint64
	for size := range namesBySize {
		if size < newSize && size != f.certifiedSize.Load() {
			candidates = append(candidates, size)
		}
	}
	slices.SortFunc(candidates, func(a, b uint64) int {
		return cmp.Or(f.getReadTime(a).Compare(f.getReadTime(b)), cmp.Compare(a, b))
	})
	for _, size := range candidates[:min(len(candidates), max(0, len(namesBySize)+1-maxSnapshotCount))] {
		err = errors.Join(err, f.removeSnapshot(size, namesBySize[size]))
	}
	return err
}

// SetCertifiedSize exempts the snapshot at size from eviction.
func (f *Files) SetCertifiedSize(size uint64) { f.certifiedSize.Store(size) }
