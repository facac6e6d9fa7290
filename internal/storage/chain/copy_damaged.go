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

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteLeastDamagedSegment is WriteDamagedSegment for a copy that has every block which any of the copies has intact.
// It returns the ComputeFileDigest of the stored file. If no single copy has all those blocks, it merges the copies.
// It fails if none of remoteCopies is readable to its end.
func (c *Copy) WriteLeastDamagedSegment(
	ctx context.Context, segment Segment, localCopies, remoteCopies []OpenCopyFunc,
) (digest string, err error) {
	copies := slices.Concat(localCopies, remoteCopies)
	intactStarts, blockCounts, hasRemoteCopy := map[uint64]bool{}, make([]int, len(copies)), false
	hasHeader := false
	for index, open := range copies {
		starts, err := findIntactBlocks(open, segment)
		hasHeader = hasHeader || len(starts) > 0 && hasIntactHeader(open, segment)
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
		writeCopy := c.WriteDamagedSegment
		if index == len(copies) || !hasHeader {
			writeCopy = c.writeSegmentWithAnyHeader
		}
		if blockCounts[index] < len(intactStarts) || !writeCopy(ctx, segment, open) {
			continue
		}
		// The second read of the copy may have failed in other sectors.
		if !maps.Equal(findReadableBlocks(ctx, c.fs, c.directory, segment), intactStarts) {
			continue
		}
		file, err := OpenFile(c.fs, getSegmentPath(c.fs, c.directory, segment.Number))
		if err != nil {
			return "", err
		}
		digest, err = ComputeFileDigest(ctx, file)
		return digest, errors.Join(err, file.Close())
	}
	return "", fmt.Errorf("%w: the copies that belong to the segment lack some of the %d blocks that are intact",
		ErrDamaged, len(intactStarts))
}

func hasIntactHeader(open OpenCopyFunc, segment Segment) bool {
	salvager := &blockSalvager{open: open, start: segment.Start}
	_, isIntact := salvager.findHeader()
	_ = salvager.close() // An unreadable copy has no header.
	return isIntact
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
	// header is nil if it is lost.
	header []byte
	// hasIndex reports an intact index that names the segment's root.
	hasIndex bool
	blocks   []scannedBlock
}

type scannedBlock struct {
	entryRange
	digest [sha256.Size]byte
}

// scanCopy overwrites the segment's file.
func (c *Copy) scanCopy(ctx context.Context, segment Segment, open OpenCopyFunc) (scanned scannedCopy) {
	if scanned.open = open; c.writeUnverifiedFile(segment, open) != nil {
		return scanned
	}
	_, scanned.hasIndex = c.listIntactRanges(ctx, c.directory, segment)
	stored := GetLocalCopy(c.fs, c.directory, segment.Number)
	salvager := &blockSalvager{open: stored, start: segment.Start, end: segment.End}
	if tree, hasHeader := salvager.findHeader(); hasHeader {
		scanned.header = encodeSegmentHeader(&tree)
	}
	var decoded block
	for frame := salvager.peekFrame(); frame != nil; frame = salvager.peekFrame() {
		if decoded.decode(frame) == nil {
			scanned.blocks = append(scanned.blocks,
				scannedBlock{entryRange{decoded.start, decoded.getEnd()}, sha256.Sum256(decoded.data)})
		}
		salvager.offset += len(frame)
	}
	_ = salvager.close() // An unread block is not used.
	return scanned
}

// mergeDamagedCopies returns a segment with the intact blocks of copies, and zeros for each lost range. The root cannot
// verify the result, so it relies on the copies whose index names segment.Root. Any other may be of a diverged ledger,
// and counts only up to its last block that equals one of theirs. It overwrites the segment's file.
func (c *Copy) mergeDamagedCopies(ctx context.Context, segment Segment, copies []OpenCopyFunc) (io.ReadCloser, error) {
	var scans []scannedCopy
	isConfirmed := map[scannedBlock]bool{}
	for _, open := range copies {
		scanned := c.scanCopy(ctx, segment, open)
		if scans = append(scans, scanned); scanned.hasIndex {
			for _, confirmed := range scanned.blocks {
				isConfirmed[confirmed] = true
			}
		}
	}
	header := make([]byte, getSegmentHeaderBytes(segment.Start))
	if segment.Start == 0 {
		header = encodeSegmentHeader(&frontier{})
	}
	var salvagers []*blockSalvager
	for _, scanned := range scans {
		var end uint64
		for _, candidate := range scanned.blocks {
			if isConfirmed[candidate] {
				end = max(end, candidate.end)
			}
		}
		if end > 0 {
			salvagers = append(salvagers, &blockSalvager{open: scanned.open, end: end})
		}
		if scanned.header != nil && (end > 0 || scanned.hasIndex) {
			header = scanned.header
		}
	}
	if len(salvagers) == 0 {
		return nil, fmt.Errorf("%w: no copy of segment %d has an intact index and block", ErrDamaged, segment.Number)
	}
	var merged bytes.Buffer
	err := writeIntactBlocks(&merged, header, segment, salvagers)
	for _, salvager := range salvagers {
		_ = salvager.close() // The caller detects a block that a read error has omitted.
	}
	return io.NopCloser(&merged), err
}

// writeIntactBlocks writes the file of a sealed segment with each block that one of salvagers has, and with zeros for
// each range that none has.
func writeIntactBlocks(output io.Writer, header []byte, segment Segment, salvagers []*blockSalvager) error {
	next := boundary{index: segment.Start, offset: int64(len(header))}
	boundaries := []boundary{next}
	_, err := output.Write(header)
	for next.index < segment.End && err == nil {
		frame, end := make([]byte, blockHeaderBytes), segment.End
		for _, salvager := range salvagers {
			salvager.start = next.index
			intact := salvager.peekFrame()
			if intact == nil {
				continue
			}
			decoded, _ := decodeBlockHeader(intact) // The salvager has checked it.
			if decoded.start == next.index {
				frame, end = intact, decoded.start+uint64(decoded.entryCount)
				break
			}
			end = min(end, decoded.start)
		}
		next = boundary{index: end, offset: next.offset + int64(len(frame))}
		boundaries = append(boundaries, next)
		_, err = output.Write(frame)
	}
	if err == nil {
		_, err = output.Write(encodeFooter(boundaries, segment.Root))
	}
	return err
}

// findReadableBlocks returns the start indexes of the blocks that a read of the segment's file in directory returns.
// Unlike findIntactBlocks, it omits those that the file's index does not locate.
func findReadableBlocks(ctx context.Context, fs vfs.FS, directory string, segment Segment) map[uint64]bool {
	starts := map[uint64]bool{}
	file, err := OpenFile(fs, getSegmentPath(fs, directory, segment.Number))
	if err != nil {
		return starts
	}
	view := segmentView{handle: newSegmentHandle(file)}
	defer view.handle.release()
	if view.boundaries, err = readFooter(ctx, file, segment); err != nil {
		return starts
	}
	for _, block := range view.boundaries[:len(view.boundaries)-1] {
		if _, _, err := view.readFrames(ctx, nil, block.index, block.index+1, 0); err == nil {
			starts[block.index] = true
		}
	}
	return starts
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
