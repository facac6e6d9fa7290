package chain

import (
	"bytes"
	"context"
	"io"
)

// EntrySource supplies verified parts of the chain with the given size and root.
type EntrySource interface {
	// FetchEntries is a FetchEntriesFunc.
	FetchEntries(ctx context.Context, start, size uint64, root Hash, visit func(uint64, []byte) error) error
	// FetchProof returns the proof of a range that begins at start.
	FetchProof(ctx context.Context, start, size uint64, root Hash) ([]Hash, error)
}

// FetchSegment is RepairSegment for a sealed segment, with a copy that is encoded from the entries of source.
func (c *Chain) FetchSegment(ctx context.Context, number uint64, source EntrySource) error {
	segment, err := c.GetSegment(number)
	if err != nil {
		return err
	}
	proof, err := source.FetchProof(ctx, segment.Start, segment.End, segment.Root)
	if err != nil {
		return err
	}
	encoding := segmentEncoding{
		segment, newFrontier(segment.Start, proof), segment.End, c.options.BlockBytes, c.options.Salt,
	}
	return c.RepairSegment(ctx, number,
		func() (io.ReadCloser, error) { return encoding.fetchCopy(ctx, source.FetchEntries) })
}

// segmentEncoding describes the file of segment up to the index blocksEnd.
type segmentEncoding struct {
	segment    Segment
	startTree  frontier
	blocksEnd  uint64
	blockBytes int
	salt       SaltFunc
}

func (e segmentEncoding) fetchCopy(ctx context.Context, fetch FetchEntriesFunc) (io.ReadCloser, error) {
	var encoder blockEncoder
	segment, tree := e.segment, e.startTree
	encoded, hasher, next := encodeSegmentHeader(&tree), &treeHasher{salt: e.salt}, block{start: segment.Start}
	err := fetch(ctx, segment.Start, segment.End, segment.Root, func(index uint64, entry []byte) error {
		next.data = append(next.data, entry...)
		next.ends = append(next.ends, len(next.data))
		if next.getWeight() >= e.blockBytes || index+1 == e.blocksEnd {
			leaves := hasher.hashLeaves(next.start, index+1, next.getEntry)
			next.spanning = tree.appendLeaves(leaves, hasher, next.start, nil)
			encoded, next = encoder.appendBlock(encoded, &next, storedSource{}, CodecZstd), block{start: index + 1}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return io.NopCloser(bytes.NewReader(encoded)), nil
}
