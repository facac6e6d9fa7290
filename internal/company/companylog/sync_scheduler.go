package companylog

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// After a reboot, a damaged frame alone looks like a torn write. A reply therefore waits for a second write, which
// describes the end of the log, so that the node can do without damaged frames (lost_tail.go). That is a copy of the
// frame, which is written concurrently, or else an end marker, which follows the frame. The marker is needed for a
// change of markedState, for a membership entry, and for a frame that the write-ahead log does not copy.

// endMarkerDelay limits the time from a durable frame to the write of an end marker that covers it.
const endMarkerDelay = 100 * time.Millisecond

type heldMessage struct {
	node    string
	message message
}

// pendingSync is a frame with the replies that depend on it.
type pendingSync struct {
	// marker describes the frame. Its number is zero if the log had no changes.
	marker wal.EndMarker
	// needsMarker reports that held waits for an end marker that covers the frame.
	needsMarker        bool
	isSeal, isVerified bool
	// writeCount counts the frame and its copy until they are finished.
	writeCount int
	startTime  time.Time
	lastIndex  uint64
	held       []heldMessage
}

// isAwaited reports whether a reply can depend on the frame. None depends on a seal, so a log that loses one is not
// stale.
func (p *pendingSync) isAwaited() bool { return p.marker.Number != 0 && !p.isSeal }

// syncScheduler decides when the log is written, and holds the messages that wait for a sync.
type syncScheduler struct {
	// isNeeded reports changes or held messages that must be synced at once.
	isNeeded bool
	// deferredDeadline, unless zero, is when the changes that no commit waits for are synced.
	deferredDeadline time.Time
	deferredBytes    int
	// sealDeadline, unless zero, is when an idle log gets one more frame. Damage to the last frame costs the
	// whole log, whereas earlier frames are repaired, so that frame should hold nothing of value.
	sealDeadline time.Time
	held         []heldMessage
	// pending are the syncs whose replies have not left, in order.
	pending     []*pendingSync
	syncedIndex uint64
	// markedState is that of the last frame, or zero if the next frame must wait for the end marker.
	markedState markedState
	marker      endMarkerScheduler
	// queuedWrites are the copy and the preallocation that came with the last frame.
	queuedWrites []*Write
}

// deferSync asks for a sync of byteCount more bytes by deadline.
func (s *syncScheduler) deferSync(deadline time.Time, byteCount int) {
	s.deferredDeadline = getEarliestDeadline(s.deferredDeadline, deadline)
	s.deferredBytes += byteCount
	s.isNeeded = s.isNeeded || s.deferredBytes >= maxBundleBytes
}

// requireMarker makes the replies of the next frame wait for the end marker.
func (s *syncScheduler) requireMarker() { s.markedState = markedState{} }

// recordTruncation is called when the entries after lastIndex are replaced.
func (s *syncScheduler) recordTruncation(lastIndex uint64) {
	s.syncedIndex = min(s.syncedIndex, lastIndex)
	for _, sync := range s.pending {
		sync.lastIndex = min(sync.lastIndex, lastIndex)
	}
}

// getDeadline returns when a Write becomes due without another event, or zero.
func (s *syncScheduler) getDeadline() time.Time {
	return getEarliestDeadline(s.getFrameDeadline(), s.marker.getDeadline())
}

func (s *syncScheduler) getFrameDeadline() time.Time {
	switch {
	case len(s.pending) > 0 || s.isNeeded:
		return time.Time{}
	case !s.deferredDeadline.IsZero():
		return s.deferredDeadline
	}
	return s.sealDeadline
}

func (s *syncScheduler) isWriteDue(now time.Time) bool {
	return s.isNeeded && len(s.pending) < wal.MaxFramesInFlight || len(s.queuedWrites) > 0 ||
		hasExpired(s.getDeadline(), now)
}

// maxDueWriteCount is a frame and its copy.
const maxDueWriteCount = 2

// countDueWrites estimates how many Writes could start now, up to maxDueWriteCount. It is 0 only if none is due.
func (s *syncScheduler) countDueWrites(now time.Time) int {
	switch {
	case !s.isWriteDue(now):
		return 0
	case s.markedState.allowsCopies && len(s.queuedWrites) == 0 && !hasExpired(s.marker.getDeadline(), now):
		return maxDueWriteCount
	}
	return 1
}

