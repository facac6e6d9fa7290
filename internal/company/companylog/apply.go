package companylog

import (
	"context"
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// maxRestoreBackoffShift caps the doubling of the delay between failed restores.
// Each attempt makes its source flush.
const maxRestoreBackoffShift = 6

// Apply is one call of the state machine: Apply for a batch of entries, or Restore.
type Apply struct {
	stateMachine StateMachine
	log          *wal.Log
	// The batch is a prefix of [start, end). A restore has end == 0, and start is
	// the first index that the restored state may lack.
	start, end  uint64
	sourceNodes []string
	copyMarker  copyMarker

	entries                    []Entry
	restoredDigest             uint64
	appliedIndex, durableIndex uint64
	readErr, err               error
}

// Execute calls the state machine. It can run concurrently with calls of the Core.
func (a *Apply) Execute(ctx context.Context) {
	if a.end == 0 {
		if a.err = a.copyMarker.createFile(); a.err == nil {
			a.err = a.stateMachine.Restore(ctx, a.start-1, a.sourceNodes)
		}
		a.appliedIndex, a.durableIndex = a.stateMachine.GetAppliedIndex(), a.stateMachine.GetDurableIndex()
		a.restoredDigest = a.stateMachine.GetStateDigest()
		return
	}
	if a.entries, a.readErr = readEntries(a.log, a.start, a.end, maxBatchBytes); a.readErr != nil {
		return
	}
	a.err = a.stateMachine.Apply(a.entries)
	a.appliedIndex, a.durableIndex = a.start+uint64(len(a.entries))-1, a.stateMachine.GetDurableIndex()
}

func (c *Core) isRestoring() bool {
	return c.diskState != diskEmpty && c.applies.appliedIndex+1 < c.log.GetFirstIndex()
}

// isServing reports whether the node is ready, its state is current, and it can forward writes.
func (c *Core) isServing() bool {
	return c.isReady() && !c.hasOutdatedState() && !c.repair.isActive() && !c.election.isUnheard()
}

func (c *Core) hasOutdatedState() bool { return c.isRestoring() || c.isLagging() }

func (c *Core) isLagging() bool { return c.applies.isLagging || c.applies.isLeaderLate }

// checkFollowerLag does not rely on the leader alone, whose heartbeats wait behind its entries on a slow link. The link
// to a read replica may be its only one, and no commit depends on it, so its delay suffices.
func (c *Core) checkFollowerLag() {
	leader := c.election.leader
	c.applies.isLeaderLate = c.saved.configuration.isReadReplica(c.options.NodeName) &&
		c.monitor.GetReportAge(leader) > c.applies.lagTimeout
	if leader != "" {
		c.compareAppliedIndex(max(c.applies.leaderAppliedIndex, c.monitor.GetHighestAppliedIndex(c.now, c.saved.Term)))
	}
}

func (c *Core) compareAppliedIndex(otherIndex uint64) {
	wasServing := c.isServing()
	c.applies.compareWithPeer(c.now, otherIndex)
	if wasServing && c.applies.isLagging {
		c.logger.Warn("this node lags in applying entries and stops serving",
			"applied_index", c.applies.appliedIndex, "peer_applied_index", otherIndex)
	}
}

func (c *Core) recordApply(apply *Apply) {
	if apply.end != 0 {
		c.states.appendEntries(apply.entries)
		c.fail(c.states.checkPendingResult())
		c.sendStateReport()
	} else if apply.appliedIndex != c.applies.appliedIndex {
		c.states = newStateHistory(statePoint{apply.appliedIndex, apply.restoredDigest})
	}
	c.applies.recordProgress(c.now, apply.appliedIndex, apply.durableIndex)
	if c.leadership != nil && apply.appliedIndex >= c.commitIndex {
		c.applies.isLagging = false
	}
}

// HasApply reports whether TakeApply would return an Apply.
func (c *Core) HasApply() bool {
	if c.applies.isRunning || c.err != nil {
		return false
	}
	return c.hasApplicableEntries() && !c.isApplyDeferred() ||
		(c.isRestoring() || c.repair.trimReply != nil) && !c.now.Before(c.applies.restoreTime)
}

// isApplyDeferred reports whether a follower leaves its committed entries until the leader's next heartbeat, so that
// one wake-up of the state machine serves them all; see appendScheduler.
func (c *Core) isApplyDeferred() bool {
	return c.election.leader != "" && c.applies.appliedIndex >= c.applies.announcedIndex
}

// getApplyEnd returns the first index that is uncommitted or damaged.
func (c *Core) getApplyEnd() uint64 {
	if c.repair.isActive() {
		return min(c.repair.indexes[0], c.commitIndex+1)
	}
	return c.commitIndex + 1
}

func (c *Core) hasApplicableEntries() bool {
	return c.applies.appliedIndex+1 < c.getApplyEnd() && !c.isRestoring()
}

// TakeApply returns the state machine's next call. It returns nil if there is
// none or the previous Apply has not been passed to FinishApply. A committed
// entry is durable on a majority, so it does not wait for this node's own sync.
func (c *Core) TakeApply() *Apply {
	if !c.HasApply() {
		return nil
	}
	c.applies.isRunning = true
	apply := &Apply{
		stateMachine: c.options.StateMachine, log: c.log, start: c.applies.appliedIndex + 1, end: c.getApplyEnd(),
	}
	switch copyIndex := c.applies.copyIndex; {
	case c.isRestoring():
		apply.start, apply.end = c.log.GetFirstIndex(), 0
	case !c.hasApplicableEntries():
		apply.start, apply.end = max(c.repair.trimReply.point.index, c.applies.appliedIndex)+1, 0
	case copyIndex > c.applies.appliedIndex:
		apply.start, apply.end, c.applies.copyIndex = copyIndex+1, 0, 0
	}
	if apply.end == 0 {
		c.copyMarker.isSet, c.copyMarker.isRestoreRunning = true, true
		apply.sourceNodes, apply.copyMarker = c.listRestoreSources(), c.copyMarker
		c.logger.Info("restoring the state from other nodes",
			"applied_index", c.applies.appliedIndex, "minimum_index", apply.start-1)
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
		c.copyMarker.isRestoreRunning, c.states.hasMatchedMajority = false, false
		c.recordApply(apply)
		if apply.err != nil || apply.appliedIndex < apply.start-1 {
			c.logger.Warn(
				"state restore failed and will be retried",
				"applied_index",
				apply.appliedIndex,
				"error",
				apply.err,
			)
			shift := min(c.applies.restoreFailureCount, maxRestoreBackoffShift)
			c.applies.restoreTime = c.now.Add(c.options.HeartbeatInterval << shift)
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
		c.recordApply(apply)
		c.trimLog()
	}
	if c.err == nil {
		c.trimRestoredEntries()
	}
	c.finishStep()
}

// updateReplicatedIndex runs on the leader. It ignores a follower that is behind
// the trim point, which needs a snapshot in any case.
func (c *Core) updateReplicatedIndex() {
	c.applies.replicatedIndex = c.commitIndex
	for _, follower := range c.leadership.peers {
		index := max(follower.retainedIndex, c.engine.GetMatchIndex(follower.replicaID))
		if index+1 >= c.log.GetFirstIndex() {
			c.applies.replicatedIndex = min(c.applies.replicatedIndex, index)
		}
	}
}

// trimLog trims what the state machine has made durable. It keeps the entries
// that a member lacks, unless they exceed MaxRetainedBytes. It then keeps none,
// so that the member's snapshot is recent and the whole allowance is available
// for its catch-up.
func (c *Core) trimLog() {
	if c.now.Before(c.applies.trimTime) || c.engine == nil || c.repair.isActive() {
		return
	}
	c.applies.trimTime = c.now.Add(c.options.HeartbeatInterval)
	index := min(c.applies.durableIndex, c.commitIndex, c.applies.appliedIndex)
	index = min(c.limitTrimIndex(index, Retention{c.applies.replicatedIndex, c.options.MaxRetainedBytes}),
		c.limitTrimIndex(index, c.options.GetRetention()))
	if index >= c.log.GetFirstIndex() {
		c.trimTo(c.getLogPoint(index))
	}
}

// trimTo needs no sync of its own: the next one makes the trim durable.
func (c *Core) trimTo(point logPoint) {
	if point.index >= c.log.GetFirstIndex() {
		c.fail(c.log.Trim(point.toSnapshot()))
	}
}
