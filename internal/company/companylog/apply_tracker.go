package companylog

import (
	"time"
)

// heartbeatsPerLag is the number of heartbeat intervals for which any node may lag.
const heartbeatsPerLag = 5

// lagDelayFactor is the number of reply delays that a node may lag beyond that. Under overload
// every node falls behind at times, and one that stops serving only adds its clients to the others' load.
const lagDelayFactor = 4

// applyTracker follows the progress of the state machine.
type applyTracker struct {
	*environment
	stored *storedLog
	disk   *diskVerifier

	appliedIndex, durableIndex uint64
	isRunning                  bool
	// restoreTime is the earliest time for the next attempt after a failed Restore.
	restoreTime         time.Time
	restoreFailureCount int
	// targetIndex, unless zero, is what another node had applied at targetTime.
	targetIndex uint64
	targetTime  time.Time
	// isLagging reports that this node is more than lagTimeout behind another.
	isLagging  bool
	lagTimeout time.Duration
	// replicatedIndex is the index that every member has stored.
	replicatedIndex uint64
	trimTime        time.Time
}

// compareWithPeer detects a state machine that stays behind another node's,
// as on a hung or slow disk. A company that is slow as a whole has no such node.
func (a *applyTracker) compareWithPeer(now time.Time, peerAppliedIndex uint64) {
	switch {
	case peerAppliedIndex <= a.appliedIndex:
		a.targetIndex, a.isLagging = 0, false
	case a.targetIndex == 0:
		a.targetIndex, a.targetTime = peerAppliedIndex, now
	case now.Sub(a.targetTime) >= a.lagTimeout:
		a.isLagging = true
	}
}

func (a *applyTracker) recordProgress(now time.Time, appliedIndex, durableIndex uint64) {
	a.appliedIndex, a.durableIndex = appliedIndex, durableIndex
	if a.targetIndex != 0 && appliedIndex >= a.targetIndex {
		a.targetIndex = 0
		a.isLagging = a.isLagging && now.Sub(a.targetTime) >= a.lagTimeout/2
	}
}

func (a *applyTracker) isRestoring() bool {
	return a.disk.state != diskEmpty && a.appliedIndex+1 < a.stored.log.GetFirstIndex()
}

func (a *applyTracker) hasOutdatedState() bool { return a.isRestoring() || a.isLagging }

// trimLog trims what the state machine has made durable. It keeps the entries
// that a member lacks, unless they exceed MaxRetainedBytes. It then keeps none,
// so that the member's snapshot is recent and the whole allowance is available
// for its catch-up.
func (a *applyTracker) trimLog() {
	if a.now.Before(a.trimTime) {
		return
	}
	a.trimTime = a.now.Add(a.options.HeartbeatInterval)
	index := min(a.durableIndex, a.stored.commitIndex, a.appliedIndex)
	if needed := a.replicatedIndex; needed < index &&
		a.stored.log.GetBytesAfter(needed)-a.stored.log.GetBytesAfter(index) <= a.options.MaxRetainedBytes {
		index = needed
	}
	if index >= a.stored.log.GetFirstIndex() {
		a.stored.trimTo(a.stored.getLogPoint(index))
	}
}
