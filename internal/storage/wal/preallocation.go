package wal

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// A write that extends a file also commits the file system's journal, and ext4 runs no other direct write to that file
// meanwhile. The next segment is therefore filled with zeros in steps, to twice the used size of the current one.
// journal/one-sync.md has the alternatives.
const (
	preallocationBytes = 256 << 10
	// For frames that average more than maxPreallocatedFrameBytes, writing each byte twice costs more than it saves.
	maxPreallocatedFrameBytes = 20 << 10
)

var getZeros = sync.OnceValue(func() []byte { return allocateAligned(preallocationBytes) })

// Preallocation is one step that extends the next segment.
type Preallocation struct {
	log  *Log
	next segment
}

func (l *Log) shouldPreallocateLocked() bool {
	return (l.writer.isSynchronous || l.options.testPreallocationBytes > 0) &&
		l.writer.meanFrameBytes <= maxPreallocatedFrameBytes
}

// isSegmentFullLocked also ends a segment at its allocated size, if the next one has room.
func (l *Log) isSegmentFullLocked(frameBytes int64) bool {
	active, free := l.segments[len(l.segments)-1], l.writer.freeSegments
	limit := l.options.SegmentBytes
	if l.shouldPreallocateLocked() && len(free) > 0 && free[0].fileBytes >= max(frameBytes, active.usedBytes) {
		limit = min(limit, max(active.fileBytes, l.getPreallocationBytes()))
	}
	return active.usedBytes+frameBytes > limit
}

func (l *Log) getPreallocationBytes() int64 {
	return cmp.Or(l.options.testPreallocationBytes, preallocationBytes)
}

// PreparePreallocation returns the next step, without I/O, or nil if none is due or the last one has not finished.
func (l *Log) PreparePreallocation() *Preallocation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	w := &l.writer
	if w.isPreallocating || len(l.segments) == 0 || !l.shouldPreallocateLocked() || len(w.freeSegments) > 0 &&
		w.freeSegments[0].fileBytes >= min(2*l.segments[len(l.segments)-1].usedBytes, l.options.SegmentBytes) {
		return nil
	}
	w.isPreallocating = true
	return &Preallocation{log: l, next: w.allocateSegment(0, len(w.freeSegments) == 0)}
}

// Execute can run concurrently with frames, and delays none. A failure stops the log.
func (p *Preallocation) Execute() error { return p.log.runWrite(p.writeZeros) }

func (p *Preallocation) writeZeros() error {
	l, offset := p.log, roundUpToBlock(p.next.fileBytes)
	var output outputFile
	if err := output.openFile(l.fs, l.getSegmentPath(p.next.fileNumber)); err != nil {
		return err
	}
	err := errors.Join(output.writeDurably(getZeros()[:l.getPreallocationBytes()], offset), output.closeFile())
	if err == nil && offset == 0 {
		err = durable.SyncDirectory(l.fs, l.directory)
	}
	if err != nil {
		return err
	}
	p.next.fileBytes = offset + l.getPreallocationBytes()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.writer.freeSegments, l.writer.isPreallocating = slices.Insert(l.writer.freeSegments, 0, p.next), false
	return nil
}
