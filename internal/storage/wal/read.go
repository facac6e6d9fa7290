package wal

import (
	"fmt"
	"maps"
	"slices"
)

// readPlan is a consistent view of a range of entries: a prefix on disk and a suffix in memory.
type readPlan struct {
	locations     []location
	segments      []segment
	cachedEntries []Entry
	replacements  map[uint64]Entry
}

// ReadEntries returns the entries from start up to but excluding end. It returns fewer, but at
// least one, if their Data and record headers exceed maxBytes. It verifies the checksum of each entry
// that it reads from disk. The caller may keep each Data slice and must not modify it.
func (l *Log) ReadEntries(start, end, maxBytes uint64) ([]Entry, error) {
	for {
		plan, err := l.planRead(start, end, maxBytes)
		if err != nil || len(plan.locations) == 0 {
			return plan.cachedEntries, err
		}
		entries, err := l.readFromDisk(start, plan)
		// The files are read without a lock. If the oldest is still live, none was recycled meanwhile.
		if l.isSegmentLive(plan.locations[0].segmentStart) {
			return entries, err
		}
	}
}

func (l *Log) planRead(start, end, maxBytes uint64) (readPlan, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.err != nil:
		return readPlan{}, l.err
	case start <= l.snapshot.Index:
		return readPlan{}, ErrCompacted
	case end > l.getLastIndexLocked()+1:
		return readPlan{}, ErrUnavailable
	case start > end:
		return readPlan{}, fmt.Errorf("start %d exceeds end %d", start, end)
	}
	var totalBytes uint64
	for index := start; index < end; index++ {
		if totalBytes += uint64(l.getLocationLocked(index).recordBytes); totalBytes > maxBytes && index > start {
			end = index
		}
	}
	var plan readPlan
	firstIndex, firstCachedIndex := l.snapshot.Index+1, l.getFirstCachedIndexLocked()
	if start < firstCachedIndex {
		plan.locations = slices.Clone(l.locations[start-firstIndex : min(end, firstCachedIndex)-firstIndex])
		plan.segments = slices.Clone(l.segments)
		plan.replacements = maps.Clone(l.replacements)
	}
	if end > firstCachedIndex {
		plan.cachedEntries = slices.Clone(
			l.cachedEntries[max(start, firstCachedIndex)-firstCachedIndex : end-firstCachedIndex],
		)
	}
	return plan, nil
}

// readFromDisk reads the planned entries with one read for each segment.
func (l *Log) readFromDisk(start uint64, plan readPlan) ([]Entry, error) {
	entries := make([]Entry, 0, len(plan.locations)+len(plan.cachedEntries))
	for locations := plan.locations; len(locations) > 0; {
		count := 1
		for count < len(locations) && locations[count].segmentStart == locations[0].segmentStart {
			count++
		}
		segmentIndex, _ := findSegment(plan.segments, locations[0].segmentStart)
		fileNumber := plan.segments[segmentIndex].fileNumber
		startOffset, last := locations[0].offset&^(blockBytes-1), locations[count-1]
		data, err := l.readFileRange(fileNumber, startOffset, last.offset+last.recordBytes)
		if err != nil {
			return nil, err
		}
		// Entries that are kept would pin the padding between frames, so sparse ranges are copied.
		var recordBytes int64
		for _, location := range locations[:count] {
			recordBytes += location.recordBytes
		}
		isSparse := 2*recordBytes < int64(len(data))
		for _, location := range locations[:count] {
			index := start + uint64(len(entries))
			if replacement, isReplaced := plan.replacements[index]; isReplaced {
				entries = append(entries, replacement)
				continue
			}
			record, isValid := decodeRecord(data[min(location.offset-startOffset, int64(len(data))):])
			if !isValid || record.recordType != entryRecord || record.Index != index || record.Term != location.term {
				return nil, fmt.Errorf("%w at offset %d of %s",
					DamagedEntryError{index}, location.offset, l.getSegmentPath(fileNumber))
			}
			if isSparse {
				record.Data = slices.Clone(record.Data)
			}
			entries = append(entries, record.Entry)
		}
		locations = locations[count:]
	}
	return append(entries, plan.cachedEntries...), nil
}

func (l *Log) isSegmentLive(start uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isLive := findSegment(l.segments, start)
	return isLive
}
