package chain

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
)

// WriteLeastDamagedSegment is WriteDamagedSegment for a copy that has every block which any of the copies has intact.
// It returns the ComputeFileDigest of the stored file. It fails if there is no such copy, or if none of remoteCopies
// is readable to its end. It merges no copies, since the root cannot verify a segment that lacks a block.
func (c *Copy) WriteLeastDamagedSegment(
	ctx context.Context, segment Segment, localCopies, remoteCopies []OpenCopyFunc,
) (digest string, err error) {
	copies := slices.Concat(localCopies, remoteCopies)
	intactStarts, blockCounts, hasRemoteCopy := map[uint64]bool{}, make([]int, len(copies)), false
	for index, open := range copies {
		starts, err := findIntactBlocks(open, segment)
		maps.Copy(intactStarts, starts)
		blockCounts[index] = len(starts)
		hasRemoteCopy = hasRemoteCopy || index >= len(localCopies) && err == nil
	}
	if !hasRemoteCopy {
		return "", errors.New("no other node supplies a copy of the damaged segment")
	}
	for index, open := range copies {
		if blockCounts[index] < len(intactStarts) || !c.WriteDamagedSegment(ctx, segment, open) {
			continue
		}
		// The second read of the copy may have failed in other sectors.
		starts, err := findIntactBlocks(GetLocalCopy(c.fs, c.directory, segment.Number), segment)
		if err != nil || !maps.Equal(starts, intactStarts) {
			continue
		}
		file, err := OpenFile(c.fs, getSegmentPath(c.fs, c.directory, segment.Number))
		if err != nil {
			return "", err
		}
		digest, err = ComputeFileDigest(ctx, file)
		return digest, errors.Join(err, file.Close())
	}
	return "", fmt.Errorf("%w: no single copy has its header, its index and all %d blocks that the copies have intact",
		ErrDamaged, len(intactStarts))
}

// findIntactBlocks returns the set of the start indexes of a copy's intact blocks, even with an error.
func findIntactBlocks(open OpenCopyFunc, segment Segment) (map[uint64]bool, error) {
	salvager, starts := &blockSalvager{open: open, start: segment.Start, end: segment.End}, map[uint64]bool{}
	for frame := salvager.peekFrame(); frame != nil; frame = salvager.peekFrame() {
		starts[byteOrder.Uint64(frame[8:])] = true
		salvager.offset += len(frame)
	}
	return starts, salvager.close()
}

// ComputeFileDigest returns the SHA-256 of file in hexadecimal.
func ComputeFileDigest(ctx context.Context, file SegmentFile) (string, error) {
	hasher := sha256.New()
	if _, err := io.Copy(hasher, NewSegmentReader(ctx, file)); err != nil {
		return "", err
	}
	return hex.EncodeToString(hasher.Sum(nil)), nil
}
