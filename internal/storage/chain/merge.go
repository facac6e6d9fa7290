package chain

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
)

// mergeCopies returns a segment with the confirmed blocks of scans. The root cannot verify the result, so it relies on
// the copies whose index names segment.Root, and on endTree, which is the frontier at segment.End or nil. Any other
// copy may be of a diverged ledger, and counts only where its tree nodes equal theirs.
func mergeCopies(segment Segment, scans []scannedCopy, endTree *frontier) (*partialSegment, error) {
	reference := blockReference{}
	merged := &partialSegment{segment: segment}
	for _, scanned := range scans {
		merged.blocks = append(merged.blocks, scanned.indexed...)
	}
	for _, indexed := range merged.blocks {
		for _, node := range indexed.nodes {
			reference[node.subtree] = node.hash
		}
	}
	if endTree != nil {
		for _, node := range splitRange(0, segment.End) {
			reference[node] = endTree.hashes[node.level]
		}
	}
	for _, scanned := range scans {
		confirmed := reference.listConfirmedBlocks(scanned.unindexed)
		merged.blocks = append(merged.blocks, confirmed...)
		if scanned.header != nil && (scanned.hasIndex || len(confirmed) > 0) && merged.header == nil {
			merged.header = scanned.header
		}
	}
	if len(merged.blocks) == 0 {
		return nil, fmt.Errorf("%w: no copy of segment %d has an intact index and block", ErrDamaged, segment.Number)
	}
	return merged, nil
}

// blockReference has the known tree nodes of a segment.
type blockReference map[subtree]Hash

// listMatchingNodes returns the ranges of those nodes of blocks that equal the reference's.
func (r blockReference) listMatchingNodes(blocks ...scannedBlock) (ranges []entryRange) {
	for _, candidate := range blocks {
		for _, node := range candidate.nodes {
			if hash, isKnown := r[node.subtree]; isKnown && hash == node.hash {
				ranges = append(ranges, entryRange{node.start, node.getEnd()})
			}
		}
	}
	return ranges
}

// listConfirmedBlocks returns those frames of a copy whose entries are all below matching nodes of the same file. The
// copy can be a concatenation of several files.
func (r blockReference) listConfirmedBlocks(frames []scannedBlock) (confirmed []scannedBlock) {
	// No entry can contain a node that covers that entry or later ones.
	isUnproved := func(frame scannedBlock) bool { return !frame.isGenuine && len(r.listMatchingNodes(frame)) == 0 }
	for blocks := slices.DeleteFunc(slices.Clone(frames), isUnproved); len(blocks) > 0; {
		count := 1
		for count < len(blocks) && blocks[count].start >= blocks[count-1].end {
			count++
		}
		covered := joinRanges(r.listMatchingNodes(blocks[:count]...))
		for _, candidate := range blocks[:count] {
			if _, isMissing := findMissingEntry([]entryRange{candidate.entryRange}, covered, MaxSize); !isMissing {
				confirmed = append(confirmed, candidate)
			}
		}
		blocks = blocks[count:]
	}
	return confirmed
}

// joinRanges returns the union of ranges, in ascending order.
func joinRanges(ranges []entryRange) (joined []entryRange) {
	slices.SortFunc(ranges, func(a, b entryRange) int { return cmp.Compare(a.start, b.start) })
	for _, next := range ranges {
		if last := len(joined) - 1; last >= 0 && next.start <= joined[last].end {
			joined[last].end = max(joined[last].end, next.end)
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// partialSegment is the contents of a sealed segment that has lost some entries.
type partialSegment struct {
	segment Segment
	// header is nil if it is lost.
	header []byte
	// blocks may overlap. The first one with a given start is used.
	blocks []scannedBlock
	// unconfirmedBlocks are stored where no read finds them. A repair that verifies the root can still use them.
	unconfirmedBlocks []scannedBlock
}

// selectBlocks returns blocks without overlaps, in ascending order.
func selectBlocks(blocks []scannedBlock) (selected []scannedBlock) {
	byStart := func(a, b scannedBlock) int { return cmp.Compare(a.start, b.start) }
	for _, next := range slices.SortedStableFunc(slices.Values(blocks), byStart) {
		if len(selected) == 0 || next.start >= selected[len(selected)-1].end {
			selected = append(selected, next)
		}
	}
	return selected
}

// listRanges returns the blocks that are readable in the file.
func (p *partialSegment) listRanges() (ranges []entryRange) {
	for _, selected := range selectBlocks(p.blocks) {
		ranges = append(ranges, selected.entryRange)
	}
	return ranges
}

// openCopy is an OpenCopyFunc for the file, which has an index, and zeros for each lost range.
func (p *partialSegment) openCopy() (io.ReadCloser, error) {
	readable, zeros := selectBlocks(p.blocks), make([]byte, blockHeaderBytes)
	stored := slices.Clone(readable)
	for _, kept := range p.unconfirmedBlocks {
		overlaps := func(other scannedBlock) bool { return other.start < kept.end && kept.start < other.end }
		if !slices.ContainsFunc(readable, overlaps) {
			kept.frame = slices.Concat(zeros, kept.frame, zeros) // It is then part of no run of adjacent frames.
			stored = append(stored, kept)
		}
	}
	header := p.header
	if p.segment.Start == 0 {
		header = encodeSegmentHeader(&frontier{})
	} else if header == nil {
		header = make([]byte, getSegmentHeaderBytes(p.segment.Start))
	}
	parts := []io.Reader{bytes.NewReader(header)}
	boundaries := []boundary{{index: p.segment.Start, offset: int64(len(header))}}
	extendTo := func(end uint64, frame []byte) {
		if last := boundaries[len(boundaries)-1]; last.index < end {
			parts = append(parts, bytes.NewReader(frame))
			boundaries = append(boundaries, boundary{index: end, offset: last.offset + int64(len(frame))})
		}
	}
	for _, next := range selectBlocks(stored) {
		extendTo(next.start, zeros)
		extendTo(next.end, next.frame)
	}
	extendTo(p.segment.End, zeros)
	parts = append(parts, bytes.NewReader(encodeFooter(boundaries, p.segment.Root)))
	return io.NopCloser(io.MultiReader(parts...)), nil
}
