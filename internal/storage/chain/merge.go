package chain

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// mergeCopies returns a segment with the confirmed blocks of scans. The root cannot verify the result, so it relies on
// the copies whose index names segment.Root, and on endTree, which is the frontier at segment.End or nil. Any other
// copy may be of a diverged ledger, and counts only as far as its tree nodes agree with theirs.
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

// compareNodes returns the entries below those nodes of blocks that agree with the reference, and below those that
// differ. A left child is also compared through its parent and its sibling, which end in a later block.
func (r blockReference) compareNodes(blocks ...scannedBlock) (matching, differing []entryRange) {
	for _, candidate := range blocks {
		for _, node := range candidate.nodes {
			actual := node.hash
			expected, isKnown := r[node.subtree]
			if sibling, hasSibling := r[subtree{level: node.level, start: node.getEnd()}]; !isKnown && hasSibling {
				actual = tlog.NodeHash(node.hash, sibling)
				expected, isKnown = r[subtree{level: node.level + 1, start: node.start}] // A right child has no such parent.
			}
			if covered := (entryRange{node.start, node.getEnd()}); isKnown && actual == expected {
				matching = append(matching, covered)
			} else if isKnown {
				differing = append(differing, covered)
			}
		}
	}
	return joinRanges(matching), joinRanges(differing)
}

func (r entryRange) isCoveredBy(ranges []entryRange) bool {
	_, isMissing := findMissingEntry([]entryRange{r}, ranges, MaxSize)
	return !isMissing
}

func (r entryRange) overlaps(other entryRange) bool {
	return other.start < r.end && r.start < other.end
}

// listConfirmedBlocks takes the frames of a copy, which can be a concatenation of several files. It returns the blocks
// that matching nodes of their file cover, and those that a matching node follows unless a differing one covers them.
func (r blockReference) listConfirmedBlocks(frames []scannedBlock) (confirmed []scannedBlock) {
	isUnproved := func(frame scannedBlock) bool {
		matching, _ := r.compareNodes(frame)
		return !frame.isGenuine && !frame.isCoveredBy(matching)
	}
	for blocks := slices.DeleteFunc(slices.Clone(frames), isUnproved); len(blocks) > 0; {
		count := 1
		for count < len(blocks) && blocks[count].start >= blocks[count-1].end {
			count++
		}
		matching, differing := r.compareNodes(blocks[:count]...)
		for _, candidate := range blocks[:count] {
			precedesMatch := len(matching) > 0 && candidate.end <= matching[len(matching)-1].end
			if candidate.isCoveredBy(matching) || precedesMatch && !slices.ContainsFunc(differing, candidate.overlaps) {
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
		overlaps := func(other scannedBlock) bool { return kept.overlaps(other.entryRange) }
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
