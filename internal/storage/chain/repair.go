package chain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// RepairSegment atomically replaces the local file of a sealed or the active segment, while appends go on. It takes
// each block from the local file, one of otherCopies or the archive, and verifies the result against the chain's
// root and the last committed revision. After an error the file is unchanged.
func (c *Chain) RepairSegment(ctx context.Context, number uint64, otherCopies ...OpenCopyFunc) error {
	err := c.repairSegment(ctx, number, nil, func(segmentEncoding) []OpenCopyFunc { return otherCopies })
	if errors.Is(err, errMissingHeader) && c.getFiles().GetFileBytes(number) > 0 {
		err = c.repairSegment(ctx, number, nil, func(encoding segmentEncoding) []OpenCopyFunc {
			return append([]OpenCopyFunc{c.deriveHeader(ctx, encoding.segment.Start)}, otherCopies...)
		})
	}
	return err
}

// deriveHeader returns a copy that has only the header of the segment at start, which follows from the earlier blocks.
func (c *Chain) deriveHeader(ctx context.Context, start uint64) OpenCopyFunc {
	hashes, err := c.readHashes(ctx, splitRange(0, start))
	return func() (io.ReadCloser, error) {
		if err != nil {
			return nil, err
		}
		return io.NopCloser(bytes.NewReader(encodeSegmentHeader(new(newFrontier(start, hashes))))), nil
	}
}

// lockRepairs returns the function that unlocks. Unlike a mutex, it lets ctx end the wait for a paced rewrite.
func (c *Chain) lockRepairs(ctx context.Context) (unlock func(), _ error) {
	select {
	case c.repairSlot <- struct{}{}:
		return func() { <-c.repairSlot }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// repairSegment passes the description of the required file to listOtherCopies. meter is segmentBuilder.meter.
func (c *Chain) repairSegment(
	ctx context.Context, number uint64, meter io.Writer, listOtherCopies func(segmentEncoding) []OpenCopyFunc,
) error {
	unlock, err := c.lockRepairs(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	listCopies := func(segment Segment, blocksEnd uint64, endTree *frontier) []OpenCopyFunc {
		encoding := segmentEncoding{segment, endTree, blocksEnd, c.options.BlockBytes, c.options.Salt}
		return slices.Concat([]OpenCopyFunc{GetLocalCopy(c.fs, c.directory, number)}, listOtherCopies(encoding))
	}
	if builder, endTree := c.planActiveRepair(number); builder != nil {
		active := Segment{Number: number, Start: builder.start, End: endTree.size, Root: builder.root}
		file, err := builder.buildFile(listCopies(active, builder.end, endTree))
		if err != nil {
			return err
		}
		return c.replaceActiveFile(number, builder, file)
	}
	segment, err := c.GetSegment(number)
	if err != nil {
		return err
	}
	copies := listCopies(segment, segment.End, nil)
	if c.options.Archive != nil {
		copies = append(copies, GetArchivedCopy(ctx, c.options.Archive, segment))
	}
	defer c.cache.invalidateSegment(number)
	segment = c.getFiles().raiseToLocalRevision(ctx, segment)
	builder := newSealedBuilder(c.fs, c.directory, segment, *c.plans.Load(), c.options.Salt)
	builder.meter = meter
	return builder.replaceFile(copies)
}

// GetArchivedCopy returns the copy of a segment that archive has.
func GetArchivedCopy(ctx context.Context, archive Archive, segment Segment) OpenCopyFunc {
	return func() (io.ReadCloser, error) { return archive.OpenCopy(ctx, segment) }
}

// planActiveRepair returns the builder of the blocks that are written so far and the chain's frontier, or nil if the
// segment is sealed.
func (c *Chain) planActiveRepair(number uint64) (*segmentBuilder, *frontier) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.active.number != number {
		return nil, nil
	}
	c.updateTreeLocked()
	builder := &segmentBuilder{
		fs: c.fs, path: getSegmentPath(c.fs, c.directory, number), salt: c.options.Salt,
		start: c.active.getStart(), end: c.active.getLast().index, root: c.tree.computeRoot(),
	}
	for _, queued := range c.queue {
		builder.laterBlocks = append(builder.laterBlocks, queued.clone())
	}
	builder.laterBlocks = append(builder.laterBlocks, c.tail.clone())
	return builder, new(c.tree)
}

// replaceActiveFile adds the blocks that were written during the repair to file, and continues the chain in it.
func (c *Chain) replaceActiveFile(number uint64, builder *segmentBuilder, file *durable.PendingFile) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	old := c.active
	if old.number != number || old.handle == nil {
		return errors.Join(fmt.Errorf("segment %d was sealed or closed during its repair", number), file.Abort())
	}
	added := old.boundaries[old.findBlock(builder.end):]
	oldFile := damage.SalvagingReader{File: old.handle.getWritableFile()}
	_, err := io.Copy(file, io.NewSectionReader(oldFile, added[0].offset, old.getLast().offset-added[0].offset))
	if err != nil {
		return errors.Join(err, file.Abort())
	}
	// Another node's blocks can have other lengths.
	repaired := segmentView{number: number, boundaries: builder.boundaries}
	shiftBytes := repaired.getLast().offset - added[0].offset
	for _, next := range added[1:] {
		repaired.boundaries = append(repaired.boundaries, boundary{index: next.index, offset: next.offset + shiftBytes})
	}
	var handle vfs.File
	if err = builder.commitFile(file); err == nil {
		handle, err = c.fs.OpenReadWrite(builder.path, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		c.recordError(err) // The old handle may no longer be the segment's file.
		return err
	}
	repaired.handle = newSegmentHandle(localFile{File: handle})
	c.writeBehind = durable.NewWriteBehind(handle, repaired.getLast().offset)
	c.mutex.Lock()
	c.active = repaired
	c.mutex.Unlock()
	old.handle.release()
	return nil
}

// RepairCatalog replaces the damaged catalog record of a sealed segment with another node's. It refuses one that
// does not fit between the readable records beside it.
func (c *Chain) RepairCatalog(segment Segment) error {
	previous, previousErr := c.GetSegment(segment.Number - 1)
	next, nextErr := c.GetSegment(segment.Number + 1)
	if previousErr == nil && previous.End != segment.Start || nextErr == nil && next.Start != segment.End {
		return fmt.Errorf("the entries [%d, %d) cannot be segment %d", segment.Start, segment.End, segment.Number)
	}
	return c.replaceCatalogRecord(segment)
}
