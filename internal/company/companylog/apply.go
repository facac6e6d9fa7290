package companylog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// maxRestoreBackoffShift caps the doubling of the delay between failed restores.
// Each attempt makes its source flush.
const maxRestoreBackoffShift = 6

type applyState struct {
	appliedIndex uint64
	isRunning    bool
	// restoreTime is the earliest time for the next attempt after a failed Restore.
	restoreTime         time.Time
	restoreFailureCount int
	// targetIndex, unless zero, is what another node had applied at targetTime.
	targetIndex uint64
	targetTime  time.Time
	// isLagging reports that this node is over an election timeout behind another.
	isLagging bool
	// replicatedIndex is the index that every member has stored.
	replicatedIndex uint64
	trimTime        time.Time
}

// Apply is one call of the state machine: Apply for a batch of entries, or Restore.
type Apply struct {
	stateMachine StateMachine
	log          *wal.Log
	// The batch is a prefix of [start, end). A restore has end == 0, and start is
	// the log's first index.
	start, end  uint64
	sourceNodes []string

	appliedIndex, durableIndex uint64
	readErr, err               error
}

// Execute calls the state machine. It can run concurrently with calls of the Core.
func (a *Apply) Execute(ctx context.Context) {
	if a.end == 0 {
		a.err = a.stateMachine.Restore(ctx, a.start-1, a.sourceNodes)
		a.appliedIndex = a.stateMachine.GetAppliedIndex()
		return
	}
	stored, err := a.log.ReadEntries(a.start, a.end, maxBatchBytes)
	if a.readErr = err; err != nil {
		return
	}
	entries := make([]Entry, len(stored))
	for i, entry := range stored {
		entries[i].Index = entry.Index
		if local.EntryKind(entry.Kind) == local.EntryRecord {
			entries[i].Data = entry.Data
		}
	}
	a.err = a.stateMachine.Apply(entries)
	a.appliedIndex, a.durableIndex = a.start+uint64(len(entries))-1, a.stateMachine.GetDurableIndex()
}

func (c *Core) isRestoring() bool {
	return c.diskState != diskEmpty && c.applies.appliedIndex+1 < c.log.GetFirstIndex()
}

// isServing reports whether the node is ready and its state is current.
func (c *Core) isServing() bool { return c.isReady() && !c.hasOutdatedState() }

func (c *Core) hasOutdatedState() bool { return c.isRestoring() || c.applies.isLagging }

// compareAppliedIndex detects a state machine that stays behind another node's,
// as on a hung or slow disk. A company that is slow as a whole has no such node.
func (c *Core) compareAppliedIndex(otherIndex uint64) {
	switch a := &c.applies; {
	case otherIndex <= a.appliedIndex:
		a.targetIndex, a.isLagging = 0, false
	case a.targetIndex == 0:
		a.targetIndex, a.targetTime = otherIndex, c.now
	case c.now.Sub(a.targetTime) >= c.options.ElectionTimeout:
		if c.isServing() {
			c.logger.Warn("this node lags in applying entries and stops serving", "applied_index", a.appliedIndex, "peer_applied_index", otherIndex)
		}
		a.isLagging = true
	}
}

func (c *Core) setAppliedIndex(index uint64) {
	a := &c.applies
	if a.appliedIndex = index; a.targetIndex != 0 && index >= a.targetIndex {
		a.targetIndex = 0
		a.isLagging = a.isLagging && c.now.Sub(a.targetTime) >= c.options.ElectionTimeout/2
	}
	if c.leadership != nil && index >= c.commitIndex {
		a.isLagging = false
	}
}

// HasApply reports whether TakeApply would return an Apply.
func (c *Core) HasApply() bool {
	return c.applies.appliedIndex < c.commitIndex && !c.applies.isRunning && c.err == nil &&
		!c.now.Before(c.applies.restoreTime)
}

