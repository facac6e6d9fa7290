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

// Open opens the log in directory, or creates an empty one. It repairs each frame whose damage lies within one block,
// or which has a complete copy.
// The log ends before the first other invalid frame, unless a later header or the end marker proves that this frame was
// durable. If such a frame has a successor, the error wraps ErrDamaged, and the segment files are left unchanged.
//
// Callers detect the loss of the last frames by comparing GetSyncCount with GetRequiredNumber, and with GetLostTail and
// GetUncertainTail.
func Open(fs vfs.FS, directory string, options Options) (*Log, error) {
	return new(recovery).openLog(fs, directory, options, nil)
}

func (r *recovery) openLog(fs vfs.FS, directory string, options Options, skipped []unreadableFile) (*Log, error) {
	if options.SegmentBytes < 0 || options.MaxFreeBytes < 0 || options.CacheBytes < 0 || options.MaxCopyBytes < 0 {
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
		skippedFiles:  skipped,
		copySlotBytes: max(minCopyBytes, roundUpToBlock(cmp.Or(options.MaxCopyBytes, defaultMaxCopyBytes))),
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
	// durableNumber is the last frame that the end marker or any header proves durable, and highestNumber the last one
	// with a valid header.
	durableNumber, highestNumber uint64
	// lateHeaders include all headers of the frames that can be in the tail.
	lateHeaders []lateHeader
	copies      storedCopies
	// sealNumbers lists the valid seals among the last frames.
	sealNumbers []uint64
	// isTailTorn reports that the headers of the tail add nothing to the end marker.
	isTailTorn bool
	// rewrites are the repaired blocks and the frames after durableNumber.
	rewrites []rewrite

	// isSalvaging skips the invalid frames that precede a valid one, and lists them in gaps.
	isSalvaging bool
	gaps        []Gap
	// isHardStateLost reports that no hard state has followed the last gap.
	isHardStateLost bool
}

// rewrite is data that Open writes to a segment again.
type rewrite struct {
	fileNumber uint64
	offset     int64
	data       []byte
}

func (r *recovery) recoverLog() error {
	marker, err := r.readEndMarker()
	if err != nil {
		return err
	}
	if err := r.listSegments(marker.logID); err != nil {
		return err
	}
	if marker.logID != r.logID {
		marker = storedMarker{}
	}
	if r.endMarkerAtOpen = marker.number; !marker.IsDescribed {
		r.requiredNumberAtOpen = marker.number
	}
	r.uncertainTail, r.lostTail = marker.highest, marker.LostTail
	if r.copies, err = r.readCopies(marker); err != nil {
		return err
	}
	lastHeader, err := r.findLastFrame()
	if err != nil {
		return err
	}
	r.syncCount, r.writer.durableChecksum = lastHeader.number, lastHeader.checksum
	r.writer.hasOlderVersion = lastHeader.version < formatVersion
	if err := r.classifyTail(marker); err != nil {
		return err
	}
	if r.syncCount == 0 {
		var logID [8]byte
		_, _ = rand.Read(logID[:]) // crypto/rand.Read never returns an error.
		r.logID, r.endMarkerAtOpen, r.requiredNumberAtOpen = binary.LittleEndian.Uint64(logID[:]), 0, 0
		r.uncertainTail, r.lostTail = Position{}, LogEnd{}
		marker.Summary = Summary{}
	} else if err := r.replaySegments(lastHeader.firstLiveNumber); err != nil {
		return err
	}
	r.summaryAtOpen, r.endMarker.summary = marker.Summary, marker.Summary
	r.firstPendingIndex = r.getLastIndexLocked() + 1
	if err := r.checkSkippedFiles(marker.firstLiveNumber); err != nil {
		return err
	}
	return r.prepareForWriting()
}

// listSegments is given the logID of the end marker, or zero.
func (r *recovery) listSegments(markerLogID uint64) error {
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
		header, isValid, err := r.readFirstHeader(fileNumber, info.Size(), markerLogID)
		if err != nil {
			return err
		}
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
		case len(r.candidates) > 0 && header.logID != r.logID:
			return fmt.Errorf("%w: %s belongs to another log", ErrDamaged, name)
		default:
			r.logID = header.logID
			r.candidates = append(r.candidates, found)
		}
	}
	slices.SortStableFunc(r.candidates, func(a, b segment) int { return cmp.Compare(a.start, b.start) })
	r.removeSupersededCandidates()
	return nil
}

