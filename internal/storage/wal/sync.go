package wal

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// A write that extends a file also commits the file system's journal. While frames average at
	// most maxZeroFillFrameBytes, such a write therefore extends the file by about zeroFillBytes, so that the
	// next frames overwrite allocated blocks. For larger frames, writing each byte twice would cost more.
	maxZeroFillFrameBytes = 10 << 10
	zeroFillBytes         = 256 << 10
	// frameAverageWeight is the number of frames that the average mostly reflects.
	frameAverageWeight = 16

	// maxRetainedBufferBytes limits the frame buffer that is kept between syncs.
	maxRetainedBufferBytes = 4 << 20
)

// writer is the state that only Sync uses.
type writer struct {
	logID uint64
	// outputFile is the last segment.
	outputFile
	endMarker outputFile
	// hasOlderVersion starts a new segment, because a reader checks only the version of a first frame.
	hasOlderVersion bool
	// needsNewFile starts a segment in a file with a new, highest number.
	needsNewFile bool
	// freeSegments are files that the last durable frame does not need.
	freeSegments   []segment
	lastFileNumber uint64
	buffer         []byte
	frame          frame
	// meanFrameBytes is a moving average.
	meanFrameBytes int64
	// plan locates frame while isPrepared.
	plan       writePlan
	isPrepared bool
}

// writePlan says where writer.frame goes.
type writePlan struct {
	fileNumber uint64
	offset     int64
	// byteCount includes any zero fill after the frame.
	byteCount int64
	isNewFile bool
}

// PrepareSync fixes the contents of the next Sync without I/O: later changes wait for the Sync after
// it. A caller that syncs on another goroutine uses it to keep a group of changes in one frame. It
// reports whether that Sync has anything to write or an error to return.
func (l *Log) PrepareSync() bool {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.prepareFrameLocked()
	return l.writer.isPrepared || l.err != nil
}

func (l *Log) prepareFrameLocked() {
	if l.err == nil && !l.writer.isPrepared && l.hasPendingChanges {
		l.writer.plan, l.writer.isPrepared = l.planFrameLocked(), true
	}
}

// Sync makes all earlier changes durable, atomically. It does no I/O if there are none. After a
// failure the contents of the disk are unknown, so every later call of the log returns that error.
func (l *Log) Sync() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()

	l.mutex.Lock()
	l.prepareFrameLocked()
	if l.err != nil || !l.writer.isPrepared {
		defer l.mutex.Unlock()
		return l.err
	}
	l.writer.isPrepared = false
	l.mutex.Unlock()

	err := l.writeFrame(l.writer.plan)
	clear(l.writer.frame.records)
	if err == nil {
		l.commitFrame()
		err = l.removeExcessFreeSegment()
	}
	if err != nil {
		return l.recordSyncFailure(err)
	}
	return nil
}

func (l *Log) recordSyncFailure(cause error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.err = fmt.Errorf("sync write-ahead log %s: %w", l.directory, cause)
	return l.err
}

// planFrameLocked moves the pending changes into writer.frame and assigns their file offsets.
func (l *Log) planFrameLocked() writePlan {
	var plan writePlan
	frame := &l.writer.frame
	l.buildFrameLocked()
	if len(l.segments) == 0 || l.writer.hasOlderVersion || l.writer.needsNewFile ||
		l.segments[len(l.segments)-1].usedBytes+frame.getFrameBytes() > l.options.SegmentBytes {
		plan.isNewFile = len(l.writer.freeSegments) == 0 || l.writer.needsNewFile
		l.segments = append(l.segments, l.writer.allocateSegment(frame.number, plan.isNewFile))
		l.writer.hasOlderVersion, l.writer.needsNewFile = false, false
	}
	active := &l.segments[len(l.segments)-1]
	firstLive := l.segments[l.findFirstSegmentLocked(l.snapshot.Index+1)]
	frame.firstLiveNumber = firstLive.start - firstLive.missingFrameCount

	offset := active.usedBytes + frameHeaderBytes
	for _, record := range frame.records {
		if record.recordType == entryRecord && record.Index >= frame.firstIndex {
			location := l.getLocationLocked(record.Index)
			location.segmentStart, location.offset = active.start, offset
		}
		offset += getRecordBytes(record.Entry)
	}
	l.firstPendingIndex = l.getLastIndexLocked() + 1
	l.pendingReplacements = nil
	l.hasPendingChanges = false

	plan.fileNumber, plan.offset = active.fileNumber, active.usedBytes
	plan.byteCount = frame.getFrameBytes()
	active.usedBytes += plan.byteCount
	l.writer.meanFrameBytes = timing.UpdateAverage(l.writer.meanFrameBytes, plan.byteCount, frameAverageWeight)
	if active.usedBytes > active.fileBytes && l.writer.meanFrameBytes <= maxZeroFillFrameBytes &&
		l.writer.isSynchronous {
		plan.byteCount = max(plan.byteCount, min(l.writer.getZeroFillBytes(), l.options.SegmentBytes-plan.offset))
	}
	active.fileBytes = max(active.fileBytes, plan.offset+plan.byteCount)
	return plan
}

