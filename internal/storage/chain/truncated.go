package chain

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// truncatedFileName holds the blocks that Open has found after its mark, until a flush covers them again. If the log
// cannot replay their entries, they may be the last copy of blocks that another node has lost. The file is not synced,
// and only a copy of a segment reads it, which verifies each block.
const truncatedFileName = "truncated-blocks"

// GetTruncatedCopy returns the blocks that Open has removed from the chain in directory, as a copy of any segment.
func GetTruncatedCopy(fs vfs.FS, directory string) OpenCopyFunc {
	return getFileCopy(fs, fs.PathJoin(directory, truncatedFileName), 0)
}

// getFileCopy returns the bytes of the file at path from offset on.
func getFileCopy(fs vfs.FS, path string, offset int64) OpenCopyFunc {
	return func() (io.ReadCloser, error) {
		file, err := openLocalFile(fs, path)
		if err != nil {
			return nil, err
		}
		length := max(0, file.size-offset)
		return readCloser{io.NewSectionReader(damage.SalvagingReader{File: file.File}, offset, length), file}, nil
	}
}

// newTruncationSalvager scans a copy from index start. It limits the failed checksums, so that the work of Open is
// linear in the size of the copy even if a damaged block contains many valid headers.
func newTruncationSalvager(open OpenCopyFunc, start uint64) *blockSalvager {
	return &blockSalvager{open: open, start: start, end: MaxSize, maxRejectedBytes: 4 * maxFrameBytes}
}

// saveTruncatedBlocks adds the blocks after mark, which start at offset of the active segment, to the saved ones. It
// ignores errors, so that a full disk does not prevent the start.
func (c *Chain) saveTruncatedBlocks(mark *Mark, offset int64) {
	copies := []OpenCopyFunc{
		GetTruncatedCopy(c.fs, c.directory),
		getFileCopy(c.fs, getSegmentPath(c.fs, c.directory, mark.sealedCount), offset),
	}
	for number := mark.sealedCount + 1; ; number++ {
		if _, err := c.fs.Stat(getSegmentPath(c.fs, c.directory, number)); err != nil {
			break
		}
		copies = append(copies, GetLocalCopy(c.fs, c.directory, number))
	}
	path := c.fs.PathJoin(c.directory, truncatedFileName)
	var output vfs.File
	var err error
	end := mark.tail.start
	for _, open := range copies {
		salvager := newTruncationSalvager(open, end)
		for frame := salvager.peekFrame(); frame != nil && err == nil; frame = salvager.peekFrame() {
			end = byteOrder.Uint64(frame[8:]) + uint64(byteOrder.Uint32(frame[16:]))
			salvager.offset += len(frame)
			if output == nil {
				output, err = c.fs.Create(path+durable.TemporarySuffix, vfs.WriteCategoryUnspecified)
			}
			if err == nil {
				_, err = output.Write(frame)
			}
		}
		_ = salvager.close() // An unreadable copy has no further block.
	}
	c.truncatedEnd = max(1, end)
	if output == nil && err == nil {
		c.removeTruncatedBlocks()
	} else if output != nil &&
		(errors.Join(err, output.Close()) != nil || c.fs.Rename(path+durable.TemporarySuffix, path) != nil) {
		_ = c.fs.Remove(path + durable.TemporarySuffix)
	}
}

func (c *Chain) removeTruncatedBlocks() {
	path := c.fs.PathJoin(c.directory, truncatedFileName)
	if _, err := c.fs.Stat(path); !errors.Is(err, os.ErrNotExist) {
		_ = c.fs.Remove(path) // The next Open tries again.
	}
	c.truncatedEnd = 0
}
