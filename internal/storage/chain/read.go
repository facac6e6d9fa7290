package chain

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// Limits on the bytes that one I/O of a sequential read covers. The size
// doubles from the first to the second, since many readers stop early.
const (
	initialReadAheadBytes = 32 << 10
	maxReadAheadBytes     = 2 << 20
)

// Read calls visit for each entry of [start, end) in order, and stops at the
// first error, which it returns. The entry is read-only and valid only during
// the call. At a redacted entry it stops with ErrRedacted.
func (c *Chain) Read(ctx context.Context, start, end uint64, visit func(index uint64, entry []byte) error) error {
	if end == start+1 {
		entry, err := c.Get(ctx, start)
		if err != nil {
			return err
		}
		return visit(start, entry)
	}
	return c.ReadWithRedacted(ctx, start, end, visit, func(index uint64, _ *RedactedEntry) error {
		return newRedactedError(index)
	})
}

// ReadWithRedacted is Read, but passes each redacted entry to visitRedacted.
func (c *Chain) ReadWithRedacted(
	ctx context.Context, start, end uint64, visit func(index uint64, entry []byte) error,
	visitRedacted func(index uint64, entry *RedactedEntry) error,
) error {
	return c.readBlocks(ctx, start, end, func(current *block, index uint64) (err error) {
		for stop := min(end, current.getEnd()); index < stop && err == nil; index++ {
			if current.isRedacted(index) {
				err = visitRedacted(index, current.findRedacted(index))
			} else {
				err = visit(index, current.getEntry(index))
			}
		}
		return err
	})
}

// readBlocks calls visit with each block that overlaps [start, end), and the first unvisited index in it.
func (c *Chain) readBlocks(ctx context.Context, start, end uint64, visit func(*block, uint64) error) error {
	if size := c.GetSize(); start > end || end > size {
		return fmt.Errorf("%w: entries [%d, %d) of %d", ErrOutOfRange, start, end, size)
	}
	// The first block goes through the cache, where a paging reader finds it
	// again. The others bypass it, so that a scan does not evict everything.
	var scratch block
	var frames []byte
	var boundaries []boundary
	var plans *planList // It is loaded before frames are read.
	readAheadBytes := int64(initialReadAheadBytes)
	for index := start; index < end; {
		if err := ctx.Err(); err != nil {
			return err
		}
		current, err := c.findOutsideSegments(ctx, index)
		if err == nil && current == nil && index == start {
			current, err = c.getBlock(ctx, index)
		}
		if err != nil {
			return err
		}
		if current == nil {
			for len(boundaries) > 1 && boundaries[0].index < index {
				frames, boundaries = frames[boundaries[1].offset-boundaries[0].offset:], boundaries[1:]
			}
			if len(boundaries) < 2 || boundaries[0].index != index || plans != c.plans.Load() {
				plans = c.plans.Load()
				if frames, boundaries, err = c.readFrames(ctx, nil, index, end, readAheadBytes); err != nil {
					return err
				}
				readAheadBytes = min(2*readAheadBytes, maxReadAheadBytes)
			}
			if err := scratch.decode(frames[:boundaries[1].offset-boundaries[0].offset]); err != nil {
				return err
			}
			plans.reviseBlock(&scratch, c.options.Salt)
			current = &scratch
		}
		if err := visit(current, index); err != nil {
			return err
		}
		index = current.getEnd()
	}
	return nil
}

// findOutsideSegments returns the unwritten, cached or skipped block that holds index, or nil.
func (c *Chain) findOutsideSegments(ctx context.Context, index uint64) (*block, error) {
	if tail, err := c.findUnwritten(index); tail != nil || err != nil {
		return tail, err
	}
	if cached := c.cache.findBlock(index); cached != nil || c.listGaps().findGap(index) == nil {
		return cached, nil
	}
	return c.getSkippedBlock(ctx, index)
}

func (c *Chain) findUnwritten(index uint64) (*block, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case c.active.handle == nil:
		return nil, ErrClosed
	case index >= c.tail.getEnd():
		return nil, fmt.Errorf("%w: entry %d of %d", ErrOutOfRange, index, c.tail.getEnd())
	case index >= c.tail.start:
		c.isTailShared = true
		return new(c.tail), nil
	}
	return c.findInQueueLocked(index), nil
}

