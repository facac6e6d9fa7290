package wal

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

const lockFileName = "LOCK"

// Open opens the log in directory, or creates an empty one. It discards a last frame that is
// incomplete, because its Sync cannot have returned. Any other invalid or missing frame yields an
// error that wraps ErrDamaged, and the segment files are left unchanged.
//
// Damage to the very last frame, or loss of the whole last segment, looks like a write that never
// completed. Callers detect it by comparing GetSyncCount with GetEndMarker.
func Open(fs vfs.FS, directory string, options Options) (*Log, error) {
	return new(recovery).openLog(fs, directory, options, nil)
}

func (r *recovery) openLog(fs vfs.FS, directory string, options Options, skipped []unreadableFile) (*Log, error) {
	if options.SegmentBytes < 0 || options.MaxFreeBytes < 0 || options.CacheBytes < 0 {
		return nil, fmt.Errorf("write-ahead log options %+v contain a negative size", options)
	}
	options.SegmentBytes = roundUpToBlock(cmp.Or(options.SegmentBytes, defaultSegmentBytes))
	options.MaxFreeBytes = cmp.Or(options.MaxFreeBytes, defaultMaxFreeBytes)
	if err := durable.CreateDirectory(fs, directory); err != nil {
		return nil, err
	}
	directoryLock, err := fs.Lock(fs.PathJoin(directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock write-ahead log %s: %w", directory, err)
	}
	r.Log = &Log{
		fs: fs, directory: directory, options: options, directoryLock: directoryLock, replacements: map[uint64]Entry{},
		skippedFiles: skipped,
	}
	if err := r.recoverLog(); err != nil {
		return nil, errors.Join(fmt.Errorf("open write-ahead log %s: %w", directory, err), r.Close())
	}
	return r.Log, nil
}

// recovery rebuilds a Log from its files.
type recovery struct {
	*Log
	// candidates are the files that start with a valid frame header, sorted by start.
	candidates []segment
	// tornSegments are the files whose first frame is invalid.
	tornSegments []segment
	// supersededSegments hold only frames that an earlier Salvage has dropped.
	supersededSegments []segment
	// firstIndex is the index of locations[0] during replay.
	firstIndex uint64
	// lastFrame is the last complete frame as it was read, and lastFrameOffset its offset in the last segment.
	lastFrame       frame
	lastFrameOffset int64

	// isSalvaging skips the invalid frames that precede a valid one, and lists them in gaps.
	isSalvaging bool
	gaps        []Gap
	// isHardStateLost reports that no hard state has followed the last gap.
	isHardStateLost bool
}

func (r *recovery) recoverLog() error {
	if err := r.listSegments(); err != nil {
		return err
	}
	lastHeader, err := r.findLastFrame()
	if err != nil {
		return err
	}
	r.syncCount = lastHeader.number
	r.writer.hasOlderVersion = lastHeader.version < formatVersion
	for _, torn := range r.tornSegments {
		data, err := r.readFileRange(torn.fileNumber, 0, torn.fileBytes)
		if err != nil {
			return err
		}
		if err := r.checkNoLaterFrame(torn, data); err != nil {
			return err
		}
	}
	if r.syncCount == 0 {
		var logID [8]byte
		_, _ = rand.Read(logID[:]) // crypto/rand.Read never returns an error.
		r.writer.logID = binary.LittleEndian.Uint64(logID[:])
	} else if err := r.replaySegments(lastHeader.firstLiveNumber); err != nil {
		return err
	}
	r.firstPendingIndex = r.getLastIndexLocked() + 1
	if err := r.readEndMarker(); err != nil {
		return err
	}
	if err := r.checkSkippedFiles(); err != nil {
		return err
	}
	return r.prepareForWriting()
}

func (r *recovery) listSegments() error {
	names, err := r.fs.List(r.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		fileNumber, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 63)
		if err != nil || r.fs.PathBase(r.getSegmentPath(fileNumber)) != name {
			continue
		}
		r.writer.lastFileNumber = max(r.writer.lastFileNumber, fileNumber)
		if r.isSkipped(fileNumber) {
			continue
		}
		info, err := r.fs.Stat(r.getSegmentPath(fileNumber))
		if err != nil {
			return err
		}
		data, err := r.readFileRange(fileNumber, 0, frameHeaderBytes)
		if err != nil {
			return err
		}
		header, isValid := decodeFrameHeader(data)
		found := segment{fileNumber: fileNumber, start: header.number, fileBytes: info.Size()}
		if !isValid && r.isSalvaging {
			if header, isValid, err = r.findFirstValidFrame(found); err != nil {
				return err
			}
			// At least one frame of the file is lost, so no other file starts with that number.
			found.start = max(header.number, 1) - 1
		}
		switch {
		case !isValid:
			r.tornSegments = append(r.tornSegments, found)
		case header.version > formatVersion:
			return fmt.Errorf("%s has format version %d, expected at most %d", name, header.version, formatVersion)
		case len(r.candidates) > 0 && header.logID != r.writer.logID:
			return fmt.Errorf("%w: %s belongs to another log", ErrDamaged, name)
		default:
			r.writer.logID = header.logID
			r.candidates = append(r.candidates, found)
		}
	}
	slices.SortStableFunc(r.candidates, func(a, b segment) int { return cmp.Compare(a.start, b.start) })
	r.removeSupersededCandidates()
	return nil
}

