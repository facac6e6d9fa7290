package companylog

import (
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// deferredSyncsPerHeartbeat sets how long a follower may leave entries unsynced that a majority already has.
const deferredSyncsPerHeartbeat = 4

// syncsPerSealDelay postpones the seal on a slow disk, where the next write would have to wait for it.
const syncsPerSealDelay = 10

// maxFramesInFlight limits the Writes whose replies have not left.
const maxFramesInFlight = 4

// maxWritesInFlight adds those of the end marker and of a preallocation.
const maxWritesInFlight = maxFramesInFlight + 2

type heldMessage struct {
	node    string
	message message
}

// syncScheduler decides when the log is synced, and holds the messages that wait for a sync.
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
	// writes are the taken Writes whose replies have not left, in order.
	writes      []*Write
	syncedIndex uint64
	marker      endMarkerScheduler
	// preallocation, unless nil, waits for TakeWrite.
	preallocation *wal.Preallocation
	// discardedIndex is Status.DiscardedIndex.
	discardedIndex uint64
}

// deferSync asks for a sync of byteCount more bytes by deadline.
func (s *syncScheduler) deferSync(deadline time.Time, byteCount int) {
	s.deferredDeadline = getEarliestDeadline(s.deferredDeadline, deadline)
	s.deferredBytes += byteCount
	s.isNeeded = s.isNeeded || s.deferredBytes >= maxBundleBytes
}

// getDeadline returns when a Write becomes due without another event, or zero.
func (s *syncScheduler) getDeadline() time.Time {
	return getEarliestDeadline(s.getFrameDeadline(), s.marker.getDeadline())
}

func (s *syncScheduler) getFrameDeadline() time.Time {
	switch {
	case len(s.writes) > 0 || s.isNeeded:
		return time.Time{}
	case !s.deferredDeadline.IsZero():
		return s.deferredDeadline
	}
	return s.sealDeadline
}

func (s *syncScheduler) isSyncDue(now time.Time) bool {
	return s.isNeeded && len(s.writes) < maxFramesInFlight || s.preallocation != nil || hasExpired(s.getDeadline(), now)
}

// recordTruncation is called when the entries after lastIndex are replaced.
func (s *syncScheduler) recordTruncation(lastIndex uint64) {
	s.syncedIndex = min(s.syncedIndex, lastIndex)
	for _, write := range s.writes {
		write.lastIndex = min(write.lastIndex, lastIndex)
	}
}

// Write is one sync of the log with the replies that depend on it, a sync of the end marker, or a preallocation.
type Write struct {
	log *wal.Log
	// frame is nil if the log has no changes. markerNumber is zero unless this is a sync of the end marker.
	frame         *wal.PreparedSync
	markerNumber  uint64
	preallocation *wal.Preallocation
	// marker describes frame, or the frame with markerNumber. It is zero in a seal.
	marker wal.EndMarker
	// requiredMarker is the end marker for which held waits.
	requiredMarker                 uint64
	isSeal, isVerified, isFinished bool
	lastIndex                      uint64
	held                           []heldMessage
	err                            error
}

// Execute syncs the log. It can run concurrently with calls of the Core and with other Writes.
func (w *Write) Execute() {
	switch {
	case w.frame != nil:
		w.err = w.frame.Execute()
	case w.markerNumber != 0:
		w.err = w.log.SyncDescribedEndMarker(w.marker)
	case w.preallocation != nil:
		w.err = w.preallocation.Execute()
	}
}

// sendAfterSync sends m once every earlier change of the log is durable.
func (c *Core) sendAfterSync(node string, m message) {
	// A leader's acknowledgement to itself is never retransmitted, and
	// maxPendingBytes already bounds the number of those.
	if len(c.syncs.held) < maxHeldMessages || node == c.options.NodeName {
		c.syncs.held = append(c.syncs.held, heldMessage{node, m})
		c.requestSync(0)
	}
}

// requestSync is called after a change of byteCount bytes.
func (c *Core) requestSync(byteCount int) {
	if c.isSyncDeferrable {
		c.syncs.deferSync(c.now.Add(c.options.HeartbeatInterval/deferredSyncsPerHeartbeat), byteCount)
	} else {
		c.syncs.isNeeded = true
	}
}

