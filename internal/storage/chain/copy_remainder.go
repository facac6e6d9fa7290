package chain

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
)

// WriteRemainder is the last resort for a sealed segment of which no copy has both an intact header and an intact
// index. It stores the copy with the most intact blocks, and prefers one with the index, through which those can be
// read. A read checks that index and each block, and a repair checks the root, so no such file gives a wrong entry.
// It returns the ComputeFileDigest of the file, or "" if no copy has a block and it has stored none.
func (c *Copy) WriteRemainder(ctx context.Context, segment Segment, copies []OpenCopyFunc) (digest string, _ error) {
	type candidate struct {
		open       OpenCopyFunc
		blockCount int
	}
	var candidates []candidate
	for _, open := range copies {
		open = requireRevision(open, segment)
		if ranges, err := findIntactBlocks(open, segment); err == nil && len(ranges) > 0 {
			isFound := map[entryRange]bool{} // A concatenation of copies repeats blocks.
			for _, found := range ranges {
				isFound[found] = true
			}
			candidates = append(candidates, candidate{open, len(isFound)})
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.blockCount, a.blockCount) })
	path := getSegmentPath(c.fs, c.directory, segment.Number)
	if err := cmp.Or(ctx.Err(), c.fs.Remove(path)); err != nil && !errors.Is(err, os.ErrNotExist) {
		return "", err
	}
	c.exemptNumbers.Store(segment.Number, true)
	if len(candidates) == 0 {
		return "", nil
	}
	// The last attempt takes the best copy without its index.
	for _, next := range append(candidates, candidates[0]) {
		if err := c.writeUnverifiedFile(segment, next.open); err != nil {
			return "", err
		}
		file, err := OpenFile(c.fs, path)
		if err != nil {
			return "", err
		}
		_, indexErr := readFooter(ctx, file, segment)
		digest, err = ComputeFileDigest(ctx, file)
		if err := errors.Join(err, file.Close()); err != nil || indexErr == nil {
			return digest, err
		}
	}
	return digest, nil
}

// FindDroppedEntry returns the first entry of a damaged segment that the chain in directory has, and that the copy
// lacks or cannot read as that chain can. flushed is the mark of that chain.
func (c *Copy) FindDroppedEntry(
	ctx context.Context, segment Segment, directory string, flushed *Mark,
) (index uint64, isDropped bool) {
	previous, wasReadable := c.listFlushedRanges(ctx, directory, segment, flushed)
	kept := findReadableBlocks(ctx, c.fs, c.directory, segment)
	if !wasReadable {
		kept, _ = findIntactBlocks(GetLocalCopy(c.fs, c.directory, segment.Number), segment) // A missing file has none.
	}
	return findMissingEntry(previous, kept, segment.End)
}

// findMissingEntry returns the first entry before end that is in requiredRanges, but not in the ascending keptRanges.
func findMissingEntry(requiredRanges, keptRanges []entryRange, end uint64) (index uint64, isMissing bool) {
	for _, required := range requiredRanges {
		for _, next := range keptRanges {
			if next.start <= required.start && required.start < next.end {
				required.start = next.end
			}
		}
		if required.start < min(required.end, end) {
			return required.start, true
		}
	}
	return 0, false
}

// FindStoredEntry returns the first entry of segment that the chain in directory has. flushed is that chain's mark.
func (c *Copy) FindStoredEntry(
	ctx context.Context, segment Segment, directory string, flushed *Mark,
) (index uint64, isStored bool) {
	ranges, _ := c.listFlushedRanges(ctx, directory, segment, flushed)
	for _, stored := range ranges {
		if stored.start < min(stored.end, segment.End) {
			return stored.start, true
		}
	}
	return 0, false
}

// listFlushedRanges is listIntactRanges for a chain whose mark is flushed. It adds the block that only the mark holds.
func (c *Copy) listFlushedRanges(
	ctx context.Context, directory string, segment Segment, flushed *Mark,
) (ranges []entryRange, isReadable bool) {
	if segment.Number > flushed.sealedCount {
		return nil, false
	}
	ranges, isReadable = c.listIntactRanges(ctx, directory, segment)
	if segment.Number == flushed.sealedCount {
		return append(ranges, entryRange{flushed.tail.start, flushed.GetSize()}), true
	}
	return ranges, isReadable
}

// entryRange is the entries [start, end).
type entryRange struct{ start, end uint64 }

func countEntries(ranges []entryRange) (entryCount uint64) {
	for _, counted := range ranges {
		entryCount += counted.end - counted.start
	}
	return entryCount
}

// listIntactRanges returns the intact blocks of the segment's file in directory. If the file has an index, those are
// the ones that it locates.
func (c *Copy) listIntactRanges(
	ctx context.Context, directory string, segment Segment,
) (ranges []entryRange, hasIndex bool) {
	if readBoundaries(ctx, c.fs, directory, segment) != nil {
		return findReadableBlocks(ctx, c.fs, directory, segment), true
	}
	ranges, _ = findIntactBlocks(GetLocalCopy(c.fs, directory, segment.Number), segment) // A missing file has no block.
	return ranges, false
}
