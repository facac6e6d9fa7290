package companylog

import (
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// deferredSyncsPerHeartbeat sets how long a follower may leave entries unsynced that a majority already has.
const deferredSyncsPerHeartbeat = 4

// syncsPerSealDelay postpones the seal on a slow disk, where the next write would have to wait for it.
const syncsPerSealDelay = 10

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
	// running is the Write between TakeWrite and FinishWrite.
	running     *Write
	syncedIndex uint64
}

// deferSync asks for a sync of byteCount more bytes by deadline.
func (s *syncScheduler) deferSync(deadline time.Time, byteCount int) {
	s.deferredDeadline = getEarliestDeadline(s.deferredDeadline, deadline)
	s.deferredBytes += byteCount
	s.isNeeded = s.isNeeded || s.deferredBytes >= maxBundleBytes
}

// getDeadline returns when a sync becomes due without another event, or zero.
func (s *syncScheduler) getDeadline() time.Time {
	switch {
	case s.running != nil || s.isNeeded:
		return time.Time{}
	case !s.deferredDeadline.IsZero():
		return s.deferredDeadline
	}
	return s.sealDeadline
}

func (s *syncScheduler) isSyncDue(now time.Time) bool {
	return s.isNeeded && s.running == nil || hasExpired(s.getDeadline(), now)
}

// Write is one sync of the log, with the replies that depend on it.
type Write struct {
	log        *wal.Log
	hasChanges bool
	isSeal     bool
	isVerified bool
	lastIndex  uint64
	held       []heldMessage
	err        error
}

// Execute syncs the log. It can run concurrently with calls of the Core.
func (w *Write) Execute() {
	if !w.hasChanges {
		return
	}
	// A reply leaves only once the loss of its frame is detectable after a reboot. None depends on a seal.
	if w.err = w.log.Sync(); w.err == nil && !w.isSeal {
		w.err = w.log.SyncEndMarker()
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

// TakeWrite returns a Write for all changes so far. It returns nil if there are
// none or the previous Write has not been passed to FinishWrite.
func (c *Core) TakeWrite() *Write {
	if !c.HasWrite() {
		return nil
	}
	isSeal := !c.syncs.isNeeded && c.syncs.deferredDeadline.IsZero()
	if c.diskState != diskEmpty && (isSeal || c.saved.commit.index < c.commitIndex) {
		c.saveState()
	}
	write := &Write{
		log: c.log, hasChanges: c.log.PrepareSync(), isSeal: isSeal, isVerified: c.diskState == diskVerified,
		lastIndex: c.log.GetLastIndex(), held: c.syncs.held,
	}
	c.syncs = syncScheduler{running: write, syncedIndex: c.syncs.syncedIndex}
	if write.hasChanges {
		c.monitor.BeginSync(c.now)
	}
	return write
}

// FinishWrite reports an executed Write. A failed sync stops the core.
func (c *Core) FinishWrite(write *Write) {
	c.syncs.running = nil
	isRunning := c.beginStep()
	if write.hasChanges {
		c.monitor.FinishSync(c.now)
	}
	if !isRunning || write.log != c.log {
		return
	}
	c.fail(write.err)
	// No reply depends on a seal, so a log that loses one is not stale.
	if write.isVerified && !write.isSeal && c.err == nil {
		if err := c.options.SyncCounter.Store(c.saved.historyID, c.log.GetSyncCount()); err != nil {
			c.fail(fmt.Errorf("store the sync counter: %w", err))
		}
	}
	if !write.isSeal {
		syncDelay := c.monitor.GetSyncDelay(c.options.NodeName)
		c.syncs.sealDeadline = c.now.Add(c.options.HeartbeatInterval + syncsPerSealDelay*syncDelay)
	}
	c.syncs.syncedIndex = write.lastIndex
	for _, held := range write.held {
		c.sendMessage(held.node, held.message)
	}
	c.finishStep()
}
