package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// MaxDataBytes limits Entry.Data, Snapshot.Data and the hard state.
const MaxDataBytes = 256 << 20

const (
	defaultSegmentBytes = 16 << 20
	defaultMaxFreeBytes = 512 << 20
	// defaultMaxCopyBytes take a cloud disk about as long as the sync of an end marker (journal/stamped-copy.md).
	defaultMaxCopyBytes = 256 << 10
)

var (
	// ErrDamaged reports that data which had been synced is missing or fails its checksum.
	ErrDamaged = errors.New("write-ahead log is damaged")
	// ErrCompacted reports an index that was trimmed.
	ErrCompacted = errors.New("index precedes the first index of the write-ahead log")
	// ErrUnavailable reports an index that has not been appended.
	ErrUnavailable = errors.New("index exceeds the last index of the write-ahead log")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("write-ahead log is closed")
)

// Entry is one element of the log. Term, Kind, Digest and Data are opaque to this package.
type Entry struct {
	Index  uint64
	Term   uint64
	Kind   uint8
	Digest uint64
	Data   []byte
}

// Snapshot is the trim point: the log holds the entries after Index. Data is opaque.
type Snapshot struct {
	Index uint64
	Term  uint64
	Data  []byte
}

// Options configures Open. The zero value is valid.
type Options struct {
	// SegmentBytes is the size at which a segment is full. The default is 16 MiB.
	SegmentBytes int64
	// MaxFreeBytes limits the trimmed segment files kept for recycling. The default is 512 MiB.
	MaxFreeBytes int64
	// CacheBytes is the size of the most recent synced entries that ReadEntries serves from memory.
	// The default is 0. Unsynced entries are always served from memory.
	CacheBytes int64
	// MaxCopyBytes limits a FrameCopy, and is an eighth of the ring that holds them. The default is 256 KiB.
	MaxCopyBytes int64
	// testPreallocationBytes, unless 0, replaces preallocationBytes, and applies without direct I/O too.
	testPreallocationBytes int64
}

// location is the in-memory index of one entry. It is pointer-free.
type location struct {
	term, digest uint64
	// segmentStart is the first frame number of the segment that holds the record. It and offset
	// are unset until Sync assigns the entry to a frame.
	segmentStart uint64
	offset       int64
	recordBytes  int64
	kind         uint8
}

// Log is an open write-ahead log.
type Log struct {
	fs            vfs.FS
	directory     string
	options       Options
	directoryLock io.Closer
	// The fields up to skippedFiles are immutable after Open.
	logID                uint64
	copySlotBytes        int64
	repairedBlockCount   int
	restoredFrameCount   int
	endMarkerAtOpen      uint64
	requiredNumberAtOpen uint64
	summaryAtOpen        Summary
	skippedFiles         []unreadableFile

	// ioMutex is held shared during each write, and exclusively by Close. It is acquired first.
	ioMutex sync.RWMutex
	// openMutex keeps two writes from creating the same file.
	openMutex sync.Mutex
	endMarker endMarkerWriter

	// mutex guards the fields below and is never held during I/O.
	mutex  sync.Mutex
	err    error
	writer writer
	ring   copyRing
	// uncertainTail and lostTail are stored in each end marker below resolvedNumber, or in all while that is zero.
	uncertainTail  Position
	lostTail       LogEnd
	resolvedNumber uint64
	hardState      []byte
	snapshot       Snapshot
	// locations[i] describes entry snapshot.Index+1+i.
	locations []location
	// cachedEntries is a suffix of the log that includes every entry not yet on disk.
	cachedEntries []Entry
	cachedBytes   int64
	// segments lists the live segments, oldest first.
	segments  []segment
	syncCount uint64
	// firstPendingIndex is the first index that no frame holds in its current version.
	firstPendingIndex uint64
	// hasPendingChanges reports a change since the last frame was planned.
	hasPendingChanges bool
	// replacements holds the entries passed to ReplaceEntry, by index.
	replacements map[uint64]Entry
	// pendingReplacements lists the indexes passed to ReplaceEntry since the last frame was planned.
	pendingReplacements []uint64
}