func (l *Log) buildFrameLocked() {
	frame := &l.writer.frame
	frame.frameHeader = frameHeader{
		version: formatVersion, logID: l.writer.logID, number: l.syncCount + 1, firstIndex: l.firstPendingIndex,
	}
	frame.records = frame.records[:0]
	frame.addRecord(snapshotRecord, Entry{Index: l.snapshot.Index, Term: l.snapshot.Term, Data: l.snapshot.Data})
	frame.addRecord(hardStateRecord, Entry{Data: l.hardState})
	for _, index := range l.pendingReplacements {
		if replacement, isCurrent := l.replacements[index]; isCurrent && index < frame.firstIndex {
			frame.addRecord(entryRecord, replacement)
		}
	}
	for _, entry := range l.cachedEntries[l.firstPendingIndex-l.getFirstCachedIndexLocked():] {
		frame.addRecord(entryRecord, entry)
	}
}

// getZeroFillBytes differs between logs. The replicas of a company write frames of the same sizes,
// and would otherwise all extend their files for the same entry.
func (w *writer) getZeroFillBytes() int64 {
	return roundUpToBlock(zeroFillBytes*3/4 + int64(w.logID%(zeroFillBytes/2)))
}

// allocateSegment returns a recycled or new segment whose first frame has the number start.
func (w *writer) allocateSegment(start uint64, isNewFile bool) segment {
	if isNewFile {
		w.lastFileNumber++
		return segment{fileNumber: w.lastFileNumber, start: start}
	}
	recycled := w.freeSegments[0]
	w.freeSegments = w.freeSegments[1:]
	return segment{fileNumber: recycled.fileNumber, start: start, fileBytes: recycled.fileBytes}
}

func (l *Log) writeFrame(plan writePlan) error {
	writer := &l.writer
	if plan.offset == 0 {
		if err := l.openForWriting(plan.fileNumber); err != nil {
			return err
		}
	}
	buffer := writer.getBuffer(plan.byteCount)
	writer.frame.encode(buffer)
	if err := writer.writeDurably(buffer, plan.offset); err != nil {
		return err
	}
	if plan.isNewFile {
		return durable.SyncDirectory(l.fs, l.directory)
	}
	return nil
}

func (l *Log) openForWriting(fileNumber uint64) error {
	return l.writer.openFile(l.fs, l.getSegmentPath(fileNumber))
}

// outputFile is a file whose writes are durable when they return.
type outputFile struct {
	// file is nil unless it is open.
	file          vfs.File
	isSynchronous bool
}

func (f *outputFile) openFile(fileSystem vfs.FS, path string) error {
	if err := f.closeFile(); err != nil {
		return err
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	f.file, f.isSynchronous = file, enableSynchronousWrites(file)
	return nil
}

func (f *outputFile) writeDurably(buffer []byte, offset int64) error {
	if _, err := f.file.WriteAt(buffer, offset); err != nil || f.isSynchronous {
		return err
	}
	return f.file.SyncData()
}

func (f *outputFile) closeFile() error {
	file := f.file
	if file == nil {
		return nil
	}
	f.file = nil
	return file.Close()
}

func (w *writer) getBuffer(byteCount int64) []byte {
	if byteCount > maxRetainedBufferBytes {
		return allocateAligned(byteCount)
	}
	if byteCount > int64(len(w.buffer)) {
		w.buffer = allocateAligned(min(2*byteCount, maxRetainedBufferBytes))
	}
	return w.buffer[:byteCount]
}

// commitFrame releases the cached entries and the segments that the durable frame made unnecessary.
func (l *Log) commitFrame() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.syncCount = l.writer.frame.number
	for l.cachedBytes > l.options.CacheBytes && len(l.cachedEntries) > 0 &&
		l.cachedEntries[0].Index < l.firstPendingIndex {
		l.evictOldestLocked()
	}
	firstLive, _ := findSegment(l.segments, l.writer.frame.firstLiveNumber)
	l.writer.freeSegments = append(l.writer.freeSegments, l.segments[:firstLive]...)
	l.segments = slices.Delete(l.segments, 0, firstLive)
}

// removeExcessFreeSegment removes at most one file, which bounds the latency that it adds to a Sync.
// The removal need not be durable: a file that reappears is free again.
func (l *Log) removeExcessFreeSegment() error {
	var freeBytes int64
	for i, free := range l.writer.freeSegments {
		if freeBytes += free.fileBytes; freeBytes > l.options.MaxFreeBytes {
			l.writer.freeSegments = slices.Delete(l.writer.freeSegments, i, i+1)
			return l.fs.Remove(l.getSegmentPath(free.fileNumber))
		}
	}
	return nil
}
