package wal

import (
	"fmt"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// frameAverageWeight is the number of frames that the average mostly reflects.
	frameAverageWeight = 16

	// maxRetainedBufferBytes limits the frame buffer that is kept between syncs.
	maxRetainedBufferBytes = 4 << 20

	// sealKind is the Kind of the hard state record in a frame from PrepareSeal. Otherwise that is 0.
	sealKind = 1
)

// writer is the state of the syncs.
type writer struct {
	// hasOlderVersion starts a new segment, because a reader checks only the version of a first frame.
	hasOlderVersion bool
	// needsNewFile starts a segment in a file with a new, highest number.
	needsNewFile bool
	// isSynchronous is that of the last outputFile.
	isSynchronous bool
	// freeSegments are files that the last durable frame does not need.
	freeSegments   []segment
	lastFileNumber uint64
	// isPreallocating reports a Preallocation, whose file is not in freeSegments meanwhile.
	isPreallocating bool
	// meanFrameBytes is a moving average.
	meanFrameBytes int64
	// prepared holds the frames after syncCount. durableChecksum is the checksum of frame syncCount.
	prepared        []*PreparedSync
	durableChecksum uint32
	// Each write in flight has a descriptor of its own, because Linux reports a failed writeback once for each.
	idleOutputs []outputFile
	idleBuffers [][]byte
}

// writePlan says where a frame goes.
type writePlan struct {
	fileNumber uint64
	offset     int64
	byteCount  int64
	isNewFile  bool
}

// PreparedSync is a frame whose contents and file offset are fixed.
type PreparedSync struct {
	log   *Log
	frame frame
	plan  writePlan
	// copy is nil unless PrepareCopy has returned it.
	copy *FrameCopy
	// previous is the preceding frame, or nil if that was durable.
	previous                *PreparedSync
	encodeOnce, executeOnce sync.Once
	buffer                  []byte
	err                     error
	// isWritten is guarded by Log.mutex.
	isWritten bool
}

// PrepareSync moves all changes so far into a frame, without I/O. It returns nil if there are none. The frames of
// several calls can be executed concurrently and in any order.
func (l *Log) PrepareSync() (*PreparedSync, error) { return l.prepareFrame(0) }

// PrepareSeal is PrepareSync for a frame whose number the caller passes to no SyncDescribedEndMarker.
func (l *Log) PrepareSeal() (*PreparedSync, error) { return l.prepareFrame(sealKind) }

func (l *Log) prepareFrame(hardStateKind uint8) (*PreparedSync, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil || !l.hasPendingChanges {
		return nil, l.err
	}
	prepared := &PreparedSync{log: l, frame: l.buildFrameLocked(hardStateKind)}
	prepared.plan = l.planFrameLocked(&prepared.frame)
	if count := len(l.writer.prepared); count > 0 {
		prepared.previous = l.writer.prepared[count-1]
	}
	l.writer.prepared = append(l.writer.prepared, prepared)
	return prepared, nil
}

// Sync makes all earlier changes durable. It does no I/O if there are none.
func (l *Log) Sync() error {
	if _, err := l.PrepareSync(); err != nil {
		return err
	}
	l.mutex.Lock()
	frames := slices.Clone(l.writer.prepared)
	l.mutex.Unlock()
	for _, prepared := range frames {
		if err := prepared.Execute(); err != nil {
			return err
		}
	}
	return nil
}

// GetNumber returns the sync count from which on the frame's changes are durable.
func (p *PreparedSync) GetNumber() uint64 { return p.frame.number }

// Execute writes the frame, whose changes are durable once all earlier frames are written too. After a failure the
// contents of the disk are unknown, so every later call of the log returns that error.
func (p *PreparedSync) Execute() error {
	p.executeOnce.Do(func() { p.err = p.log.runWrite(p.writeFrame) })
	return p.err
}

