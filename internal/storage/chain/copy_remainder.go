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
		if starts, err := findIntactBlocks(open, segment); err == nil && len(starts) > 0 {
			candidates = append(candidates, candidate{open, len(starts)})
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
