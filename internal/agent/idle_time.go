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
	wallTime, maxBlockAge := e.options.GetWallTime(), ClockTolerance+e.monitor.getExcessDelay()
	// A voter that was idle at idleAt refuses a block below its floor, and one that is too old.
	getEarliestTime := func(idleAt time.Duration, floor int64) time.Duration {
		floorAge := max(wallTime.Sub(time.UnixMilli(floor)), 0)
		return max(min(idleAt, e.now-floorAge), idleAt-maxBlockAge)
	}
	idleTimes := []time.Duration{getEarliestTime(e.now, e.timeFloor)}
	for _, other := range e.group.others {
		if e.isPeerIdle(other) {
			idleTimes = append(idleTimes, getEarliestTime(other.report.sentAfter, other.report.clock.Floor))
		}
	}
	quorum := e.config.GetQuorum()
	if len(idleTimes) < quorum {
		return 0
	}
	slices.Sort(idleTimes)
	return max(idleTimes[len(idleTimes)-quorum], 0)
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