// Append adds entries, whose indexes must be consecutive. The first index may be anywhere from
// GetFirstIndex to GetLastIndex+1; the entries at and after it are replaced. The log retains each
// Data slice, so the caller must not modify it afterwards.
func (l *Log) Append(entries []Entry) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil || len(entries) == 0 {
		return l.err
	}
	firstIndex := entries[0].Index
	for i, entry := range entries {
		if expected := firstIndex + uint64(i); entry.Index != expected {
			return fmt.Errorf("entries[%d].Index is %d, expected %d", i, entry.Index, expected)
		}
		if err := checkDataSize("Entry.Data", entry.Data); err != nil {
			return err
		}
	}
	if firstIndex == 0 {
		return fmt.Errorf("append at index 0: %w", ErrCompacted)
	}
	if err := l.checkIndexLocked(firstIndex - 1); err != nil {
		return fmt.Errorf("append at index %d: %w", firstIndex, err)
	}
	l.truncateLocked(firstIndex - 1)
	for _, entry := range entries {
		recordBytes := getRecordBytes(entry)
		l.locations = append(l.locations, location{
			term: entry.Term, digest: entry.Digest, recordBytes: recordBytes, kind: entry.Kind,
		})
		l.cachedBytes += recordBytes
	}
	l.cachedEntries = append(l.cachedEntries, entries...)
	return nil
}

// Truncate removes the entries after lastIndex.
func (l *Log) Truncate(lastIndex uint64) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkIndexLocked(lastIndex); err != nil {
		return err
	}
	l.truncateLocked(lastIndex)
	return nil
}

// SetHardState replaces the opaque hard state with a copy of hardState.
func (l *Log) SetHardState(hardState []byte) error {
	if err := checkDataSize("hardState", hardState); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil {
		return l.err
	}
	l.hardState = append([]byte(nil), hardState...)
	l.hasPendingChanges = true
	return nil
}

// Trim records snapshot and removes the entries up to and including snapshot.Index, which must be
// from GetFirstIndex-1 to GetLastIndex. The log retains snapshot.Data.
func (l *Log) Trim(snapshot Snapshot) error {
	if err := checkDataSize("Snapshot.Data", snapshot.Data); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkIndexLocked(snapshot.Index); err != nil {
		return err
	}
	for len(l.cachedEntries) > 0 && l.cachedEntries[0].Index <= snapshot.Index {
		l.evictOldestLocked()
	}
	l.locations = l.locations[snapshot.Index-l.snapshot.Index:]
	l.snapshot = snapshot
	l.dropUnusedReplacementsLocked()
	l.firstPendingIndex = max(l.firstPendingIndex, snapshot.Index+1)
	l.hasPendingChanges = true
	return nil
}

// Reset records snapshot and removes all entries, so that the next index is snapshot.Index+1.
// It keeps the hard state. The log retains snapshot.Data.
func (l *Log) Reset(snapshot Snapshot) error {
	if err := checkDataSize("Snapshot.Data", snapshot.Data); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil {
		return l.err
	}
	l.truncateLocked(l.snapshot.Index)
	l.snapshot = snapshot
	l.firstPendingIndex = snapshot.Index + 1
	l.hasPendingChanges = true
	return nil
}

// SetSizes replaces Options.SegmentBytes and Options.CacheBytes, for the later frames.
func (l *Log) SetSizes(segmentBytes, cacheBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.options.SegmentBytes, l.options.CacheBytes = roundUpToBlock(cmp.Or(segmentBytes, defaultSegmentBytes)), cacheBytes
}

// GetHardState returns the last hard state, or nil. The caller must not modify it.
func (l *Log) GetHardState() []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.hardState
}

// GetSnapshot returns the trim point, which is zero in a new log. The caller must not modify Data.
func (l *Log) GetSnapshot() Snapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.snapshot
}

// GetFirstIndex returns the index after the trim point.
func (l *Log) GetFirstIndex() uint64 {
	return l.GetSnapshot().Index + 1
}

// GetLastIndex returns the index of the last entry, or of the trim point if there is no entry.
func (l *Log) GetLastIndex() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getLastIndexLocked()
}

