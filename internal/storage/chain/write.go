package chain

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

func (h *segmentHandle) getWritableFile() vfs.File { return h.file.(localFile).File }

// createSegment starts a segment at the end of tree.
func (c *Chain) createSegment(number uint64, tree *frontier) (segmentView, error) {
	file, err := c.fs.Create(getSegmentPath(c.fs, c.directory, number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return segmentView{}, err
	}
	header := encodeSegmentHeader(tree)
	if _, err := file.WriteAt(header, 0); err != nil {
		return segmentView{}, errors.Join(err, file.Close())
	}
	c.writeBehind = durable.NewWriteBehind(file, 0)
	return segmentView{
		number:     number,
		handle:     newSegmentHandle(localFile{File: file}),
		boundaries: []boundary{{index: tree.size, offset: int64(len(header))}},
	}, nil
}

// writeBlocks writes the first blocks of the queue, and seals the segment if the
// last of them ends it.
func (c *Chain) writeBlocks(blocks []*queuedBlock) error {
	// Readers see only the boundaries up to the length that they copied.
	boundaries, next := c.active.boundaries, c.active.getLast()
	file, offset := c.active.handle.getWritableFile(), next.offset
	c.frames = c.frames[:0]
	for _, queued := range blocks {
		c.frames = c.encoder.appendBlock(c.frames, &queued.block, queued.source, cmp.Or(c.options.Codec, CodecZstd))
		next = boundary{index: queued.getEnd(), offset: offset + int64(len(c.frames))}
		boundaries = append(boundaries, next)
	}
	if _, err := file.WriteAt(c.frames, offset); err != nil {
		return err
	}

	c.mutex.Lock()
	c.active.boundaries = boundaries
	c.dequeueLocked(len(blocks))
	c.mutex.Unlock()

	if tree := blocks[len(blocks)-1].sealingTree; tree != nil {
		return c.sealSegment(tree)
	}
	c.writeBehind.HandleWrite(next.offset, time.Now())
	return nil
}

func (c *Chain) sealSegment(tree *frontier) error {
	sealed := c.active
	segment := Segment{Number: sealed.number, Start: sealed.getStart(), End: tree.size, Root: tree.computeRoot()}
	if _, err := sealed.handle.getWritableFile().WriteAt(encodeFooter(sealed.boundaries, segment.Root),
		sealed.getLast().offset); err != nil {
		return err
	}
	if err := writeCatalogRecord(c.catalog, segment); err != nil {
		return err
	}
	active, err := c.createSegment(segment.Number+1, tree)
	if err != nil {
		return err
	}
	c.unsynced, c.hasNewFiles = append(c.unsynced, sealed.handle), true
	c.mutex.Lock()
	c.active = active
	c.mutex.Unlock()
	return nil
}

// Flush makes a chain durable up to a mark.
type Flush struct {
	// Mark is complete, and may be stored, once Commit has succeeded.
	Mark *Mark

	chain       *Chain
	handles     []*segmentHandle
	hasNewFiles bool
}

// BeginFlush captures the chain's current end, without I/O. Every flush must be committed, in the order begun.
func (c *Chain) BeginFlush() *Flush {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateTreeLocked()
	flush := &Flush{chain: c, Mark: &Mark{
		blockBytes:      c.options.BlockBytes,
		segmentBytes:    c.options.SegmentBytes,
		saltFingerprint: computeSaltFingerprint(c.options.Salt),
		activeWeight:    c.activeWeight,
		tree:            c.tree,
		tail:            c.tail,
		gaps:            c.ListGaps(),
	}}
	c.isTailShared = true
	c.unwrittenFlushes = append(c.unwrittenFlushes, flush)
	return flush
}

// captureFilesLocked completes the flushes whose blocks are exactly the written ones. It also needs writeMutex.
func (c *Chain) captureFilesLocked() {
	for len(c.unwrittenFlushes) > 0 && c.unwrittenFlushes[0].Mark.tail.start == c.active.getLast().index {
		flush := c.unwrittenFlushes[0]
		c.unwrittenFlushes = slices.Delete(c.unwrittenFlushes, 0, 1)
		mark := flush.Mark
		mark.sealedCount = c.active.number
		mark.activeStart, mark.activeBytes = c.active.getStart(), c.active.getLast().offset
		flush.handles, flush.hasNewFiles = c.unsynced, c.hasNewFiles
		if c.active.handle != nil && (c.hasNewFiles || mark.tail.start != c.flushedSize) {
			flush.handles = append(flush.handles, c.active.handle.retain())
		}
		c.unsynced, c.hasNewFiles = nil, false
		c.flushedSize = mark.tail.start
	}
}

// endsFlushLocked reports whether queued is the last block of a flush.
func (c *Chain) endsFlushLocked(queued *queuedBlock) bool {
	return len(c.unwrittenFlushes) > 0 && c.unwrittenFlushes[0].Mark.tail.start == queued.getEnd()
}

// Commit writes and syncs the files up to the mark. It may run concurrently with Append.
// A failure is permanent, because a retried sync proves nothing.
func (f *Flush) Commit() error {
	c := f.chain
	c.writeQueue()
	for _, handle := range f.handles {
		c.recordError(handle.getWritableFile().SyncData())
		handle.release()
	}
	f.handles = nil
	if f.hasNewFiles {
		c.recordError(c.useCatalog(vfs.File.SyncData))
		c.recordError(durable.SyncDirectory(c.fs, c.directory))
	}
	return c.Err()
}

// Confirm tells the chain that the mark has been stored. From then on no
// restart reopens the segments sealed before it, so they may be archived.
func (f *Flush) Confirm() {
	f.chain.mutex.Lock()
	defer f.chain.mutex.Unlock()
	f.chain.durableCount, f.chain.durableSize = f.Mark.sealedCount, f.Mark.GetSize()
}

// useCatalog calls use unless the chain is closed.
func (c *Chain) useCatalog(use func(vfs.File) error) error {
	c.catalogMutex.RLock()
	defer c.catalogMutex.RUnlock()
	if c.isCatalogClosed {
		return ErrClosed
	}
	return use(c.catalog)
}
