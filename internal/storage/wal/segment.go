package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"unsafe"
)

const segmentSuffix = ".wal"

// segment describes one file, live or free.
type segment struct {
	fileNumber uint64
	// start is the number of the first frame.
	start uint64
	// missingFrameCount is the number of frames before start that Salvage did not find. They stay live with this
	// segment, so that a later Open replays them if their file is back.
	missingFrameCount uint64
	// usedBytes is the offset after the last frame of a live segment.
	usedBytes int64
	// fileBytes is the size of the file. Writes below it allocate no disk blocks.
	fileBytes int64
}

func (l *Log) getSegmentPath(fileNumber uint64) string {
	return l.fs.PathJoin(l.directory, fmt.Sprintf("%08d%s", fileNumber, segmentSuffix))
}

// findSegment returns the index in segments, sorted by start, of the segment with the given start.
func findSegment(segments []segment, start uint64) (int, bool) {
	return slices.BinarySearchFunc(segments, start, func(candidate segment, start uint64) int {
		return cmp.Compare(candidate.start, start)
	})
}

// findFirstSegmentLocked returns the index in l.segments of the oldest segment that the entries
// from firstIndex on need. The last segment is always needed.
func (l *Log) findFirstSegmentLocked(firstIndex uint64) int {
	if firstIndex >= l.firstPendingIndex {
		return max(len(l.segments)-1, 0)
	}
	segmentIndex, _ := findSegment(l.segments, l.getLocationLocked(firstIndex).segmentStart)
	return segmentIndex
}

// readFileRange returns the bytes of a segment file from start, a multiple of blockBytes, to end.
// The result is shorter if the file is. A read error is never ErrDamaged: it may be temporary, and the
// repair of damage permanently discards files.
func (l *Log) readFileRange(fileNumber uint64, start, end int64) ([]byte, error) {
	path := l.getSegmentPath(fileNumber)
	file, err := l.fs.Open(path)
	if err != nil {
		return nil, err
	}
	enableDirectReads(file)
	buffer := allocateAligned(roundUpToBlock(end - start))
	byteCount, err := file.ReadAt(buffer, start)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, classifyReadError(fileNumber, fmt.Errorf("read %s at offset %d: %w", path, start, err))
	}
	return buffer[:min(int64(byteCount), end-start)], nil
}

// allocateAligned returns a buffer whose address is a multiple of blockBytes, as direct I/O requires.
func allocateAligned(byteCount int64) []byte {
	buffer := make([]byte, byteCount+blockBytes)
	offset := int64(-uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % blockBytes)
	return buffer[offset : offset+byteCount : offset+byteCount]
}
