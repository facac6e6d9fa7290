package companylog

import (
	"fmt"

	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// deferredSyncsPerHeartbeat sets how long a follower may leave entries unsynced that a majority already has.
const deferredSyncsPerHeartbeat = 4

// syncsPerSealDelay postpones the seal on a slow disk, where the next write would have to wait for it.
const syncsPerSealDelay = 10

// maxWritesInFlight counts the frames, their copies, the end marker and a preallocation.
const maxWritesInFlight = 2*wal.MaxFramesInFlight + 2

// Write is one write to the disk: a frame, the copy of a frame, the end marker or a preallocation.
type Write struct {
	log *wal.Log
	// sync is set for a frame and for its copy. frame is nil if the log has no changes.
	sync          *pendingSync
	frame         *wal.PreparedSync
	frameCopy     *wal.FrameCopy
	marker        wal.EndMarker
	preallocation *wal.Preallocation
	err           error
}

// Execute writes to the log. It can run concurrently with calls of the Core and with other Writes.
func (w *Write) Execute() {
	switch {
	case w.frame != nil:
		w.err = w.frame.Execute()
	case w.frameCopy != nil:
		w.err = w.frameCopy.Execute()
	case w.marker.Number != 0:
		w.err = w.log.SyncDescribedEndMarker(w.marker)
	case w.preallocation != nil:
		w.err = w.preallocation.Execute()
	}
}

// isCommitWrite reports a frame, a copy or an end marker.
func (w *Write) isCommitWrite() bool {
	return w.frame != nil || w.frameCopy != nil || w.marker.Number != 0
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
func (c *Core) HasWrite() bool { return c.err == nil && c.syncs.isWriteDue(c.now) }

// TakeWrite returns the next Write, or nil. Several can be in flight, and they can finish in any order.
func (c *Core) TakeWrite() *Write {
	if !c.HasWrite() {
		return nil
	}
	if write := c.syncs.takeSecondaryWrite(c.log, c.now); write != nil {
		return write
	}
	isSeal := c.syncs.isSealNext()
	if c.diskState != diskEmpty && (isSeal || c.saved.commit.index < c.commitIndex) {
		c.saveState()
	}
	write := c.syncs.takeFrame(c.log, c.describeLog(), &pendingSync{
		startTime: c.now, isSeal: isSeal, isVerified: c.diskState == diskVerified,
	})
	if write.frame != nil {
		c.monitor.BeginSync(c.now)
	}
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
		c.syncs.finishWrite(write, c.now)
		for finished := c.syncs.takeFinishedSync(); finished != nil; finished = c.syncs.takeFinishedSync() {
			c.sendHeldMessages(finished)
		}
	}
	c.finishStep()
}

func (c *Core) sendHeldMessages(finished *pendingSync) {
	if !finished.isSeal {
		syncDelay := c.monitor.GetSyncDelay(c.options.NodeName)
		c.syncs.sealDeadline = c.now.Add(c.options.HeartbeatInterval + syncsPerSealDelay*syncDelay)
	}
	if finished.isAwaited() {
		c.options.ObserveSync(c.now.Sub(finished.startTime))
		if finished.isVerified {
			c.storeSyncCount(finished.marker.Number)
		}
	}
	for _, held := range finished.held {
		c.sendMessage(held.node, held.message)
	}
}

func (c *Core) storeSyncCount(syncCount uint64) {
	if err := c.options.SyncCounter.Store(c.saved.historyID, syncCount); err != nil {
		c.fail(fmt.Errorf("store the sync counter: %w", err))
	}
}
