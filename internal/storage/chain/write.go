package chain

import (
	"cmp"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

func (h *segmentHandle) getWritableFile() vfs.File { return h.file.(localFile).File }

// createSegment starts a segment at the end of tree.
func (c *Chain) createSegment(number uint64, tree *frontier) (segmentView, error) {
	file, err := durable.CreateFile(c.fs, getSegmentPath(c.fs, c.directory, number))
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
	// Mark may be stored once Commit has succeeded.
	Mark *Mark

	chain       *Chain
	handles     []*segmentHandle
	hasNewFiles bool
}

// BeginFlush writes the queued blocks, without a sync, and captures the chain's
// current end. Every flush must be committed, in the order begun.
func (c *Chain) BeginFlush() *Flush {
	c.writeQueue()
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateTreeLocked()
	flush := &Flush{chain: c, handles: c.unsynced, hasNewFiles: c.hasNewFiles, Mark: &Mark{
		blockBytes:      c.options.BlockBytes,
		segmentBytes:    c.options.SegmentBytes,
		saltFingerprint: computeSaltFingerprint(c.options.Salt),
		sealedCount:     c.active.number,
		activeStart:     c.active.getStart(),
		activeBytes:     c.active.getLast().offset,
		activeWeight:    c.activeWeight,
		tree:            c.tree,
		tail:            c.tail,
		gaps:            c.listGaps(),
		plans:           *c.plans.Load(),
	}}
	if c.active.handle != nil && (c.hasNewFiles || c.tail.start != c.flushedSize) {
		flush.handles = append(flush.handles, c.active.handle.retain())
	}
	c.isTailShared, c.unsynced, c.hasNewFiles, c.flushedSize = true, nil, false, c.tail.start
	return flush
}

// Commit syncs the files up to the mark. It may run concurrently with Append.
// A failure is permanent, because a retried sync proves nothing.
func (f *Flush) Commit() error {
	c := f.chain
	for _, handle := range f.handles {
		c.recordError(handle.getWritableFile().SyncData())
		handle.release()
	}
	f.handles = nil
	if f.hasNewFiles {
		_ = c.syncCatalog() // Err returns its error.
		c.recordError(durable.SyncDirectory(c.fs, c.directory))
	}
	return c.Err()
}

// Confirm tells the chain that the mark has been stored. From then on no
// restart reopens the segments sealed before it, so they may be archived.
func (f *Flush) Confirm() {
	f.chain.mutex.Lock()
	f.chain.durableCount, f.chain.durableSize = f.Mark.sealedCount, f.Mark.GetSize()
	f.chain.durablePlans = f.Mark.plans
	f.chain.mutex.Unlock()
	if end := f.chain.truncatedEnd; end != 0 && end <= f.Mark.GetSize() {
		f.chain.removeTruncatedBlocks()
	}
}

// syncCatalog stops the chain if it fails. Linux reports a lost write to only one sync, whichever caller wrote it.
func (c *Chain) syncCatalog() error {
	c.catalogSyncMutex.Lock()
	defer c.catalogSyncMutex.Unlock()
	err := c.useCatalog(vfs.File.SyncData)
	c.recordError(err)
	return err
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