// findLastFrame returns the header of the last complete frame, or a zero header if there is none.
func (r *recovery) findLastFrame() (frameHeader, error) {
	var lastHeader frameHeader
	for len(r.candidates) > 0 && lastHeader.number == 0 {
		last := r.candidates[len(r.candidates)-1]
		if _, err := r.scanSegment(&last, math.MaxUint64, func(frame frame, _ int64) error {
			lastHeader = frame.frameHeader
			return nil
		}); err != nil {
			return frameHeader{}, err
		}
		if lastHeader.number == 0 {
			r.candidates = r.candidates[:len(r.candidates)-1]
			r.tornSegments = append(r.tornSegments, last)
		}
	}
	return lastHeader, nil
}

// scanSegment visits the consecutive valid frames of scanned with numbers below endNumber. It sets
// scanned.usedBytes and returns the bytes after those frames.
func (r *recovery) scanSegment(
	scanned *segment,
	endNumber uint64,
	visit func(frame frame, offset int64) error,
) ([]byte, error) {
	data, err := r.readFileRange(scanned.fileNumber, 0, scanned.fileBytes)
	if err != nil {
		return nil, err
	}
	scanned.usedBytes = 0
	for number := scanned.start; number < endNumber; number++ {
		frame, skippedBytes, isFound := r.findNextFrame(data, number)
		if !isFound || frame.number >= endNumber {
			break
		}
		number = frame.number
		scanned.usedBytes += skippedBytes
		data = data[skippedBytes:]
		if err := visit(frame, scanned.usedBytes); err != nil {
			return nil, err
		}
		scanned.usedBytes += frame.getFrameBytes()
		data = data[min(frame.getFrameBytes(), int64(len(data))):]
	}
	return data, nil
}

// checkNoLaterFrame searches data for proof that the frame after the last complete one was synced.
// A frame is written only after its predecessor is durable, so any later header is such proof.
func (r *recovery) checkNoLaterFrame(searched segment, data []byte) error {
	for ; len(data) > 0; data = data[min(blockBytes, len(data)):] {
		header, isValid := decodeFrameHeader(data)
		if isValid && (r.syncCount == 0 || header.logID == r.writer.logID) && header.number > r.syncCount+1 {
			return fmt.Errorf("%w: frame %d is invalid, but %s holds frame %d",
				ErrDamaged, r.syncCount+1, r.getSegmentPath(searched.fileNumber), header.number)
		}
	}
	return nil
}

