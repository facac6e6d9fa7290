package chain

import (
	"context"
	"fmt"
	"math/bits"
	"slices"
)

// gap is a range of entries that the chain's files lack, because its owner loaded a snapshot. It is immutable.
type gap struct{ start, end frontier }

// gapList is in ascending order, and immutable.
type gapList []*gap

func (c *Chain) listGaps() gapList {
	if gaps := c.gaps.Load(); gaps != nil {
		return *gaps
	}
	return nil
}

// findGap returns the gap that holds index, or nil.
func (g gapList) findGap(index uint64) *gap {
	for _, candidate := range g {
		if candidate.start.size <= index && index < candidate.end.size {
			return candidate
		}
	}
	return nil
}

// getEnd returns the tree at the end of the last gap, or the empty tree.
func (g gapList) getEnd() *frontier {
	if len(g) == 0 {
		return &frontier{}
	}
	return &g[len(g)-1].end
}

// extendSegment returns segment with the End and Root at which its successor starts.
func (g gapList) extendSegment(segment Segment) Segment {
	if next := g.findGap(segment.End); next != nil {
		segment.End, segment.Root = next.end.size, next.end.computeRoot()
	}
	return segment
}

// findHash returns the hash of a subtree on the right edge of a gap. Proofs of later entries need no other.
func (g gapList) findHash(node subtree) (hash Hash, found bool) {
	for _, candidate := range g {
		if size := candidate.end.size >> node.level; size&1 == 1 && node.getEnd() == size<<node.level {
			return candidate.end.hashes[node.level], true
		}
	}
	return hash, false
}

// appendTo appends the count in 4 bytes, and the two frontiers of each gap.
func (g gapList) appendTo(data []byte) []byte {
	data = byteOrder.AppendUint32(data, uint32(len(g)))
	for _, encoded := range g {
		data = encoded.end.appendTo(encoded.start.appendTo(data))
	}
	return data
}

func decodeGaps(data []byte) (gaps gapList, rest []byte, ok bool) {
	if len(data) < 4 {
		return nil, nil, false
	}
	rest, ok = data[4:], true
	for count := byteOrder.Uint32(data); ok && count > 0; count-- {
		decoded := &gap{}
		if decoded.start, rest, ok = decodeFrontier(rest); ok {
			decoded.end, rest, ok = decodeFrontier(rest)
		}
		gaps = append(gaps, decoded)
	}
	return gaps, rest, ok
}

// GetFirstSkippedIndex returns the index of the first entry that the chain's files lack, or 0 if there is none.
func (c *Chain) GetFirstSkippedIndex() uint64 {
	if gaps := c.listGaps(); len(gaps) > 0 {
		return gaps[0].start.size
	}
	return 0
}

// GetFirstStoredIndex returns the size that was passed to SkipTo, or 0.
func (c *Chain) GetFirstStoredIndex() uint64 { return c.listGaps().extendSegment(Segment{}).End }

// ComputeStartRoot returns the root of the entries before a verified range.
func (r *Range) ComputeStartRoot() Hash {
	tree := newFrontier(r.Start, r.Proof)
	return tree.computeRoot()
}

// AppendRange appends the entries of next if both they and the chain's are in the tree of size and root.
func (c *Chain) AppendRange(next Range, size uint64, root Hash) error {
	if err := VerifyRange(next.Start, next.Entries, next.Proof, size, root); err != nil {
		return err
	}
	if next.Start != c.GetSize() || next.ComputeStartRoot() != c.GetRoot() {
		return fmt.Errorf("%w: the range at index %d does not continue the chain", ErrInvalidProof, next.Start)
	}
	for _, entry := range next.Entries {
		c.Append(entry)
	}
	return nil
}

// AppendAndSkip calls AppendRange, seals the segment, and continues the chain at size. Options.Prefix then supplies the
// entries in between. If last is empty and follows a gap, that gap grows, so a skip in steps has the same segments.
func (c *Chain) AppendAndSkip(last Range, size uint64, root Hash) error {
	if err := c.AppendRange(last, size, root); err != nil || c.GetSize() == size {
		return err
	}
	c.mutex.Lock()
	if len(c.tail.ends) > 0 {
		c.queueTailLocked(storedSource{})
	}
	added := &gap{start: c.tree, end: c.tree}
	c.mutex.Unlock()
	skipped := splitRange(added.start.size, size)
	for position, hash := range last.Proof[len(last.Proof)-len(skipped):] {
		added.end.appendSubtree(skipped[position].level, hash)
	}
	c.writeQueue()
	c.recordError(c.sealBeforeGap(added))
	return c.Err()
}

// FetchAndSkip is AppendAndSkip with a range from Options.Prefix.
func (c *Chain) FetchAndSkip(ctx context.Context, size uint64, root Hash) error {
	if c.options.Prefix == nil {
		return ErrPrefixUnavailable
	}
	last := Range{Start: c.GetSize()}
	fetched, err := c.options.Prefix.FetchRange(ctx, last.Start, size, root)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrPrefixUnavailable, err)
	}
	if last.Proof, err = c.ProveRange(ctx, last.Start, last.Start, last.Start); err != nil {
		return err
	}
	last.Entries = fetched.Entries[last.Start-fetched.Start:]
	last.Proof = append(last.Proof, fetched.Proof[bits.OnesCount64(fetched.Start):]...)
	return c.AppendAndSkip(last, size, root)
}

func (c *Chain) sealBeforeGap(added *gap) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	err := c.Err()
	if err == nil && c.active.getStart() < added.start.size {
		err = c.sealSegment(&added.start)
	}
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.startAfterGapLocked(added)
}

// startAfterGapLocked replaces the active segment, which has no block. It also needs writeMutex.
func (c *Chain) startAfterGapLocked(added *gap) error {
	active, err := c.createSegment(c.active.number, &added.end)
	if err != nil {
		return err
	}
	c.active.handle.release()
	c.active, c.hasNewFiles = active, true
	gaps := slices.Clone(c.listGaps())
	if last := len(gaps) - 1; last >= 0 && gaps[last].end.size == added.start.size {
		gaps, added = gaps[:last], &gap{start: gaps[last].start, end: added.end}
	}
	c.gaps.Store(new(append(gaps, added)))
	c.tree, c.activeWeight = added.end, 0
	c.tail = block{start: added.end.size}
	return nil
}
