package chain

import (
	"bytes"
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
// It returns the ComputeFileDigest of the stored file. If no single copy has all those blocks, it merges the copies.
// It fails if none of remoteCopies is readable to its end.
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
	openMerged := func() (io.ReadCloser, error) { return c.mergeDamagedCopies(ctx, segment, copies) }
	blockCounts = append(blockCounts, len(intactStarts))
	for index, open := range slices.Concat(copies, []OpenCopyFunc{openMerged}) {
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
	return "", fmt.Errorf("%w: the copies with an intact header and index lack some of the %d blocks that are intact",
		ErrDamaged, len(intactStarts))
}

// mergeDamagedCopies returns a segment with the intact blocks of copies, and zeros for each lost block. The root cannot
// verify the result, so it uses only the copies whose index names segment.Root. It overwrites the segment's file.
func (c *Copy) mergeDamagedCopies(ctx context.Context, segment Segment, copies []OpenCopyFunc) (io.ReadCloser, error) {
	var salvagers []*blockSalvager
	var boundaries []boundary
	merged := make([]byte, getSegmentHeaderBytes(segment.Start))
	for _, open := range copies {
		if !c.WriteDamagedSegment(ctx, segment, open) {
			continue
		}
		file, err := OpenFile(c.fs, getSegmentPath(c.fs, c.directory, segment.Number))
		if err != nil {
			return nil, err
		}
		boundaries, err = readFooter(ctx, file, segment)
		if err := errors.Join(err, file.ReadAt(ctx, merged, 0), file.Close()); err != nil {
			return nil, err
		}
		salvagers = append(salvagers, &blockSalvager{open: open, start: segment.Start, end: segment.End})
	}
	if len(salvagers) == 0 {
		return nil, fmt.Errorf("%w: no copy of segment %d has an intact header and index", ErrDamaged, segment.Number)
	}
	for number, current := range boundaries[:len(boundaries)-1] {
		frame := make([]byte, blockHeaderBytes)
		for _, salvager := range salvagers {
			if intact := salvager.findFrame(current.index); intact != nil {
				frame = intact
				break
			}
		}
		merged = append(merged, frame...)
		boundaries[number+1].offset = int64(len(merged))
	}
	for _, salvager := range salvagers {
		_ = salvager.close() // The caller detects a block that a read error has omitted.
	}
	return io.NopCloser(bytes.NewReader(append(merged, encodeFooter(boundaries, segment.Root)...))), nil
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
