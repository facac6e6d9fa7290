package snapshot

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"
)

// parseSnapshotSize returns the size in the name of a snapshot's file.
func parseSnapshotSize(name string) (size uint64, isValid bool) {
	digits, _, _ := strings.Cut(name, ".")
	size, err := strconv.ParseUint(digits, 10, 64)
	return size, err == nil
}

// getReadTime returns when a joining company last read the snapshot at size, or zero.
func (f *Files) getReadTime(size uint64) time.Time {
	stored, _ := f.readTimes.Load(size)
	readTime, _ := stored.(time.Time)
	return readTime
}

// evictSnapshots makes room for the snapshot at newSize, which will supersede the earlier ones and is never written
// again. It removes the least recently read of those, or the oldest, but not the certified one. It needs writeMutex.
func (f *Files) evictSnapshots(newSize uint64) error {
	names, err := f.FS.List(f.Directory)
	namesBySize := map[uint64][]string{}
	var candidates []uint64
	for _, name := range names {
		if size, isValid := parseSnapshotSize(name); isValid {
			if namesBySize[size] == nil && size < newSize && size != f.certifiedSize.Load() {
				candidates = append(candidates, size)
			}
			namesBySize[size] = append(namesBySize[size], name)
		}
	}
	slices.SortFunc(candidates, func(a, b uint64) int {
		return cmp.Or(f.getReadTime(a).Compare(f.getReadTime(b)), cmp.Compare(a, b))
	})
	for _, size := range candidates[:min(len(candidates), max(0, len(namesBySize)+1-maxSnapshotCount))] {
		for _, name := range namesBySize[size] {
			err = errors.Join(err, f.FS.Remove(f.FS.PathJoin(f.Directory, name)))
		}
		f.readTimes.Delete(size)
	}
	return err
}

// SetCertifiedSize exempts the snapshot at size from eviction.
func (f *Files) SetCertifiedSize(size uint64) { f.certifiedSize.Store(size) }
