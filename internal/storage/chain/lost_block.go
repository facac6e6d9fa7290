package chain

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// FindDamageEnd returns the end of the block with the unreadable entry at index, or that of its segment if the file or
// its index is lost.
func (c *Chain) FindDamageEnd(ctx context.Context, index uint64) (uint64, error) {
	view, err := c.acquireSegment(ctx, index)
	if err == nil {
		defer view.handle.release()
		return view.boundaries[min(view.findBlock(index)+1, len(view.boundaries)-1)].index, nil
	}
	if !errors.Is(err, ErrDamaged) {
		return 0, err
	}
	c.mutex.Lock()
	sealedCount := c.active.number
	c.mutex.Unlock()
	var segment Segment
	err = c.useCatalog(func(catalog vfs.File) (err error) {
		segment, err = searchCatalog(catalog, sealedCount, index)
		return err
	})
	return segment.End, err
}

// SealSegment ends the segment with the given number early, if it is the active one and has an entry. Only a sealed
// segment can be copied with a lost block. Like Append, it must be called at the same point on every copy of the chain.
func (c *Chain) SealSegment(number uint64) {
	c.writeQueue()
	c.mutex.Lock()
	isDue := c.active.number == number && c.active.getStart() < c.tail.getEnd()
	if isDue {
		if c.cursor = (sourceCursor{}); len(c.tail.ends) > 0 {
			c.queueTailLocked(storedSource{})
		}
		c.activeWeight = 0
	}
	tree := c.tree
	c.mutex.Unlock()
	c.writeQueue()
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if isDue && c.active.number == number && c.Err() == nil { // The last block may have filled it.
		c.recordError(c.sealSegment(&tree))
	}
}

// ActiveDamage says what the active segment of a closed chain has lost.
type ActiveDamage uint8

// The kinds of ActiveDamage.
const (
	ActiveIntact ActiveDamage = iota
	// ActivePartlyLost has lost its header, or some of its blocks.
	ActivePartlyLost
	// ActiveLost has lost every block.
	ActiveLost
)

// CheckActiveSegment reads the active segment up to mark.
func (f Files) CheckActiveSegment(mark *Mark) (ActiveDamage, error) {
	var intactCount uint64
	hasHeader, err := f.visitActiveFrames(mark, func([]byte) error { return nil },
		func(_ []byte, start, end uint64) error {
			intactCount += end - start
			return nil
		})
	switch storedCount := mark.tail.start - mark.activeStart; {
	case intactCount == storedCount && (hasHeader || mark.activeStart == 0 || mark.activeStart == mark.GetSize()):
		return ActiveIntact, err
	case intactCount == 0 && storedCount > 0:
		return ActiveLost, err
	}
	return ActivePartlyLost, err
}

// visitActiveFrames passes zeros to visitHeader if the header is lost, and then each intact block to visitFrame.
func (f Files) visitActiveFrames(
	mark *Mark, visitHeader func([]byte) error, visitFrame func(frame []byte, start, end uint64) error,
) (hasHeader bool, err error) {
	open := GetLocalCopy(f.FS, f.Directory, mark.sealedCount)
	salvager := &blockSalvager{open: open, start: mark.activeStart, end: mark.tail.start}
	tree, hasHeader := salvager.findHeader()
	header := make([]byte, getSegmentHeaderBytes(mark.activeStart))
	if hasHeader {
		header = encodeSegmentHeader(&tree)
	}
	err = visitHeader(header)
	for frame := salvager.peekFrame(); frame != nil && err == nil; frame = salvager.peekFrame() {
		decoded, _ := decodeBlockHeader(frame) // The salvager has checked it.
		salvager.offset, salvager.start = salvager.offset+len(frame), decoded.start+uint64(decoded.entryCount)
		err = visitFrame(frame, decoded.start, salvager.start)
	}
	if closeErr := salvager.close(); !errors.Is(closeErr, os.ErrNotExist) {
		err = errors.Join(err, closeErr)
	}
	return hasHeader, err
}

// SealActiveSegment seals the damaged active segment of a closed chain at mark, with zeros for each lost range. Only
// its index lets the later blocks be read and copied. It is for a restore, which has no other node.
// It returns the new segment and mark, but leaves the catalog unchanged.
func (f Files) SealActiveSegment(mark *Mark) (Segment, *Mark, error) {
	segment := Segment{Number: mark.sealedCount, Start: mark.activeStart, End: mark.GetSize(), Root: mark.GetRoot()}
	err := durable.WriteFile(f.FS, getSegmentPath(f.FS, f.Directory, segment.Number), func(output io.Writer) error {
		var boundaries []boundary
		var last boundary
		writeUpTo := func(data []byte, end uint64) error {
			last = boundary{index: end, offset: last.offset + int64(len(data))}
			boundaries = append(boundaries, last)
			_, err := output.Write(data)
			return err
		}
		writeFrame := func(frame []byte, start, end uint64) (err error) {
			if last.index < start {
				err = writeUpTo(make([]byte, blockHeaderBytes), start)
			}
			if err != nil || start == end {
				return err
			}
			return writeUpTo(frame, end)
		}
		_, err := f.visitActiveFrames(mark, func(header []byte) error { return writeUpTo(header, segment.Start) }, writeFrame)
		if err == nil {
			tail := new(blockEncoder).appendBlock(nil, &mark.tail, storedSource{}, codecNone)
			err = writeFrame(tail, mark.tail.start, segment.End)
		}
		if err == nil {
			_, err = output.Write(encodeFooter(boundaries, segment.Root))
		}
		return err
	})
	header := encodeSegmentHeader(&mark.tree)
	if err == nil {
		err = durable.WriteBytes(f.FS, getSegmentPath(f.FS, f.Directory, segment.Number+1), header)
	}
	sealed := *mark
	sealed.sealedCount, sealed.activeStart, sealed.tail = segment.Number+1, segment.End, block{start: segment.End}
	sealed.activeBytes, sealed.activeWeight = int64(len(header)), 0
	return segment, &sealed, err
}