// GetTerm returns the term of the entry or trim point at index, without I/O.
func (l *Log) GetTerm(index uint64) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkIndexLocked(index); err != nil {
		return 0, err
	}
	if index == l.snapshot.Index {
		return l.snapshot.Term, nil
	}
	return l.getLocationLocked(index).term, nil
}

// GetDigest returns the digest of the entry at index, without I/O. It returns false if there is no such entry.
func (l *Log) GetDigest(index uint64) (uint64, bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.hasEntryLocked(index) {
		return 0, false
	}
	return l.getLocationLocked(index).digest, true
}

// GetKind returns the kind of the entry at index, without I/O.
func (l *Log) GetKind(index uint64) (uint8, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.checkIndexLocked(index); err != nil {
		return 0, err
	}
	if index == l.snapshot.Index {
		return 0, ErrCompacted
	}
	return l.getLocationLocked(index).kind, nil
}

// GetSyncCount returns the number of consecutive durable frames since the log was created: 0 for an
// empty directory, and one more after each Sync that had changes to write. It persists across restarts.
func (l *Log) GetSyncCount() uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.syncCount
}

// GetBytesAfter returns the disk space that a log trimmed to index would occupy, in whole segments.
func (l *Log) GetBytesAfter(index uint64) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var totalBytes int64
	for _, live := range l.segments[l.findFirstSegmentLocked(max(index, l.snapshot.Index)+1):] {
		totalBytes += live.usedBytes
	}
	return totalBytes
}

// Close releases the files. It does not write the changes made since the last Sync.
func (l *Log) Close() error {
	l.ioMutex.Lock()
	defer l.ioMutex.Unlock()
	l.mutex.Lock()
	wasClosed := errors.Is(l.err, ErrClosed)
	l.err = ErrClosed
	outputs := slices.Concat(l.writer.idleOutputs, l.ring.idleOutputs)
	l.mutex.Unlock()
	if wasClosed {
		return nil
	}
	err := l.endMarker.closeFile()
	for _, output := range outputs {
		err = errors.Join(err, output.closeFile())
	}
	return errors.Join(err, l.directoryLock.Close())
}

func checkDataSize(name string, data []byte) error {
	if len(data) > MaxDataBytes {
		return fmt.Errorf("%s has %d bytes, the limit is %d", name, len(data), MaxDataBytes)
	}
	return nil
}

// checkIndexLocked returns nil if the log is usable and index is an entry or the trim point.
func (l *Log) checkIndexLocked(index uint64) error {
	switch {
	case l.err != nil:
		return l.err
	case index < l.snapshot.Index:
		return ErrCompacted
	case index > l.getLastIndexLocked():
		return ErrUnavailable
	}
	return nil
}

func (l *Log) hasEntryLocked(index uint64) bool {
	return index > l.snapshot.Index && index <= l.getLastIndexLocked()
}

func (l *Log) getLastIndexLocked() uint64 {
	return l.snapshot.Index + uint64(len(l.locations))
}

func (l *Log) getLocationLocked(index uint64) *location {
	return &l.locations[index-l.snapshot.Index-1]
}

func (l *Log) getFirstCachedIndexLocked() uint64 {
	return l.getLastIndexLocked() + 1 - uint64(len(l.cachedEntries))
}

func (l *Log) truncateLocked(lastIndex uint64) {
	for last := len(l.cachedEntries) - 1; last >= 0 && l.cachedEntries[last].Index > lastIndex; last-- {
		l.cachedBytes -= getRecordBytes(l.cachedEntries[last])
		l.cachedEntries[last] = Entry{}
		l.cachedEntries = l.cachedEntries[:last]
	}
	l.locations = l.locations[:lastIndex-l.snapshot.Index]
	l.dropUnusedReplacementsLocked()
	l.firstPendingIndex = min(l.firstPendingIndex, lastIndex+1)
	l.hasPendingChanges = true
}

func (l *Log) evictOldestLocked() {
	l.cachedBytes -= getRecordBytes(l.cachedEntries[0])
	l.cachedEntries[0] = Entry{}
	l.cachedEntries = l.cachedEntries[1:]
}
