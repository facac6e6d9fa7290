package chain

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsLocal reports whether the entry at index can be read without the archive.
func (c *Chain) IsLocal(index uint64) (bool, error) {
	_, isArchived, err := c.findArchivedSegment(index)
	return !isArchived && err == nil, err
}

// RequestLocalCopy passes cause to OnDamage if the entry at index is only in the archive, so that a repair copies its
// segment from another node.
func (c *Chain) RequestLocalCopy(index uint64, cause error) {
	// A read of the entry reports a damaged catalog itself.
	if number, isArchived, _ := c.findArchivedSegment(index); isArchived && c.options.OnDamage != nil {
		c.options.OnDamage(number, cause)
	}
}

// findArchivedSegment returns the number of the segment with the entry at index, if that has no local file.
func (c *Chain) findArchivedSegment(index uint64) (number uint64, isArchived bool, err error) {
	if unwritten, err := c.findUnwritten(index); unwritten != nil || err != nil {
		return 0, false, err
	}
	c.mutex.Lock()
	active := c.active
	c.mutex.Unlock()
	if c.options.Archive == nil || active.handle != nil && index >= active.getStart() {
		return 0, false, nil
	}
	var segment Segment
	err = c.useCatalog(func(catalog vfs.File) (err error) {
		segment, err = searchCatalog(catalog, active.number, index)
		return err
	})
	if err == nil {
		_, err = c.fs.Stat(getSegmentPath(c.fs, c.directory, segment.Number))
	}
	if errors.Is(err, os.ErrNotExist) {
		return segment.Number, true, nil
	}
	return 0, false, err
}
