package chain

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteLeastDamagedSegment is WriteDamagedSegment for a copy that has every confirmed block of any of the copies.
// It returns the ComputeFileDigest of the stored file. If no single copy has all those blocks, it merges the copies.
// It fails if none of remoteCopies is readable to its end.
func (c *Copy) WriteLeastDamagedSegment(
	ctx context.Context, segment Segment, localCopies, remoteCopies []OpenCopyFunc,
) (digest string, err error) {
	scans := c.scanCopies(ctx, segment, slices.Concat(localCopies, remoteCopies))
	if !slices.ContainsFunc(scans[len(localCopies):], func(scanned scannedCopy) bool { return scanned.err == nil }) {
		return "", errors.New("no other node supplies a copy of the damaged segment")
	}
	merged, err := mergeCopies(segment, scans, nil)
	if err != nil {
		return "", err
	}
	required := merged.listRanges()
	writeCopy := func(open OpenCopyFunc) bool {
		// The second read of a copy may have failed in other sectors.
		return c.writeSegmentWithAnyHeader(ctx, segment, open) &&
			countEntries(findReadableBlocks(ctx, c.fs, c.directory, segment)) >= countEntries(required)
	}
	writeCompleteCopy := func(scanned scannedCopy) bool {
		return countEntries(scanned.readable) >= countEntries(required) &&
			(scanned.header != nil || merged.header == nil) && writeCopy(scanned.open)
	}
	if !slices.ContainsFunc(scans, writeCompleteCopy) && !writeCopy(merged.openCopy) {
		return "", fmt.Errorf("%w: cannot store the %d blocks of the segment that are intact", ErrDamaged, len(required))
	}
	return Files{FS: c.fs, Directory: c.directory}.ComputeDigest(ctx, segment.Number)
}

// writeSegmentWithAnyHeader is WriteDamagedSegment, but accepts a lost header, which no read of an entry needs.
func (c *Copy) writeSegmentWithAnyHeader(ctx context.Context, segment Segment, open OpenCopyFunc) bool {
	if c.writeUnverifiedFile(segment, open) != nil || len(findReadableBlocks(ctx, c.fs, c.directory, segment)) == 0 ||
		!errors.Is(c.checkFile(ctx, c.directory, segment, true), ErrDamaged) {
		_ = c.fs.Remove(getSegmentPath(c.fs, c.directory, segment.Number)) // It may be absent.
		return false
	}
	if !c.HasSegment(ctx, segment, false) {
		c.exemptNumbers.Store(segment.Number, true)
	}
	return true
}

// scannedCopy describes the intact parts of one copy of a segment.
type scannedCopy struct {
	open OpenCopyFunc
	// err reports a copy that is missing, or not readable to its end.
	err error
	// header is nil if it is lost.
	header []byte
	// hasIndex reports an intact index that names the segment's root.
	hasIndex bool
	// readable is the result of findReadableBlocks.
	readable []entryRange
	// indexed has the genuine blocks of a copy with an index, and unindexed all other frames.
	indexed, unindexed []scannedBlock
}

// scanCopies overwrites and removes the segment's file.
func (c *Copy) scanCopies(ctx context.Context, segment Segment, copies []OpenCopyFunc) (scans []scannedCopy) {
	contents := map[[sha256.Size]byte]blockContents{}
	for _, open := range copies {
		scanned := scannedCopy{open: open, err: c.writeUnverifiedFile(segment, open)}
		if scanned.err == nil {
			c.scanStoredCopy(ctx, segment, contents, &scanned)
		}
		scans = append(scans, scanned)
	}
	_ = c.fs.Remove(getSegmentPath(c.fs, c.directory, segment.Number)) // It may be absent.
	return scans
}