func (r *recovery) replaySegments(firstLiveNumber uint64) error {
	firstLive, isFound := findSegment(r.candidates, firstLiveNumber)
	if !isFound && (!r.isSalvaging || firstLive == len(r.candidates)) {
		return fmt.Errorf("%w: no segment starts with frame %d", ErrDamaged, firstLiveNumber)
	}
	r.writer.freeSegments = slices.Clone(r.candidates[:firstLive])
	r.segments = r.candidates[firstLive:]
	nextNumber := firstLiveNumber
	for i := range r.segments {
		live, isLast := &r.segments[i], i == len(r.segments)-1
		live.missingFrameCount = live.start - nextNumber
		endNumber := r.syncCount + 1
		if !isLast {
			endNumber = r.segments[i+1].start
		}
		tail, err := r.scanSegment(live, endNumber, func(frame frame, offset int64) error {
			if frame.number != nextNumber {
				r.recordGap(frame.firstIndex, location{segmentStart: live.start, offset: offset})
			}
			nextNumber, r.lastFrame, r.lastFrameOffset = frame.number+1, frame, offset
			return r.replayFrame(frame, live.start, offset)
		})
		switch {
		case err != nil:
			return err
		case !r.isSalvaging && (nextNumber != endNumber || live.usedBytes == 0):
			return fmt.Errorf("%w: frame %d at offset %d of %s is invalid or missing",
				ErrDamaged, nextNumber, live.usedBytes, r.getSegmentPath(live.fileNumber))
		case isLast:
			if err := r.checkNoLaterFrame(*live, tail); err != nil {
				return err
			}
		}
	}
	if r.isHardStateLost {
		return fmt.Errorf("%w: no hard state follows the last invalid frame", ErrDamaged)
	}
	r.extendToTrimPoint()
	lastIndex := r.firstIndex + uint64(len(r.locations)) - 1
	if r.firstIndex == 0 || r.firstIndex-1 > r.snapshot.Index || lastIndex < r.snapshot.Index ||
		lastIndex == math.MaxUint64 {
		return fmt.Errorf(
			"%w: entries %d to %d do not adjoin trim point %d",
			ErrDamaged,
			r.firstIndex,
			lastIndex,
			r.snapshot.Index,
		)
	}
	r.locations = r.locations[r.snapshot.Index+1-r.firstIndex:]
	r.dropUnusedReplacementsLocked()
	for _, replacement := range r.replacements {
		r.updateLocationLocked(replacement)
	}
	return nil
}

func (r *recovery) replayFrame(frame frame, segmentStart uint64, offset int64) error {
	if frame.firstIndex < r.firstIndex+uint64(len(r.locations)) {
		maps.DeleteFunc(r.replacements, func(index uint64, _ Entry) bool { return index >= frame.firstIndex })
	}
	if frame.firstIndex >= r.firstIndex && frame.firstIndex-r.firstIndex <= uint64(len(r.locations)) {
		r.locations = r.locations[:frame.firstIndex-r.firstIndex]
	} else {
		r.firstIndex, r.locations = frame.firstIndex, r.locations[:0]
	}
	offset += frameHeaderBytes
	for _, record := range frame.records {
		recordBytes := getRecordBytes(record.Entry)
		switch {
		case record.recordType == snapshotRecord:
			r.snapshot = Snapshot{Index: record.Index, Term: record.Term, Data: slices.Clone(record.Data)}
		case record.recordType == hardStateRecord:
			r.hardState = slices.Clone(record.Data)
			r.isHardStateLost = false
		case record.recordType == entryRecord && record.Index < frame.firstIndex:
			record.Data = slices.Clone(record.Data)
			r.replacements[record.Index] = record.Entry
		case record.recordType == entryRecord && record.Index == r.firstIndex+uint64(len(r.locations)):
			r.locations = append(r.locations,
				location{record.Term, record.Digest, segmentStart, offset, recordBytes, record.Kind})
		default:
			return fmt.Errorf("%w: frame %d has an unexpected record of type %d and index %d",
				ErrDamaged, frame.number, record.recordType, record.Index)
		}
		offset += recordBytes
	}
	return nil
}

// prepareForWriting removes the torn files, whose frame number will be used again, and makes the log durable.
func (r *recovery) prepareForWriting() error {
	for _, torn := range slices.Concat(r.supersededSegments, r.tornSegments) {
		if r.isSalvaging && torn.start == 0 {
			continue // It may be a live segment whose first header is damaged.
		}
		if err := r.fs.Remove(r.getSegmentPath(torn.fileNumber)); err != nil {
			return err
		}
	}
	if err := durable.SyncDirectory(r.fs, r.directory); err != nil || len(r.segments) == 0 {
		return err
	}
	if err := r.openForWriting(r.segments[len(r.segments)-1].fileNumber); err != nil {
		return err
	}
	return r.repeatLastSync()
}

// repeatLastSync writes the last frame and the end marker again, because the caller may now acknowledge that frame.
// A sync alone does not suffice: after a failed one, Linux keeps the unwritten pages readable and marks them clean.
// Each earlier frame was durable before its successor was written, and so was the frame of the end marker.
func (r *recovery) repeatLastSync() error {
	if r.syncCount < r.endMarkerAtOpen {
		return nil // The marker is the evidence of the lost frames.
	}
	if r.syncCount > r.endMarkerAtOpen {
		buffer := r.writer.getBuffer(r.lastFrame.getFrameBytes())
		r.lastFrame.encode(buffer)
		if err := r.writer.writeDurably(buffer, r.lastFrameOffset); err != nil {
			return err
		}
	}
	return r.writeEndMarker(r.syncCount)
}
