package wal

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxGapEntryCount limits the entries that one Gap can have held.
const maxGapEntryCount = 1 << 20

// DamagedEntryError is the ErrDamaged of an entry that ReadEntries cannot read. ReplaceEntry repairs it.
type DamagedEntryError struct{ Index uint64 }

func (e DamagedEntryError) Error() string {
	return fmt.Sprintf("%v: entry %d is invalid", ErrDamaged, e.Index)
}

func (e DamagedEntryError) Unwrap() error { return ErrDamaged }

// Gap describes consecutive frames that are invalid or missing.
type Gap struct {
	// HardState is the last hard state before the gap, or nil.
	HardState []byte
	// EndIndex is the first index that the frames after the gap define. The entries below it that the gap
	// added are unreadable and have term 0. Those that the gap overwrote appear in their earlier version.
	EndIndex uint64
}

// Salvage is Open for a log whose hard state and trim point are intact, but which lacks earlier frames.
// The caller must replace or trim every entry that the gaps can have written, unless IsReplaced reports it.
func Salvage(fs vfs.FS, directory string, options Options) (*Log, []Gap, error) {
	var skipped []unreadableFile
	for {
		salvage := recovery{isSalvaging: true}
		log, err := salvage.openLog(fs, directory, options, skipped)
		if file, isUnreadable := errors.AsType[unreadableFile](err); isUnreadable && !salvage.isSkipped(file.fileNumber) {
			skipped = append(skipped, file)
			continue
		}
		if len(skipped) > 0 && errors.Is(err, ErrDamaged) {
			err = fmt.Errorf("%w; without that file: %s", skipped[0], err.Error())
		}
		return log, salvage.gaps, err
	}
}

// ReplaceEntry substitutes entry for the stored one at its index. The next Sync makes that durable.
func (l *Log) ReplaceEntry(entry Entry) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.hasEntryLocked(entry.Index) {
		return fmt.Errorf("replace entry %d: the log holds entries %d to %d",
			entry.Index, l.snapshot.Index+1, l.getLastIndexLocked())
	}
	l.replacements[entry.Index] = entry
	l.updateLocationLocked(entry)
	l.pendingReplacements = append(l.pendingReplacements, entry.Index)
	l.hasPendingChanges = true
	return nil
}

// IsReplaced reports whether the entry at index was passed to ReplaceEntry, before or since the log was opened.
func (l *Log) IsReplaced(index uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isReplaced := l.replacements[index]
	return isReplaced
}

// updateLocationLocked keeps the file offset, because reads and recycling need offsets that grow with the index.
func (l *Log) updateLocationLocked(entry Entry) {
	replaced := l.getLocationLocked(entry.Index)
	replaced.term = entry.Term
	replaced.digest = entry.Digest
	replaced.kind = entry.Kind
}

func (l *Log) dropUnusedReplacementsLocked() {
	maps.DeleteFunc(l.replacements, func(index uint64, _ Entry) bool { return !l.hasEntryLocked(index) })
}

// findNextFrame returns the frame with the given number at the start of data. While salvaging, it
// returns instead the first valid frame with a higher number, and the bytes before it.
func (r *recovery) findNextFrame(data []byte, number uint64) (found frame, skippedBytes int64, isFound bool) {
	for header := range findHeaders(data) {
		if header.logID == r.logID && (header.frameOffset == 0 && header.number == number ||
			r.isSalvaging && header.frameOffset > 0 && header.number > number) {
			if found, isValid := header.decodeOrRepairFrame(data[header.frameOffset:]); isValid {
				return found, header.frameOffset, true
			}
		}
	}
	return frame{}, 0, false
}

// findFirstValidFrame searches a file whose first header is invalid. In a recycled file that frame can be stale, and
// its number then shows that the file is free.
func (r *recovery) findFirstValidFrame(searched segment) (first frameHeader, isFound bool, err error) {
	data, err := r.readFileRange(searched.fileNumber, 0, searched.fileBytes)
	for offset := blockBytes; offset < len(data); offset += blockBytes {
		switch found, isValid := decodeFrame(data[offset:]); {
		case !isValid:
		case !isFound:
			first, isFound = found.frameHeader, true
		case found.logID != first.logID: // The data of an entry imitates a frame.
			return frameHeader{}, false, nil
		}
	}
	return first, isFound, err
}

// recordGap extends the log to endIndex with copies of placeholder, which locates no valid record.
func (r *recovery) recordGap(endIndex uint64, placeholder location) {
	r.gaps = append(r.gaps, Gap{r.hardState, endIndex})
	r.isHardStateLost = true
	if r.firstIndex != 0 {
		nextIndex := r.firstIndex + uint64(len(r.locations))
		r.locations = append(r.locations, repeatLocation(placeholder, nextIndex, endIndex)...)
	}
}

// extendToTrimPoint adds a gap for the first entries, if no valid frame holds them. The segment of an earlier gap may
// have been recycled.
func (r *recovery) extendToTrimPoint() {
	missing := repeatLocation(location{segmentStart: r.segments[0].start}, r.snapshot.Index+1, r.firstIndex)
	if r.isSalvaging && len(missing) > 0 {
		r.gaps = append(r.gaps, Gap{EndIndex: r.firstIndex})
		r.firstIndex -= uint64(len(missing))
		r.locations = append(missing, r.locations...)
	}
}

// repeatLocation returns one copy for each index in [start, end), or none if that exceeds maxGapEntryCount.
func repeatLocation(placeholder location, start, end uint64) []location {
	if end < start || end-start > maxGapEntryCount {
		return nil
	}
	return slices.Repeat([]location{placeholder}, int(end-start))
}
