package companylog

import "time"

// lagDelayFactor is the number of reply delays that a node may lag beyond the election timeout. Under overload
// every node falls behind at times, and one that stops serving only adds its clients to the others' load.
const lagDelayFactor = 4

// applyTracker follows the progress of the state machine.
type applyTracker struct {
	appliedIndex, durableIndex uint64
	isRunning                  bool
	// announcedIndex is the commit index in the last heartbeat from a leader.
	announcedIndex uint64
	// leaderAppliedIndex is the applied index in the last heartbeat of a round.
	leaderAppliedIndex uint64
	// isLeaderLate reports that a read replica receives its leader's messages more than lagTimeout late.
	isLeaderLate bool
	// restoreTime is the earliest time for the next attempt after a failed Restore.
	restoreTime         time.Time
	restoreFailureCount int
	// copyIndex is Options.CopyIndex until its attempt has started.
	copyIndex uint64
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
