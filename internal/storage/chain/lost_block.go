package chain

import (
	"context"
	"crypto/sha256"
	"errors"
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
	segment, err := c.findSegment(sealedCount, index)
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
	unlock, err := c.lockRepairs(ctx)
	if err != nil {
		return false, err
	}
	defer unlock()
	segment, err := c.GetSegment(number)
	if err != nil {
		return false, err
	}
	segment = c.getFiles().raiseToLocalRevision(ctx, segment)
	copies := slices.Concat([]OpenCopyFunc{GetLocalCopy(c.fs, c.directory, number)}, otherCopies)
	if c.options.Archive != nil {
		copies = append(copies, GetArchivedCopy(ctx, c.options.Archive, segment))
	}
	scans := (&Copy{fs: vfs.NewMem(), directory: "/", salt: c.options.Salt}).scanCopies(ctx, segment, copies)
	if err := scans[0].err; err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, errOutdatedRevision) {
		return false, err
	}
	merged, err := mergeCopies(segment, scans, c.readEndTree(ctx, segment))
	if err != nil {
		return false, err
	}
	merged.unconfirmedBlocks = scans[0].unindexed
	// The merged file must keep each block, although the scan may have met a read error in the local file.
	own, best := findReadableBlocks(ctx, c.fs, c.directory, segment), merged.listRanges()
	_, dropsEntry := findMissingEntry(own, best, segment.End)
	// With all blocks and the header, RepairSegment has failed because the entries do not match the root.
	isComplete := countEntries(best) == segment.End-segment.Start && (merged.header != nil || segment.Start == 0)
	if dropsEntry || isComplete || countEntries(best) <= countEntries(own) || ctx.Err() != nil {
		return false, ctx.Err()
	}
	defer c.cache.invalidateSegment(number)
	return true, (&Copy{fs: c.fs, directory: c.directory}).writeUnverifiedFile(segment, merged.openCopy)
}

// readEndTree returns the frontier at the end of segment from the header of the next one, or nil if that is unreadable.
func (c *Chain) readEndTree(ctx context.Context, segment Segment) *frontier {
	file, err := c.OpenCheckedFile(ctx, segment.Number+1)
	if err != nil {
		return nil
	}
	defer file.Close()
	if tree, err := readHeader(ctx, file, segment.End); err == nil && tree.computeRoot() == segment.Root {
		return &tree
	}
	return nil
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
func (f Files) CheckActiveSegment(mark *Mark, salt SaltFunc) (ActiveDamage, error) {
	stored, err := f.scanActiveSegment(mark, &blockScan{salt: salt})
	switch intactCount, storedCount := countEntries(stored.listRanges()), mark.tail.start-mark.activeStart; {
	case intactCount == storedCount &&
		(stored.header != nil || mark.activeStart == 0 || mark.activeStart == mark.GetSize()):
		return ActiveIntact, err
	case intactCount == 0 && storedCount > 0:
		return ActiveLost, err
	}
	return ActivePartlyLost, err
}

// scanActiveSegment returns the blocks that the active segment's file has before the tail of mark.
func (f Files) scanActiveSegment(mark *Mark, scan *blockScan) (*partialSegment, error) {
	stored := &partialSegment{
		segment: Segment{Number: mark.sealedCount, Start: mark.activeStart, End: mark.GetSize(), Root: mark.GetRoot()},
	}
	scan.salvager = &blockSalvager{
		open: GetLocalCopy(f.FS, f.Directory, mark.sealedCount), start: mark.activeStart, end: MaxSize,
	}
	scan.knownBoundaries = map[boundary]bool{{index: mark.tail.start, offset: mark.activeBytes}: true}
	if tree, hasHeader := scan.salvager.findHeader(); hasHeader {
		stored.header = encodeSegmentHeader(&tree)
	}
	for _, found := range scan.listBlocks() {
		switch {
		case found.end > mark.tail.start:
		case found.isGenuine:
			stored.blocks = append(stored.blocks, found)
		default:
			stored.unconfirmedBlocks = append(stored.unconfirmedBlocks, found)
		}
	}
	if err := scan.salvager.close(); !errors.Is(err, os.ErrNotExist) {
		return stored, err
	}
	return stored, nil
}

// SealActiveSegment seals the damaged active segment of a closed chain at mark, with zeros for each lost range. Only
// its index lets the later blocks be read and copied. It is for a restore, which has no other node.
// It returns the new segment and mark, but leaves the catalog unchanged.
func (f Files) SealActiveSegment(mark *Mark, salt SaltFunc) (Segment, *Mark, error) {
	stored, err := f.scanActiveSegment(mark, &blockScan{salt: salt, contents: map[[sha256.Size]byte]blockContents{}})
	segment := stored.segment
	stored.blocks = append(stored.blocks, scannedBlock{
		entryRange:    entryRange{mark.tail.start, segment.End},
		blockContents: blockContents{frame: new(blockEncoder).appendBlock(nil, &mark.tail, storedSource{}, codecNone)},
	})
	if err == nil {
		err = (&Copy{fs: f.FS, directory: f.Directory}).writeUnverifiedFile(segment, stored.openCopy)
	}
	header := encodeSegmentHeader(&mark.tree)
	if err == nil {
		err = durable.WriteBytes(f.FS, getSegmentPath(f.FS, f.Directory, segment.Number+1), header)
	}
	sealed := *mark
	sealed.sealedCount, sealed.activeStart, sealed.tail = segment.Number+1, segment.End, block{start: segment.End}
	sealed.activeBytes, sealed.activeWeight = int64(len(header)), 0
	return segment, &sealed, err
}