// getBlock returns the immutable block that holds index.
func (c *Chain) getBlock(ctx context.Context, index uint64) (*block, error) {
	if found, err := c.findOutsideSegments(ctx, index); found != nil || err != nil {
		return found, err
	}
	plans := c.plans.Load()
	frame, _, err := c.readFrames(ctx, nil, index, index+1, 0)
	if err != nil {
		return nil, err
	}
	decoded := new(block)
	if err := decoded.decode(frame); err != nil {
		return nil, err
	}
	plans.reviseBlock(decoded, c.options.Salt)
	c.cache.addBlockIf(decoded, func() bool { return c.plans.Load() == plans })
	return decoded, nil
}

// readFrames reads and checks the written block that holds index, and the next
// ones of its segment while they start before end and fit in limitBytes. It reuses buffer.
func (c *Chain) readFrames(
	ctx context.Context, buffer []byte, index, end uint64, limitBytes int64,
) ([]byte, []boundary, error) {
	for attempt := 0; ; attempt++ {
		view, err := c.acquireSegment(ctx, index)
		if err != nil {
			return nil, nil, err
		}
		if err := meterAllocation(ctx, view.getBlockBytes(index)); err != nil {
			view.handle.release()
			return nil, nil, err
		}
		frames, boundaries, err := view.readFrames(ctx, buffer, index, end, limitBytes)
		view.handle.release()
		if err == nil {
			return frames, boundaries, nil
		}
		// The file may have been replaced since it was opened: by a repair, or
		// in the archive by another node's copy.
		c.cache.invalidateSegment(view.number)
		if attempt > 0 || ctx.Err() != nil {
			return nil, nil, c.reportDamage(view.number, err)
		}
	}
}

// readFrames returns the intact blocks before the first damaged one, and an
// error only if there are none.
func (v *segmentView) readFrames(
	ctx context.Context, buffer []byte, index, end uint64, limitBytes int64,
) ([]byte, []boundary, error) {
	if v.damagedStart <= index && index < v.damagedEnd {
		return nil, nil, damage.Errorf("the entries [%d, %d) await repair", v.damagedStart, v.damagedEnd)
	}
	boundaries := v.boundaries[v.findBlock(index):]
	base, count := boundaries[0].offset, 1
	for count+1 < len(boundaries) && boundaries[count].index < end && boundaries[count+1].offset-base <= limitBytes {
		count++
	}
	length := int(boundaries[count].offset - base)
	frames := slices.Grow(buffer[:0], length)[:length]
	if err := v.handle.file.ReadAt(ctx, frames, base); err != nil {
		return nil, nil, err
	}
	for position := range count {
		first, next := boundaries[position], boundaries[position+1]
		header, err := checkFrame(frames[first.offset-base : next.offset-base])
		if err == nil && (header.start != first.index || header.start+uint64(header.entryCount) != next.index) {
			err = fmt.Errorf("%w: block holds index %d, expected %d", ErrDamaged, header.start, first.index)
		}
		if err == nil && !header.revision.IsAtLeast(v.minRevision) {
			err = errOutdatedRevision
		}
		if err != nil && position == 0 {
			return nil, nil, fmt.Errorf("offset %d: %w", first.offset, err)
		}
		if err != nil {
			return frames, boundaries[:position+1], nil
		}
	}
	return frames, boundaries[:count+1], nil
}

// acquireSegment returns the segment that holds the written entry at index. The
// caller releases its handle.
func (c *Chain) acquireSegment(ctx context.Context, index uint64) (segmentView, error) {
	c.mutex.Lock()
	active := c.active
	if active.handle != nil && index >= active.getStart() {
		active.handle.retain()
		c.mutex.Unlock()
		return active, nil
	}
	c.mutex.Unlock()

	view, generation, found := c.cache.findSegment(index)
	if found {
		return view, nil
	}
	segment, err := c.findSegment(active.number, index)
	if err != nil {
		return view, c.reportDamage(segment.Number, err)
	}
	file, err := c.OpenSegment(ctx, segment)
	if err != nil {
		return view, err
	}
	view = segmentView{number: segment.Number, minRevision: segment.Revision, handle: newSegmentHandle(file)}
	if view.boundaries, err = readFooter(ctx, file, segment); err != nil {
		view.handle.release()
		return view, c.reportDamage(segment.Number, err)
	}
	c.cache.addSegment(view, generation)
	return view, nil
}

// reportDamage adds the location to an error of reading a segment, and calls OnDamage if it is damage.
func (c *Chain) reportDamage(number uint64, err error) error {
	err = fmt.Errorf("read chain %s: segment %d: %w", c.fs.PathBase(c.directory), number, damage.ClassifyReadError(err))
	if errors.Is(err, ErrDamaged) && c.options.OnDamage != nil {
		c.options.OnDamage(number, err)
	}
	return err
}
