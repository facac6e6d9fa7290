package companylog

import (
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/internal/storage/wal"
)

type heldMessage struct {
	node    string
	message message
}

type writeState struct {
	// isNeeded reports changes or held messages that no Write covers yet.
	isNeeded bool
	held     []heldMessage
	// running is the Write between TakeWrite and FinishWrite.
	running     *Write
	syncedIndex uint64
	scratch     []wal.Entry
}

// Write is one sync of the log, with the replies that depend on it.
type Write struct {
	log        *wal.Log
	hasChanges bool
	isVerified bool
	lastIndex  uint64
	startTime  time.Time
	held       []heldMessage
	err        error
}

// Execute syncs the log. It can run concurrently with calls of the Core.
func (w *Write) Execute() {
	if w.hasChanges {
		w.err = w.log.Sync()
	}
}

// sendAfterSync sends m once every earlier change of the log is durable.
func (c *Core) sendAfterSync(node string, m message) {
	// A leader's acknowledgement to itself is never retransmitted, and
	// maxPendingBytes already bounds the number of those.
	if len(c.writes.held) < maxHeldMessages || node == c.options.NodeName {
		c.writes.held = append(c.writes.held, heldMessage{node, m})
		c.writes.isNeeded = true
	}
}

// HasWrite reports whether TakeWrite would return a Write.
func (c *Core) HasWrite() bool { return c.writes.isNeeded && c.writes.running == nil && c.err == nil }

// TakeWrite returns a Write for all changes so far. It returns nil if there are
// none or the previous Write has not been passed to FinishWrite.
func (c *Core) TakeWrite() *Write {
	if !c.HasWrite() {
		return nil
	}
	c.writes.running = &Write{
		log: c.log, hasChanges: c.log.PrepareSync(), isVerified: c.diskState == diskVerified,
		lastIndex: c.log.GetLastIndex(), startTime: c.now, held: c.writes.held,
	}
	c.writes.held, c.writes.isNeeded = nil, false
	return c.writes.running
}

// FinishWrite reports an executed Write. A failed sync stops the core.
func (c *Core) FinishWrite(write *Write) {
	c.writes.running = nil
	if !c.beginStep() || write.log != c.log {
		return
	}
	c.fail(write.err)
	if write.isVerified && c.err == nil {
		if err := c.options.SyncCounter.Store(c.saved.historyID, c.log.GetSyncCount()); err != nil {
			c.fail(fmt.Errorf("store the sync counter: %w", err))
		}
	}
	c.writes.syncedIndex = write.lastIndex
	c.sendHeldMessages(write.held)
	c.finishStep()
}
