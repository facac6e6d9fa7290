package chain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/bits"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// Rewind removes the entries from index size on. It closes c, which must be flushed, and returns the shorter chain. No
// stored mark is valid until that chain is flushed, so a crash requires discarding the directory.
func (c *Chain) Rewind(ctx context.Context, size uint64) (_ *Chain, err error) {
	if size < max(c.skipped.size, 1) || size >= c.GetSize() {
		return nil, fmt.Errorf("size is %d, but the chain stores the entries [%d, %d)", size, c.skipped.size, c.GetSize())
	}
	// The segment of the first removed entry is written again from its start.
	segment := Segment{Number: c.active.number, Start: c.active.getStart()}
	if size < segment.Start {
		if segment, err = searchCatalog(c.catalog, c.active.number, size); err != nil {
			return nil, err
		}
	}
	mark := &Mark{
		blockBytes: c.options.BlockBytes, segmentBytes: c.options.SegmentBytes, skipped: c.skipped,
		saltFingerprint: computeSaltFingerprint(c.options.Salt),
		sealedCount:     segment.Number, activeStart: segment.Start, tail: block{start: segment.Start},
	}
	if mark.tree, err = c.readFrontier(ctx, segment.Start); err != nil {
		return nil, err
	}
	var entries [][]byte
	err = c.Read(ctx, segment.Start, size, func(_ uint64, entry []byte) error {
		entries = append(entries, bytes.Clone(entry))
		return nil
	})
	if err = errors.Join(err, c.Close()); err == nil {
		err = c.resetSegments(mark)
	}
	if err != nil {
		return nil, err
	}
	rewound, err := Open(c.fs, c.directory, mark, c.options)
	for index := 0; index < len(entries) && err == nil; index++ {
		rewound.Append(entries[index])
	}
	return rewound, err
}

// readFrontier returns the tree of the first size entries, which must not be all of them.
func (c *Chain) readFrontier(ctx context.Context, size uint64) (frontier, error) {
	if size == c.skipped.size {
		return c.skipped, nil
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