// scanSegment visits the consecutive valid frames of scanned with numbers below endNumber. It sets
// scanned.usedBytes and returns the contents of the file.
func (r *recovery) scanSegment(
	scanned *segment,
	endNumber uint64,
	visit func(frame frame, offset int64) error,
) ([]byte, error) {
	contents, err := r.readFileRange(scanned.fileNumber, 0, scanned.fileBytes)
	if err != nil {
		return nil, err
	}
	data := contents
	scanned.usedBytes = 0
	var previous frameHeader
	for number := scanned.start; number < endNumber; number++ {
		frame, skippedBytes, isFound := r.findNextFrame(data, number)
		if (!isFound || frame.number > number) && number > scanned.start {
			if copied, isCopied := r.copies.findSuccessor(previous); isCopied {
				frame, skippedBytes, isFound = copied, 0, true
			}
		}
		if !isFound || frame.number >= endNumber {
			break
		}
		number, previous = frame.number, frame.frameHeader
		scanned.usedBytes += skippedBytes
		data = data[skippedBytes:]
		if err := visit(frame, scanned.usedBytes); err != nil {
			return nil, err
		}
		scanned.usedBytes += frame.getFrameBytes()
		data = data[min(frame.getFrameBytes(), int64(len(data))):]
	}
	return contents, nil
}

func (r *recovery) replaySegments(firstLiveNumber uint64) error {
	firstLive, isFound := findSegment(r.candidates, firstLiveNumber)
	if !isFound && (!r.isSalvaging || firstLive == len(r.candidates)) {
		return fmt.Errorf("%w: no segment starts with frame %d", ErrDamaged, firstLiveNumber)
	}
	r.writer.freeSegments = slices.Clone(r.candidates[:firstLive])
	r.segments = r.candidates[firstLive:]
	nextNumber := firstLiveNumber
	var previousChecksum uint32
	for i := range r.segments {
		live, isLast := &r.segments[i], i == len(r.segments)-1
		live.missingFrameCount = live.start - nextNumber
		endNumber := r.syncCount + 1
		if !isLast {
			endNumber = r.segments[i+1].start
		}
		_, err := r.scanSegment(live, endNumber, func(frame frame, offset int64) error {
			if frame.number != nextNumber {
				r.recordGap(frame.firstIndex, location{segmentStart: live.start, offset: offset})
			} else if frame.number > firstLiveNumber && frame.previousChecksum != previousChecksum {
				return fmt.Errorf("%w: frame %d follows another version of frame %d", ErrDamaged, nextNumber, nextNumber-1)
			}
			nextNumber, previousChecksum = frame.number+1, frame.checksum
			r.planRewrite(frame, live.fileNumber, offset)
			return r.replayFrame(frame, live.start, offset)
		})
		switch {
		case err != nil:
			return err
		case !r.isSalvaging && (nextNumber != endNumber || live.usedBytes == 0):
			return fmt.Errorf("%w: frame %d at offset %d of %s is invalid or missing",
				ErrDamaged, nextNumber, live.usedBytes, r.getSegmentPath(live.fileNumber))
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
	for i := range r.gaps {
		r.gaps[i].EndIndex = min(r.gaps[i].EndIndex, frame.firstIndex)
	}
	offset += frame.getHeaderBytes()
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

// planRewrite keeps a repaired block, a restored frame, or a frame that is not known to be durable: the caller may now
// acknowledge it. A sync alone does not suffice: after a failed one, Linux keeps the unwritten pages readable and marks
// them clean.
func (r *recovery) planRewrite(frame frame, fileNumber uint64, offset int64) {
	switch {
	case frame.isFromCopy:
		r.restoredFrameCount++
	case frame.repairedBlock != nil:
		r.repairedBlockCount++
	case frame.number <= r.durableNumber:
		return
	}
	data := allocateAligned(frame.getFrameBytes())
	if copy(data, frame.encoded); frame.hasParity() {
		frame.addRedundancy(data)
	}
	if frame.number <= r.durableNumber && !frame.isFromCopy {
		start := *frame.repairedBlock * blockBytes
		offset, data = offset+start, data[start:start+blockBytes]
	}
	r.rewrites = append(r.rewrites, rewrite{fileNumber, offset, data})
}

// prepareForWriting makes the log durable, and then erases the frames after it, whose numbers will be used again.
func (r *recovery) prepareForWriting() error {
	for _, planned := range r.rewrites {
		if err := r.writeToSegment(planned.fileNumber, planned.data, planned.offset); err != nil {
			return err
		}
	}
	if err := durable.SyncDirectory(r.fs, r.directory); err != nil {
		return err
	}
	// The headers of the tail outlast the write of the marker only if it records them. Beside a torn marker, they would
	// pass as those of lost frames.
	steps := []func() error{r.rewriteEndMarker, r.eraseTail}
	if r.isTailTorn {
		slices.Reverse(steps)
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// rewriteEndMarker keeps a marker beyond the log as the evidence of the lost frames, unless lostTail describes them.
func (r *recovery) rewriteEndMarker() error {
	if r.syncCount < max(r.requiredNumberAtOpen, 1) {
		return nil
	}
	return r.writeEndMarker(r.syncCount, markerPayload{IsAwaited: true})
}
