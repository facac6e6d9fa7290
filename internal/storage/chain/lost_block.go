package chain

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// FindDamageEnd returns the end of the block with the unreadable entry at index, or that of its segment if the file or
// its index is lost. For a skipped entry, it returns the end of the gap.
func (c *Chain) FindDamageEnd(ctx context.Context, index uint64) (uint64, error) {
	if skipped := c.listGaps().findGap(index); skipped != nil {
		return skipped.end.size, nil
	}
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

// RepairPartly follows a RepairSegment that has found no copy of some block of a sealed segment. It replaces the local
// file if that makes more blocks readable, and reports whether it has.
func (c *Chain) RepairPartly(ctx context.Context, number uint64, otherCopies ...OpenCopyFunc) (bool, error) {
	c.repairMutex.Lock()
	defer c.repairMutex.Unlock()
	segment, err := c.GetSegment(number)
	if err != nil {
		return false, err
	}
	copies := slices.Concat([]OpenCopyFunc{GetLocalCopy(c.fs, c.directory, number)}, otherCopies)
	if c.options.Archive != nil {
		copies = append(copies, GetArchivedCopy(ctx, c.options.Archive, segment))
	}
	merged := &Copy{fs: vfs.NewMem(), directory: "/"}
	if _, err := merged.WriteLeastDamagedSegment(ctx, segment, nil, copies); err != nil {
		return false, err
	}
	// The merged file must keep each block, although the merge may have failed to read the local file.
	own := findReadableBlocks(ctx, c.fs, c.directory, segment)
	best := findReadableBlocks(ctx, merged.fs, merged.directory, segment)
	if len(best) <= len(own) || ctx.Err() != nil {
		return false, ctx.Err()
	}
	for start := range own {
		if !best[start] {
			return false, nil
		}
	}
	defer c.cache.invalidateSegment(number)
	local := &Copy{fs: c.fs, directory: c.directory}
	return true, local.writeUnverifiedFile(segment, GetLocalCopy(merged.fs, merged.directory, number))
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
	salvager := f.newActiveSalvager(mark)
	_, hasHeader := salvager.findHeader()
	var intactCount uint64
	for frame := salvager.peekFrame(); frame != nil; frame = salvager.peekFrame() {
		decoded, _ := decodeBlockHeader(frame) // The salvager has checked it.
		intactCount, salvager.start = intactCount+uint64(decoded.entryCount), decoded.start+uint64(decoded.entryCount)
	}
	err := closeUnlessMissing(salvager)
	switch storedCount := mark.tail.start - mark.activeStart; {
	case intactCount == storedCount && (hasHeader || mark.activeStart == 0 || mark.activeStart == mark.GetSize()):
		return ActiveIntact, err
	case intactCount == 0 && storedCount > 0:
		return ActiveLost, err
	}
	return ActivePartlyLost, err
}

func (f Files) newActiveSalvager(mark *Mark) *blockSalvager {
	open := GetLocalCopy(f.FS, f.Directory, mark.sealedCount)
	return &blockSalvager{open: open, start: mark.activeStart, end: mark.tail.start}
}

func closeUnlessMissing(salvager *blockSalvager) error {
	if err := salvager.close(); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// SealActiveSegment seals the damaged active segment of a closed chain at mark, with zeros for each lost range. Only
// its index lets the later blocks be read and copied. It is for a restore, which has no other node.
// It returns the new segment and mark, but leaves the catalog unchanged.
func (f Files) SealActiveSegment(mark *Mark) (Segment, *Mark, error) {
	segment := Segment{Number: mark.sealedCount, Start: mark.activeStart, End: mark.GetSize(), Root: mark.GetRoot()}
	err := durable.WriteFile(f.FS, getSegmentPath(f.FS, f.Directory, segment.Number), func(output io.Writer) error {
		stored, header := f.newActiveSalvager(mark), make([]byte, getSegmentHeaderBytes(segment.Start))
		if tree, hasHeader := stored.findHeader(); hasHeader {
			header = encodeSegmentHeader(&tree)
		}
		tail := &blockSalvager{end: segment.End, open: func() (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(new(blockEncoder).appendBlock(nil, &mark.tail, storedSource{}, codecNone))), nil
		}}
		err := writeIntactBlocks(output, header, segment, []*blockSalvager{stored, tail})
		return errors.Join(err, closeUnlessMissing(stored))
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