func (c *Copy) scanStoredCopy(
	ctx context.Context, segment Segment, contents map[[sha256.Size]byte]blockContents, scanned *scannedCopy,
) {
	stored := GetLocalCopy(c.fs, c.directory, segment.Number)
	salvager := &blockSalvager{open: stored, start: segment.Start, end: segment.End}
	if tree, hasHeader := salvager.findHeader(); hasHeader {
		scanned.header = encodeSegmentHeader(&tree)
	}
	scanned.readable = findReadableBlocks(ctx, c.fs, c.directory, segment)
	isLocated := readBoundaries(ctx, c.fs, c.directory, segment)
	scanned.hasIndex = len(isLocated) > 0
	for _, found := range (&blockScan{salvager: salvager, salt: c.salt, contents: contents}).listBlocks() {
		switch {
		case found.frame == nil: // It cannot be decoded.
		case isLocated[boundary{found.start, found.offset}] && isLocated[boundary{found.end, found.endOffset}],
			scanned.hasIndex && found.isGenuine: // The index omits those between two damaged blocks of an active segment.
			scanned.indexed = append(scanned.indexed, found)
		default:
			scanned.unindexed = append(scanned.unindexed, found)
		}
	}
	scanned.err = salvager.close()
}

// readBoundaries returns the index of the segment's file in directory, or nil if that is lost.
func readBoundaries(ctx context.Context, fs vfs.FS, directory string, segment Segment) map[boundary]bool {
	file, err := OpenFile(fs, getSegmentPath(fs, directory, segment.Number))
	if err != nil {
		return nil
	}
	defer file.Close()
	boundaries, err := readFooter(ctx, file, segment)
	if err != nil {
		return nil
	}
	isListed := map[boundary]bool{}
	for _, listed := range boundaries {
		isListed[listed] = true
	}
	return isListed
}

// findReadableBlocks returns the blocks that a read of the segment's file in directory returns, in ascending order.
// Unlike findIntactBlocks, it omits those that the file's index does not locate.
func findReadableBlocks(ctx context.Context, fs vfs.FS, directory string, segment Segment) (ranges []entryRange) {
	file, err := OpenFile(fs, getSegmentPath(fs, directory, segment.Number))
	if err != nil {
		return nil
	}
	view := segmentView{handle: newSegmentHandle(file)}
	defer view.handle.release()
	if view.boundaries, err = readFooter(ctx, file, segment); err != nil {
		return nil
	}
	for number, block := range view.boundaries[:len(view.boundaries)-1] {
		if _, _, err := view.readFrames(ctx, nil, block.index, block.index+1, 0); err == nil {
			ranges = append(ranges, entryRange{block.index, view.boundaries[number+1].index})
		}
	}
	return ranges
}

// findIntactBlocks returns the frames of a copy that have a valid checksum, in its order, even with an error.
func findIntactBlocks(open OpenCopyFunc, segment Segment) (ranges []entryRange, _ error) {
	salvager := &blockSalvager{open: open, start: segment.Start, end: segment.End}
	for frame := salvager.peekFrame(); frame != nil; frame = salvager.peekFrame() {
		header, _ := decodeBlockHeader(frame) // The salvager has checked it.
		ranges = append(ranges, entryRange{header.start, header.start + uint64(header.entryCount)})
		salvager.offset += len(frame)
	}
	return ranges, salvager.close()
}

// ComputeFileDigest returns the SHA-256 of file in hexadecimal.
func ComputeFileDigest(ctx context.Context, file SegmentFile) (string, error) {
	hasher := sha256.New()
	if _, err := io.Copy(hasher, NewSegmentReader(ctx, file)); err != nil {
		return "", err
	}
	return hex.EncodeToString(hasher.Sum(nil)), nil
}

// ComputeDigest is ComputeFileDigest for the local file of a segment.
func (f Files) ComputeDigest(ctx context.Context, number uint64) (string, error) {
	file, err := OpenFile(f.FS, getSegmentPath(f.FS, f.Directory, number))
	if err != nil {
		return "", err
	}
	digest, err := ComputeFileDigest(ctx, file)
	return digest, errors.Join(err, file.Close())
}