// HasWrite reports whether TakeWrite would return a Write.
func (c *Core) HasWrite() bool { return c.err == nil && c.syncs.isSyncDue(c.now) }

// TakeWrite returns the next Write, or nil. Several can be in flight, and they can finish in any order.
func (c *Core) TakeWrite() *Write {
	s := &c.syncs
	if !c.HasWrite() {
		return nil
	}
	if hasExpired(s.marker.getDeadline(), c.now) {
		s.marker.startedNumber, s.marker.deadline = s.marker.target.Number, time.Time{}
		return &Write{log: c.log, markerNumber: s.marker.target.Number, marker: s.marker.target}
	}
	if step := s.preallocation; step != nil {
		s.preallocation = nil
		return &Write{log: c.log, preallocation: step}
	}
	isSeal := !s.isNeeded && s.deferredDeadline.IsZero()
	if c.diskState != diskEmpty && (isSeal || c.saved.commit.index < c.commitIndex) {
		c.saveState()
	}
	write := &Write{
		log: c.log, isSeal: isSeal, isVerified: c.diskState == diskVerified, lastIndex: c.log.GetLastIndex(), held: s.held,
	}
	prepareFrame := c.log.PrepareSync
	if isSeal {
		prepareFrame = c.log.PrepareSeal
	}
	if write.frame, write.err = prepareFrame(); write.frame != nil {
		c.monitor.BeginSync(c.now)
		s.preallocation = c.log.PreparePreallocation()
		if !isSeal {
			c.describeFrame(write)
		}
	}
	s.writes, s.held, s.isNeeded, s.deferredBytes = append(s.writes, write), nil, false, 0
	s.deferredDeadline, s.sealDeadline = time.Time{}, time.Time{}
	return write
}

// FinishWrite reports an executed Write. A failed sync stops the core.
func (c *Core) FinishWrite(write *Write) {
	isRunning := c.beginStep()
	if write.frame != nil {
		c.monitor.FinishSync(c.now)
	}
	if !isRunning || write.log != c.log {
		return
	}
	if c.fail(write.err); c.err == nil {
		write.isFinished = true
		c.syncs.marker.storedNumber = max(c.syncs.marker.storedNumber, write.markerNumber)
		c.releaseWrites()
	}
	c.finishStep()
}

// releaseWrites sends the replies in the order of the frames, because a crash discards all frames after a torn one.
func (c *Core) releaseWrites() {
	s, releasedCount := &c.syncs, 0
	for i, write := range s.writes {
		if !write.isFinished {
			break
		}
		// No reply depends on a seal, so a log that loses one is not stale.
		isAwaited := write.frame != nil && !write.isSeal
		if isAwaited {
			s.marker.target = write.marker
			s.marker.requestMarker(write.frame.GetNumber(), c.now.Add(endMarkerDelay))
			s.marker.requestMarker(write.requiredMarker, c.now)
		}
		if i == releasedCount && write.requiredMarker <= s.marker.storedNumber {
			if releasedCount++; isAwaited && write.isVerified {
				c.storeSyncCount(write.frame.GetNumber())
			}
			c.sendHeldMessages(write)
		}
	}
	s.writes = slices.Delete(s.writes, 0, releasedCount)
}

func (c *Core) storeSyncCount(syncCount uint64) {
	if err := c.options.SyncCounter.Store(c.saved.historyID, syncCount); err != nil {
		c.fail(fmt.Errorf("store the sync counter: %w", err))
	}
}

func (c *Core) sendHeldMessages(write *Write) {
	if !write.isSeal {
		syncDelay := c.monitor.GetSyncDelay(c.options.NodeName)
		c.syncs.sealDeadline = c.now.Add(c.options.HeartbeatInterval + syncsPerSealDelay*syncDelay)
	}
	c.syncs.syncedIndex = write.lastIndex
	for _, held := range write.held {
		c.sendMessage(held.node, held.message)
	}
}
