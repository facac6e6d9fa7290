package chain

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsLocal reports whether the entry at index can be read without the archive.
func (c *Chain) IsLocal(index uint64) (bool, error) {
	if unwritten, err := c.findUnwritten(index); unwritten != nil || err != nil {
		return err == nil, err
	}
	c.mutex.Lock()
	active := c.active
	c.mutex.Unlock()
	if c.options.Archive == nil || active.handle != nil && index >= active.getStart() {
		return true, nil
	}
	var segment Segment
	err := c.useCatalog(func(catalog vfs.File) (err error) {
		segment, err = searchCatalog(catalog, active.number, index)
		return err
	})
	if err == nil {
		_, err = c.fs.Stat(getSegmentPath(c.fs, c.directory, segment.Number))
	}
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
