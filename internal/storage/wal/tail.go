package wal

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// The tail is what follows the last frame that Open keeps. Its first frame is invalid. The part that the end marker
// covers, or whose copies are not provably incomplete, is lost. The rest is torn. It is uncertain instead if the marker
// is damaged, or comes from a release that replied after the frame alone.

// Position identifies an entry.
type Position struct{ Term, Index uint64 }

// LogEnd has the highest term and the last index of a log, and the digest of the entry at that index.
type LogEnd struct {
	Position
	Digest uint64
}

func mergePositions(a, b Position) Position {
	return Position{Term: max(a.Term, b.Term), Index: max(a.Index, b.Index)}
}

// GetLostTail returns the end of the marked or copied frames that Open has found missing since the last
// ResolveUncertainTail, or zero. GetUncertainTail includes it. Digest is zero if no single loss covers the others.
func (l *Log) GetLostTail() LogEnd {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.resolvedNumber != 0 {
		return LogEnd{}
	}
	return l.lostTail
}

// GetUncertainTail describes the entries in the tails that Open has discarded since the last ResolveUncertainTail, as
// far as a header has survived. Each frame contributes its last entry with the highest term. The result has the highest
// term and the highest index of those. It is zero without such entries.
func (l *Log) GetUncertainTail() Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.resolvedNumber != 0 {
		return Position{}
	}
	return l.uncertainTail
}

// ResolveUncertainTail clears GetUncertainTail and GetLostTail. That becomes durable with an end marker that covers the
// next frame.
func (l *Log) ResolveUncertainTail() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.uncertainTail.Index != 0 && l.resolvedNumber == 0 {
		l.resolvedNumber, l.hasPendingChanges = l.getNextNumberLocked(), true
	}
}

type lateHeader struct {
	foundHeader
	fileNumber uint64
}

// findLastFrame returns the header of the last frame that is valid, and whose predecessors are valid or known to have
// been durable. It is zero if there is none.
func (r *recovery) findLastFrame() (last frameHeader, err error) {
	r.durableNumber = r.endMarkerAtOpen
	var valid []frameHeader
	for _, candidate := range slices.Backward(r.candidates) {
		data, err := r.scanSegment(&candidate, math.MaxUint64, func(frame frame, _ int64) error {
			valid = append(valid, frame.frameHeader)
			if slices.ContainsFunc(frame.records, isSealRecord) {
				r.sealNumbers = append(r.sealNumbers, frame.number)
			}
			return nil
		})
		if err != nil {
			return last, err
		}
		if r.recordHeaders(candidate, data); candidate.usedBytes > 0 && candidate.start <= r.durableNumber {
			break
		}
	}
	// The oldest file is recycled next, and keeps its first header if that block was not written.
	for _, searched := range slices.Concat(r.tornSegments, r.candidates[:min(1, max(len(r.candidates)-1, 0))]) {
		data, err := r.readFileRange(searched.fileNumber, 0, searched.fileBytes)
		if err != nil {
			return last, err
		}
		r.recordHeaders(searched, data)
	}
	slices.SortStableFunc(valid, func(a, b frameHeader) int { return cmp.Compare(a.number, b.number) })
	for _, header := range valid {
		if header.number == last.number+1 && header.previousChecksum == last.checksum ||
			header.number > last.number+1 && header.number-1 <= r.durableNumber {
			last = header
		}
	}
	return last, nil
}

func isSealRecord(stored record) bool {
	return stored.recordType == hardStateRecord && stored.Kind == sealKind
}

func (r *recovery) recordHeaders(searched segment, data []byte) {
	for header := range findHeaders(data) {
		if header.logID == r.logID || len(r.candidates) == 0 {
			r.durableNumber = max(r.durableNumber, header.durableNumber)
			r.highestNumber = max(r.highestNumber, header.number)
			if header.number > r.requiredNumberAtOpen {
				r.lateHeaders = append(r.lateHeaders, lateHeader{header, searched.fileNumber})
			}
		}
	}
}