// TakeApply returns the state machine's next call. It returns nil if there is
// none or the previous Apply has not been passed to FinishApply. A committed
// entry is durable on a majority, so it does not wait for this node's own sync.
func (c *Core) TakeApply() *Apply {
	if !c.HasApply() {
		return nil
	}
	c.applies.isRunning = true
	apply := &Apply{stateMachine: c.options.StateMachine, log: c.log, start: c.applies.appliedIndex + 1, end: c.commitIndex + 1}
	if c.isRestoring() {
		apply.start, apply.end, apply.sourceNodes = c.log.GetFirstIndex(), 0, c.listRestoreSources()
		c.logger.Info("restoring the state from other nodes", "applied_index", c.applies.appliedIndex, "minimum_index", apply.start-1)
	}
	return apply
}

func (c *Core) listRestoreSources() []string {
	var sources []string
	for _, member := range c.saved.configuration.members {
		if member.Name != c.options.NodeName && member.Name != c.election.leader {
			sources = append(sources, member.Name)
		}
	}
	if c.election.leader != "" {
		sources = append(sources, c.election.leader)
	}
	return sources
}

// FinishApply reports an executed Apply. An error from StateMachine.Apply stops the core.
func (c *Core) FinishApply(apply *Apply) {
	c.applies.isRunning = false
	if !c.beginStep() {
		return
	}
	switch {
	case apply.end == 0:
		c.setAppliedIndex(apply.appliedIndex)
		if apply.err != nil || apply.appliedIndex < apply.start-1 {
			c.logger.Warn("state restore failed and will be retried", "applied_index", apply.appliedIndex, "error", apply.err)
			c.applies.restoreTime = c.now.Add(c.options.HeartbeatInterval << min(c.applies.restoreFailureCount, maxRestoreBackoffShift))
			c.applies.restoreFailureCount++
		} else {
			c.applies.restoreFailureCount = 0
		}
	case apply.readErr != nil:
		// The log may have been reset or retired since TakeApply.
		if apply.log == c.log && !errors.Is(apply.readErr, wal.ErrCompacted) {
			c.fail(fmt.Errorf("read entries from index %d: %w", apply.start, apply.readErr))
		}
	case apply.err != nil:
		c.fail(fmt.Errorf("apply entries from index %d: %w", apply.start, apply.err))
	default:
		c.setAppliedIndex(apply.appliedIndex)
		c.trimLog(apply.durableIndex)
	}
	c.finishStep()
}

// updateReplicatedIndex runs on the leader. It ignores a follower that is behind
// the trim point, which needs a snapshot in any case.
func (c *Core) updateReplicatedIndex() {
	c.applies.replicatedIndex = c.commitIndex
	for _, follower := range c.leadership.peers {
		if index := max(follower.retainedIndex, c.engine.GetMatchIndex(follower.replicaID)); index+1 >= c.log.GetFirstIndex() {
			c.applies.replicatedIndex = min(c.applies.replicatedIndex, index)
		}
	}
}

// trimLog trims what the state machine has made durable. It keeps the entries
// that a member lacks, unless they exceed MaxRetainedBytes. It then keeps none,
// so that the member's snapshot is recent and the whole allowance is available
// for its catch-up.
func (c *Core) trimLog(durableIndex uint64) {
	if c.now.Before(c.applies.trimTime) || c.diskState == diskEmpty {
		return
	}
	c.applies.trimTime = c.now.Add(c.options.HeartbeatInterval)
	index := min(durableIndex, c.commitIndex, c.applies.appliedIndex)
	if needed := c.applies.replicatedIndex; needed < index &&
		c.log.GetBytesAfter(needed)-c.log.GetBytesAfter(index) <= c.options.MaxRetainedBytes {
		index = needed
	}
	if index >= c.log.GetFirstIndex() {
		// The next sync makes the trim durable; it needs none of its own.
		c.fail(c.log.Trim(wal.Snapshot{Index: index, Term: c.getTerm(index)}))
	}
}
