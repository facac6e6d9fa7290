package agent

import (
	"slices"
	"time"
)

// getIdleTime returns the latest time before which no block after the applied slot can be dated, or 0.
func (e *epoch) getIdleTime() time.Duration {
	if !e.isIdle() {
		return 0
	}
	wallTime := e.options.GetWallTime()
	idleTimes := []time.Duration{e.getEarliestBlockTime(wallTime, e.now, e.timeFloor)}
	for _, other := range e.group.others {
		if e.isPeerIdle(other) {
			idleTimes = append(idleTimes, e.getEarliestBlockTime(wallTime, other.report.sentAfter, other.report.clock.Floor))
		}
	}
	quorum := e.config.GetQuorum()
	if len(idleTimes) < quorum {
		return 0
	}
	slices.Sort(idleTimes)
	return max(idleTimes[len(idleTimes)-quorum], 0)
}

// getEarliestBlockTime returns, on the Core's clock, the earliest time of a block that gets the vote of a company which
// was idle at idleAt. That refuses one below floor, and one that is too old.
func (e *epoch) getEarliestBlockTime(wallTime time.Time, idleAt time.Duration, floor int64) time.Duration {
	floorAge := max(wallTime.Sub(time.UnixMilli(floor)), 0)
	return max(min(idleAt, e.now-floorAge), idleAt-ClockTolerance-e.monitor.getExcessDelay())
}

// GetIdleSlot returns a slot, and the latest known time before which no later slot can be dated.
// idleTime is zero if there is no such time.
func (r *Runner) GetIdleSlot() (slot uint64, idleTime time.Time) {
	status := r.GetStatus()
	if status.IdleAt == 0 {
		return 0, time.Time{}
	}
	return status.AppliedSlot, r.start.Add(status.IdleAt)
}