// runWrite calls write unless the log has stopped, and stops the log if write fails.
func (l *Log) runWrite(write func() error) error {
	l.ioMutex.RLock()
	defer l.ioMutex.RUnlock()
	l.mutex.Lock()
	err := l.err
	l.mutex.Unlock()
	if err != nil {
		return err
	}
	if err := write(); err != nil {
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

// planFrameLocked assigns file offsets to frame, which holds the pending changes.
func (l *Log) planFrameLocked(frame *frame) writePlan {
	var plan writePlan
	if len(l.segments) == 0 || l.writer.hasOlderVersion || l.writer.needsNewFile ||
		l.isSegmentFullLocked(frame.getFrameBytes()) {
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
	active.fileBytes = max(active.fileBytes, active.usedBytes)
	return plan
}

func (l *Log) buildFrameLocked(hardStateKind uint8) frame {
	entries := l.cachedEntries[l.firstPendingIndex-l.getFirstCachedIndexLocked():]
	frame := frame{records: make([]record, 0, 2+len(entries)), frameHeader: frameHeader{
		version: formatVersion, logID: l.logID, number: l.getNextNumberLocked(), firstIndex: l.firstPendingIndex,
		durableNumber: l.syncCount, previousChecksum: l.writer.durableChecksum,
	}}
	frame.addRecord(snapshotRecord, Entry{Index: l.snapshot.Index, Term: l.snapshot.Term, Data: l.snapshot.Data})
	frame.addRecord(hardStateRecord, Entry{Kind: hardStateKind, Data: l.hardState})
	for _, index := range l.pendingReplacements {
		if replacement, isCurrent := l.replacements[index]; isCurrent && index < frame.firstIndex {
			frame.addRecord(entryRecord, replacement)
		}
	}
	for _, entry := range entries {
		frame.addRecord(entryRecord, entry)
		if entry.Term >= frame.highest.Term {
			frame.highest = Position{Term: entry.Term, Index: entry.Index}
		}
	}
	return frame
}

func (l *Log) getNextNumberLocked() uint64 { return l.syncCount + uint64(len(l.writer.prepared)) + 1 }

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

// encodeFrame first encodes the preceding frame, whose checksum it needs.
func (p *PreparedSync) encodeFrame() {
	p.encodeOnce.Do(func() {
		if p.previous != nil {
			p.previous.encodeFrame()
			p.frame.previousChecksum, p.previous = p.previous.frame.checksum, nil
		}
		p.buffer = takeLast(&p.log.mutex, &p.log.writer.idleBuffers)
		if int64(len(p.buffer)) < p.plan.byteCount {
			p.buffer = allocateAligned(max(p.plan.byteCount, min(2*p.plan.byteCount, maxRetainedBufferBytes)))
		}
		if p.frame.encode(p.buffer[:p.plan.byteCount]); p.copy != nil {
			p.copy.encodeCopy()
		}
	})
}

// takeLast removes and returns the last element of a list that mutex guards, or the zero value.
func takeLast[T any](mutex *sync.Mutex, list *[]T) (last T) {
	mutex.Lock()
	defer mutex.Unlock()
	if count := len(*list); count > 0 {
		last = (*list)[count-1]
		*list = slices.Delete(*list, count-1, count)
	}
	return last
}

func (p *PreparedSync) writeFrame() error {
	l := p.log
	p.encodeFrame()
	err := l.writeToSegment(p.plan.fileNumber, p.buffer[:p.plan.byteCount], p.plan.offset)
	if err == nil && p.plan.isNewFile {
		err = durable.SyncDirectory(l.fs, l.directory)
	}
	if err != nil {
		return err
	}
	// The removal need not be durable: a file that reappears is free again.
	if excess := l.commitFrame(p); excess != nil {
		return l.fs.Remove(l.getSegmentPath(excess.fileNumber))
	}
	return nil
}

func (l *Log) writeToSegment(fileNumber uint64, data []byte, offset int64) (err error) {
	output := takeLast(&l.mutex, &l.writer.idleOutputs)
	if output.file == nil || output.fileNumber != fileNumber {
		l.openMutex.Lock()
		output.fileNumber, err = fileNumber, output.openFile(l.fs, l.getSegmentPath(fileNumber))
		l.openMutex.Unlock()
	}
	if err == nil {
		err = output.writeDurably(data, offset)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writer.idleOutputs, l.writer.isSynchronous = append(l.writer.idleOutputs, output), output.isSynchronous
	return err
}

// commitFrame advances the sync count, and releases the cached entries and the segments that have become unnecessary.
// It returns at most one free segment to remove, which bounds the latency of a sync.
func (l *Log) commitFrame(written *PreparedSync) (excess *segment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	w := &l.writer
	if len(written.buffer) <= maxRetainedBufferBytes {
		w.idleBuffers = append(w.idleBuffers, written.buffer)
	}
	written.isWritten, written.buffer, written.frame.records = true, nil, nil
	for len(w.prepared) > 0 && w.prepared[0].isWritten {
		header := &w.prepared[0].frame.frameHeader
		l.syncCount, w.durableChecksum = header.number, header.checksum
		firstLive, _ := findSegment(l.segments, header.firstLiveNumber)
		w.freeSegments = append(w.freeSegments, l.segments[:firstLive]...)
		l.segments = slices.Delete(l.segments, 0, firstLive)
		w.prepared = slices.Delete(w.prepared, 0, 1)
	}
	firstUnwrittenIndex := l.firstPendingIndex
	for _, prepared := range w.prepared {
		firstUnwrittenIndex = min(firstUnwrittenIndex, prepared.frame.firstIndex)
	}
	for l.cachedBytes > l.options.CacheBytes && len(l.cachedEntries) > 0 &&
		l.cachedEntries[0].Index < firstUnwrittenIndex {
		l.evictOldestLocked()
	}
	var freeBytes int64
	for i, free := range w.freeSegments {
		if freeBytes += free.fileBytes; freeBytes > l.options.MaxFreeBytes {
			w.freeSegments = slices.Delete(w.freeSegments, i, i+1)
			return new(free)
		}
	}
	return nil
}
