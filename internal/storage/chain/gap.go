package chain

// Gap is a range of entries that the chain's files lack, because its owner loaded a snapshot. It is immutable.
type Gap struct {
	start, end frontier
	// endRoot is set only if the frontiers have no hashes, as in FetchAndSkip.
	endRoot *Hash
}

// GetStart returns the index of the first entry.
func (g *Gap) GetStart() uint64 { return g.start.size }

// GetEnd returns the index after the last entry.
func (g *Gap) GetEnd() uint64 { return g.end.size }

// GetEndRoot returns the root of the chain at GetEnd.
func (g *Gap) GetEndRoot() Hash {
	if g.endRoot != nil {
		return *g.endRoot
	}
	return g.end.computeRoot()
}

// StartChain makes the empty chain target continue at the start of the gap.
func (g *Gap) StartChain(target *Chain) error {
	if g.start.size == 0 {
		return nil
	}
	var hashes []Hash
	for _, node := range splitRange(0, g.start.size) {
		hashes = append(hashes, g.start.hashes[node.level])
	}
	return target.SkipTo(g.start.size, g.start.computeRoot(), hashes)
}

// Gaps are in ascending order.
type Gaps []*Gap

// ListGaps returns the chain's gaps, which the caller must not modify.
func (c *Chain) ListGaps() Gaps {
	if gaps := c.gaps.Load(); gaps != nil {
		return *gaps
	}
	return nil
}

// findGap returns the gap that holds index, or nil.
func (g Gaps) findGap(index uint64) *Gap {
	for _, gap := range g {
		if gap.start.size <= index && index < gap.end.size {
			return gap
		}
	}
	return nil
}

// extendSegment returns segment with the End and Root at which its successor starts.
func (g Gaps) extendSegment(segment Segment) Segment {
	if gap := g.findGap(segment.End); gap != nil {
		segment.End, segment.Root = gap.GetEnd(), gap.GetEndRoot()
	}
	return segment
}

// findHash returns the hash of a subtree on the right edge of a gap. Proofs of later entries need no other.
func (g Gaps) findHash(node subtree) (hash Hash, found bool) {
	for _, gap := range g {
		if size := gap.end.size >> node.level; size&1 == 1 && node.getEnd() == size<<node.level {
			return gap.end.hashes[node.level], true
		}
	}
	return hash, false
}

// appendTo appends the count in 4 bytes, and the two frontiers of each gap.
func (g Gaps) appendTo(data []byte) []byte {
	data = byteOrder.AppendUint32(data, uint32(len(g)))
	for _, gap := range g {
		data = gap.end.appendTo(gap.start.appendTo(data))
	}
	return data
}

func decodeGaps(data []byte) (gaps Gaps, rest []byte, ok bool) {
	if len(data) < 4 {
		return nil, nil, false
	}
	rest, ok = data[4:], true
	for count := byteOrder.Uint32(data); ok && count > 0; count-- {
		gap := &Gap{}
		gap.start, rest, ok = decodeFrontier(rest)
		if ok {
			gap.end, rest, ok = decodeFrontier(rest)
		}
		gaps = append(gaps, gap)
	}
	return gaps, rest, ok
}
