package chain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// GetSegment describes the sealed segment with the given number.
func (c *Chain) GetSegment(number uint64) (segment Segment, err error) {
	c.mutex.Lock()
	sealedCount := c.active.number
	c.mutex.Unlock()
	if number >= sealedCount {
		return segment, fmt.Errorf("%w: segment %d of %d sealed", ErrOutOfRange, number, sealedCount)
	}
	segment, err = c.lookUpSegment(func(catalog vfs.File) (Segment, error) { return readCatalogRecord(catalog, number) })
	if err != nil {
		return segment, c.reportDamage(number, err)
	}
	return segment, nil
}

// GetDurableSegmentCount returns the number of sealed segments that a stored
// mark covers.
func (c *Chain) GetDurableSegmentCount() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.durableCount
}

// GetDurableSize returns the number of entries that a stored mark covers.
func (c *Chain) GetDurableSize() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.durableSize
}

// OpenSegment opens a sealed segment on the local disk, or else in the archive.
func (c *Chain) OpenSegment(ctx context.Context, segment Segment) (SegmentFile, error) {
	file, err := c.OpenLocalSegment(segment.Number)
	if errors.Is(err, os.ErrNotExist) && c.options.Archive != nil {
		file, err = c.options.Archive.OpenSegment(ctx, segment)
	}
	if err != nil {
		return nil, c.reportDamage(segment.Number, err)
	}
	return file, nil
}

// OpenLocalSegment opens the file of a sealed or active segment.
func (c *Chain) OpenLocalSegment(number uint64) (SegmentFile, error) {
	return OpenFile(c.fs, getSegmentPath(c.fs, c.directory, number))
}

// VerifySegment is the function VerifySegment with the chain's salt.
func (c *Chain) VerifySegment(source io.Reader, segment Segment) error {
	return VerifySegment(source, segment, c.options.Salt)
}

// RemoveLocalSegment deletes the local file of a segment that the caller has
// verified in the archive.
func (c *Chain) RemoveLocalSegment(number uint64) error {
	if c.options.Archive == nil {
		return fmt.Errorf("remove segment %d: no archive is configured", number)
	}
	if err := c.checkDurable(number); err != nil {
		return err
	}
	err := c.fs.Remove(getSegmentPath(c.fs, c.directory, number))
	c.cache.invalidateSegment(number)
	if err == nil && c.IsRequestedCopy(number) {
		err = c.fs.Remove(getCopyMarkerPath(c.fs, c.directory, number))
	}
	return err
}

func (c *Chain) checkDurable(number uint64) error {
	if count := c.GetDurableSegmentCount(); number >= count {
		return fmt.Errorf("%w: segment %d, but only %d are sealed and flushed", ErrOutOfRange, number, count)
	}
	return nil
}

// ListLocalSegments returns the length in bytes of each sealed, flushed segment
// on the local disk, by number.
func (c *Chain) ListLocalSegments() (map[uint64]int64, error) {
	durableCount := c.GetDurableSegmentCount()
	names, err := c.fs.List(c.directory)
	if err != nil {
		return nil, err
	}
	sizes := map[uint64]int64{}
	for _, name := range names {
		number, isSegment := parseSegmentName(name)
		if !isSegment || number >= durableCount {
			continue
		}
		if info, err := c.fs.Stat(c.fs.PathJoin(c.directory, name)); err == nil {
			sizes[number] = info.Size()
		} else if !errors.Is(err, os.ErrNotExist) { // It may just have been archived.
			return nil, err
		}
	}
	return sizes, nil
}
