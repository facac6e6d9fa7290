package chain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
)

// EntrySource supplies verified parts of the chain with the given size and root.
type EntrySource interface {
	// FetchEntries is a FetchEntriesFunc.
	FetchEntries(ctx context.Context, start, size uint64, root Hash, visit func(uint64, []byte) error) error
	// FetchProof returns the proof of a range that begins at start.
	FetchProof(ctx context.Context, start, size uint64, root Hash) ([]Hash, error)
}

// FetchSegment is RepairSegment with a copy that is encoded from the entries of source.
func (c *Chain) FetchSegment(ctx context.Context, number uint64, source EntrySource) error {
	return c.repairSegment(ctx, number, nil, func(encoding segmentEncoding) []OpenCopyFunc {
		local := GetLocalCopy(c.fs, c.directory, number)
		return []OpenCopyFunc{encoding.getFetchedCopy(ctx, local, source.FetchEntries, source.FetchProof)}
	})
}

// segmentEncoding describes the file of segment up to the index blocksEnd.
type segmentEncoding struct {
	segment Segment
	// endTree is the frontier at segment.End. It is used only if the segment is empty.
	endTree    *frontier
	blocksEnd  uint64
	blockBytes int
	salt       SaltFunc
}

// getFetchedCopy takes the segment's header from headerCopy, or else from fetchProof, which may be nil.
func (e segmentEncoding) getFetchedCopy(
	ctx context.Context, headerCopy OpenCopyFunc, fetch FetchEntriesFunc, fetchProof FetchProofFunc,
) OpenCopyFunc {
	segment := e.segment
	return func() (io.ReadCloser, error) {
		salvager := &blockSalvager{open: headerCopy, start: segment.Start}
		tree, hasHeader := salvager.findHeader()
		switch err := salvager.close(); {
		case hasHeader:
		case segment.Start == 0:
			tree = frontier{}
		case segment.Start == segment.End:
			tree = *e.endTree
		case fetchProof == nil:
			return nil, errors.Join(fmt.Errorf("%w: segment %d has no intact header", ErrDamaged, segment.Number), err)
		default:
			proof, err := fetchProof(ctx, segment.Start, segment.End, segment.Root)
			if err != nil {
				return nil, err
			}
			tree = newFrontier(segment.Start, proof)
		}
		return e.fetchCopy(ctx, tree, fetch)
	}
}

func (e segmentEncoding) fetchCopy(ctx context.Context, tree frontier, fetch FetchEntriesFunc) (io.ReadCloser, error) {
	var encoder blockEncoder
	segment := e.segment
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
