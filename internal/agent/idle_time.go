package agent

import (
	"slices"
	"time"
)

// getIdleTime returns the latest time at which heartbeats show that no block after the applied slot existed, or 0.
func (e *epoch) getIdleTime() time.Duration {
	appliedSlot := e.weaver.applied.Slot
	if e.group.self < 0 || !e.view.IsActive || e.view.HighestSlot > appliedSlot {
		return 0
	}
	idleTimes, proposerTime := []time.Duration{e.now}, time.Duration(0)
	if e.view.Proposer == e.group.self {
		proposerTime = e.now
	}
	for _, other := range e.group.others {
		report := &other.report
		if report.isKnown && report.epoch == e.config.Epoch && report.IsViewActive &&
			report.ReplacementCount == e.view.ReplacementCount && !report.HasUnappliedSlot && report.AppliedSlot <= appliedSlot {
			idleTimes = append(idleTimes, report.sentAfter)
			if other.index == e.view.Proposer {
				proposerTime = report.sentAfter
			}
		}
	}
	quorum := e.config.GetQuorum()
	if len(idleTimes) < quorum {
		return 0
	}
	slices.Sort(idleTimes)
	quorumTime := idleTimes[len(idleTimes)-quorum]
	// Only the proposer knows of a block that is in transit, but the voters refuse one that is too old.
	return max(min(quorumTime, proposerTime), quorumTime-ClockTolerance-e.monitor.getExcessDelay())
}

// GetIdleSlot returns a slot, and the latest known time at which it was the last one that had been proposed.
// idleTime is zero if there is no such time.
func (r *Runner) GetIdleSlot() (slot uint64, idleTime time.Time) {
	status := r.GetStatus()
	if status.IdleAt == 0 {
		return 0, time.Time{}
	}
	return status.AppliedSlot, r.start.Add(status.IdleAt)
}
