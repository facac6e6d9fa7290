package chain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// Rewind removes the entries from index size on. It closes c, which must be flushed, and returns the shorter chain. No
// stored mark is valid until that chain is flushed, so a crash requires discarding the directory. If there are no such
// entries, it returns c.
func (c *Chain) Rewind(ctx context.Context, size uint64) (_ *Chain, err error) {
	if size == c.GetSize() {
		return c, nil
	}
	if start, _ := c.GetSkipped(); size < max(start, 1) || size > c.GetSize() {
		return nil, fmt.Errorf("size is %d, but the chain stores the entries [%d, %d)", size, start, c.GetSize())
	}
	// The segment of the first removed entry is written again from its start.
	segment := Segment{Number: c.active.number, Start: c.active.getStart()}
	if size < segment.Start {
		if segment, err = searchCatalog(c.catalog, c.active.number, size); err != nil {
			return nil, err
		}
	}
	tree, err := c.readFrontier(ctx, segment.Start)
	if err != nil {
		return nil, err
	}
	var entries [][]byte
	err = c.Read(ctx, segment.Start, size, func(_ uint64, entry []byte) error {
		entries = append(entries, bytes.Clone(entry))
		return nil
	})
	if err != nil {
		return nil, err
	}
	rewound, err := c.reopenAtSegment(segment.Number, c.listGaps(), tree)
	for index := 0; index < len(entries) && err == nil; index++ {
		rewound.Append(entries[index])
	}
	return rewound, err
}

// ResetTo is Rewind to a size within the skipped entries. edge is the frontier of ResumeTree, and must be trusted.
func (c *Chain) ResetTo(size uint64, edge []Hash) (*Chain, error) {
	if len(edge) != bits.OnesCount64(size) {
		return nil, fmt.Errorf("frontier of size %d has %d hashes, expected %d", size, len(edge), bits.OnesCount64(size))
	}
	tree := newFrontier(size, edge)
	return c.reopenAtSegment(0, gapList{{end: tree}}, tree)
}

// reopenAtSegment closes c, and returns a chain whose empty active segment has the given number and continues tree.
func (c *Chain) reopenAtSegment(number uint64, gaps gapList, tree frontier) (*Chain, error) {
	mark := &Mark{
		blockBytes: c.options.BlockBytes, segmentBytes: c.options.SegmentBytes, gaps: gaps, tree: tree,
		saltFingerprint: computeSaltFingerprint(c.options.Salt),
		sealedCount:     number, activeStart: tree.size, tail: block{start: tree.size},
	}
	isRemoved := func(plan *RevisionPlan) bool { return plan.Segment.Number >= number }
	mark.plans = slices.DeleteFunc(slices.Clone(*c.plans.Load()), isRemoved)
	if err := errors.Join(c.Close(), c.resetSegments(mark)); err != nil {
		return nil, err
	}
	return Open(c.fs, c.directory, mark, c.options)
}

// readFrontier returns the tree of the first size entries, which must not be all of them.
func (c *Chain) readFrontier(ctx context.Context, size uint64) (frontier, error) {
	if end := c.listGaps().getEnd(); size == end.size {
		return *end, nil
	}
	root, rootErr := c.GetRootAt(ctx, size)
	proof, err := c.ProveRange(ctx, size, size+1, size+1)
	if err := errors.Join(rootErr, err); err != nil {
		return frontier{}, err
	}
	tree, err := ResumeTree(size, root, proof[:bits.OnesCount64(size)])
	if err != nil {
		return frontier{}, err
	}
	return tree.frontier, nil
}

// resetSegments leaves only a header in the active segment of mark, and removes all later ones.
func (c *Chain) resetSegments(mark *Mark) error {
	names, err := c.fs.List(c.directory)
	for _, name := range names {
		if number, isSegment := parseSegmentName(name); isSegment && number > mark.sealedCount {
			err = errors.Join(err, c.fs.Remove(c.fs.PathJoin(c.directory, name)))
		}
	}
	path := getSegmentPath(c.fs, c.directory, mark.sealedCount)
	return errors.Join(err, durable.WriteBytes(c.fs, path, encodeSegmentHeader(&mark.tree)))
}