func (s *syncScheduler) isSealNext() bool { return !s.isNeeded && s.deferredDeadline.IsZero() }

// takeSecondaryWrite returns a due Write other than a frame, or nil.
func (s *syncScheduler) takeSecondaryWrite(log *wal.Log, now time.Time) *Write {
	if len(s.queuedWrites) > 0 {
		write := s.queuedWrites[0]
		s.queuedWrites = slices.Delete(s.queuedWrites, 0, 1)
		return write
	}
	if hasExpired(s.marker.getDeadline(), now) {
		return &Write{log: log, marker: s.marker.takeMarker()}
	}
	return nil
}

// takeFrame completes sync with all changes of log and the held messages, and returns the Write of its frame.
func (s *syncScheduler) takeFrame(log *wal.Log, description logDescription, sync *pendingSync) *Write {
	sync.writeCount, sync.lastIndex, sync.held = 1, description.end.Index, s.held
	s.pending, s.held, s.isNeeded, s.deferredBytes = append(s.pending, sync), nil, false, 0
	s.deferredDeadline, s.sealDeadline = time.Time{}, time.Time{}
	write, prepareFrame := &Write{log: log, sync: sync}, log.PrepareSync
	if sync.isSeal {
		prepareFrame = log.PrepareSeal
	}
	if write.frame, write.err = prepareFrame(); write.frame == nil {
		return write
	}
	sync.marker = description.buildEndMarker(write.frame.GetNumber())
	var frameCopy *wal.FrameCopy
	if description.allowsCopies && description.markedState == s.markedState {
		frameCopy = write.frame.PrepareCopy(description.end)
	}
	switch {
	case frameCopy != nil:
		sync.writeCount++
		s.queuedWrites = append(s.queuedWrites, &Write{log: log, sync: sync, frameCopy: frameCopy})
	case sync.isSeal:
		s.requireMarker() // The search for lost copies ends at a frame that has none.
	default:
		sync.needsMarker, s.markedState = true, description.markedState
	}
	if step := log.PreparePreallocation(); step != nil {
		s.queuedWrites = append(s.queuedWrites, &Write{log: log, preallocation: step})
	}
	return write
}

// finishWrite records a successful Write, and asks for the end marker of the frames that have become durable.
func (s *syncScheduler) finishWrite(write *Write, now time.Time) {
	if write.sync == nil {
		s.marker.storedNumber = max(s.marker.storedNumber, write.marker.Number)
		return
	}
	write.sync.writeCount--
	for _, sync := range s.pending {
		switch {
		case sync.writeCount > 0:
			return
		case sync.needsMarker:
			s.marker.requestMarker(sync.marker, now)
		case sync.isAwaited():
			s.marker.requestMarker(sync.marker, now.Add(endMarkerDelay))
		}
	}
}

// takeFinishedSync returns the next sync whose replies can leave, or nil. They leave in the order of the frames,
// because a crash discards all frames after a torn one.
func (s *syncScheduler) takeFinishedSync() *pendingSync {
	if len(s.pending) == 0 {
		return nil
	}
	first := s.pending[0]
	if first.writeCount > 0 || first.needsMarker && first.marker.Number > s.marker.storedNumber {
		return nil
	}
	s.pending, s.syncedIndex = slices.Delete(s.pending, 0, 1), first.lastIndex
	return first
}

// endMarkerScheduler decides when the end marker is written.
type endMarkerScheduler struct {
	// target describes the last durable frame that a reply can depend on.
	target wal.EndMarker
	// A write is running while startedNumber exceeds storedNumber.
	startedNumber, storedNumber uint64
	// deadline is zero unless target.Number exceeds startedNumber.
	deadline time.Time
}

// requestMarker asks for a write by deadline that covers the durable frame of marker.
func (m *endMarkerScheduler) requestMarker(marker wal.EndMarker, deadline time.Time) {
	if marker.Number > m.startedNumber {
		m.target, m.deadline = marker, getEarliestDeadline(m.deadline, deadline)
	}
}

func (m *endMarkerScheduler) takeMarker() wal.EndMarker {
	m.startedNumber, m.deadline = m.target.Number, time.Time{}
	return m.target
}

func (m *endMarkerScheduler) getDeadline() time.Time {
	if m.startedNumber > m.storedNumber {
		return time.Time{}
	}
	return m.deadline
}