// classifyTail separates the tail from the log, and records its entries as lost or uncertain.
func (r *recovery) classifyTail(marker storedMarker) error {
	isDescribed := marker.IsDescribed && r.syncCount > 0
	// Only Salvage finds the valid frames of a file whose first frame is invalid.
	if r.durableNumber > r.syncCount && r.highestNumber > r.syncCount+1 && (!isDescribed || !r.isSalvaging) {
		return fmt.Errorf("%w: frame %d is invalid, but the frames up to %d were durable",
			ErrDamaged, r.syncCount+1, r.durableNumber)
	}
	count, _ := findSegment(r.candidates, r.syncCount+1)
	r.candidates, r.tornSegments = r.candidates[:count], append(r.tornSegments, r.candidates[count:]...)
	r.lateHeaders = slices.DeleteFunc(r.lateHeaders, func(header lateHeader) bool { return header.number <= r.syncCount })
	copiedNumber, copiedEnd := r.findLostCopies(marker)
	r.endMarkerAtOpen = max(r.endMarkerAtOpen, copiedNumber)
	// A digest comes from a stamp, which describes the whole log.
	if isDescribed && marker.number > r.syncCount && copiedEnd.Digest == 0 {
		r.recordLostTail(marker.End)
	}
	if copiedEnd.Index != 0 {
		r.recordLostTail(copiedEnd)
	}
	if r.isTailTorn = marker.hasSecondWrites() && marker.isCertainlyLast(); r.isTailTorn {
		return nil
	}
	var unmarked Position
	for _, header := range r.lateHeaders {
		unmarked = mergePositions(unmarked, header.highest)
	}
	// A marker that describes a frame is followed by one for a later frame that is no seal, and only once that is
	// durable. If that write was merely torn, such a frame is intact.
	nextNumber := marker.number + 1
	for slices.Contains(r.sealNumbers, nextNumber) {
		nextNumber++
	}
	if marker.hasSecondWrites() && marker.IsDescribed && nextNumber == r.syncCount+1 && unmarked.Index != 0 {
		r.recordLostTail(LogEnd{Position: unmarked})
	}
	r.uncertainTail = mergePositions(r.uncertainTail, unmarked)
	return nil
}

// mergeEnds keeps the digest of an end that covers the other.
func mergeEnds(earlier, later LogEnd) LogEnd {
	switch merged := mergePositions(earlier.Position, later.Position); merged {
	case later.Position:
		return later
	case earlier.Position:
		return earlier
	default:
		return LogEnd{Position: merged}
	}
}

func (r *recovery) recordLostTail(end LogEnd) {
	r.lostTail, r.uncertainTail = mergeEnds(r.lostTail, end), mergePositions(r.uncertainTail, end.Position)
}

// eraseTail overwrites the tail's headers in the last segment, and removes its other files.
func (r *recovery) eraseTail() error {
	var active segment
	if len(r.segments) > 0 {
		active = r.segments[len(r.segments)-1]
	}
	var removed []uint64
	for _, torn := range slices.Concat(r.supersededSegments, r.tornSegments) {
		if !r.isSalvaging || torn.start != 0 { // Otherwise it may be a live segment whose first header is damaged.
			removed = append(removed, torn.fileNumber)
		}
	}
	endOffset := active.usedBytes
	for _, header := range r.lateHeaders {
		if header.fileNumber == active.fileNumber {
			endOffset = max(endOffset, header.blockOffset+blockBytes)
		} else if !slices.ContainsFunc(r.segments, func(live segment) bool { return live.fileNumber == header.fileNumber }) {
			removed = append(removed, header.fileNumber)
		}
	}
	if endOffset > active.usedBytes {
		err := r.writeToSegment(active.fileNumber, allocateAligned(endOffset-active.usedBytes), active.usedBytes)
		if err != nil {
			return err
		}
	}
	if len(removed) == 0 {
		return nil
	}
	r.writer.freeSegments = slices.DeleteFunc(r.writer.freeSegments, func(free segment) bool {
		return slices.Contains(removed, free.fileNumber)
	})
	slices.Sort(removed)
	for _, fileNumber := range slices.Compact(removed) {
		if err := r.fs.Remove(r.getSegmentPath(fileNumber)); err != nil {
			return err
		}
	}
	return durable.SyncDirectory(r.fs, r.directory)
}
