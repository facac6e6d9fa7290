package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
)

// getMedianTime returns the voters' median clock.
func (e *epoch) getMedianTime() time.Time {
	wallTime, offsets := e.options.GetWallTime(), []time.Duration{0}
	for _, other := range e.group.others {
		if report := &other.report; report.clock.Time != 0 {
			age := e.now - report.clockReceivedAt + other.roundTrip.peak.value/2
			offsets = append(offsets, time.UnixMilli(report.clock.Time).Add(age).Sub(wallTime))
		}
	}
	slices.Sort(offsets)
	return wallTime.Add(offsets[len(offsets)/2])
}

// getClockCheckTime returns Status.ClockCheckedAt.
func (e *epoch) getClockCheckTime() time.Duration {
	times := []time.Duration{e.now}
	for _, other := range e.group.others {
		times = append(times, other.report.clockSentAfter)
	}
	return e.selectQuorumTime(times)
}

// selectQuorumTime returns the latest time that n - f of times have reached, or 0.
func (e *epoch) selectQuorumTime(times []time.Duration) time.Duration {
	quorum := e.config.GetQuorum()
	if len(times) < quorum {
		return 0
	}
	slices.Sort(times)
	return max(times[len(times)-quorum], 0)
}

// getIdleTime returns Status.IdleAt of a voter. Any n - f idle companies suffice, because this one may have voted on a
// slot that no other knows of.
func (e *epoch) getIdleTime(medianTime time.Time) time.Duration {
	var idleTimes []time.Duration
	if e.isIdle() {
		own := wire.ClockReport{Floor: e.timeFloor, StoredFloor: e.floors.stored}
		idleTimes = append(idleTimes, e.getEarliestBlockTime(medianTime, e.now, own))
	}
	for _, other := range e.group.others {
		if e.isPeerIdle(other) {
			idleTimes = append(idleTimes, e.getEarliestBlockTime(medianTime, other.report.sentAfter, other.report.clock))
		}
	}
	return e.selectQuorumTime(idleTimes)
}

// getEarliestBlockTime returns, on the Core's clock, the earliest time of a block that gets the vote of a company which
// was idle at idleAt. One whose floor stays far behind has a wrong clock. It only refuses a block that is too old.
func (e *epoch) getEarliestBlockTime(
	medianTime time.Time, idleAt time.Duration, report wire.ClockReport,
) time.Duration {
	if maxAge := e.getMaxBlockAge(); medianTime.Sub(time.UnixMilli(report.Floor)) > maxAge+ClockTolerance/2 {
		return idleAt - maxAge
	}
	return min(idleAt, e.convertWallTime(medianTime, report.StoredFloor))
}

// convertWallTime returns unixMilli on the Core's clock, but no time in the future. wallTime is the present.
func (c *clock) convertWallTime(wallTime time.Time, unixMilli int64) time.Duration {
	return c.now - max(wallTime.Sub(time.UnixMilli(unixMilli)), 0)
}

// FindIdleSlot returns a slot after which none can be dated before the voters' median clock at startTime, or before a
// participant's own. The node has applied appliedSlot, which has sharedTime. The caller repeats RequestIdleTime from
// startTime on, each second, until the second result is true.
func (r *Runner) FindIdleSlot(startTime time.Time, appliedSlot uint64, sharedTime int64) (wire.IdleSlot, bool) {
	status, startAt := r.GetStatus(), startTime.Sub(r.start)
	if status.IdleAt > startAt {
		return wire.IdleSlot{Slot: status.AppliedSlot, Time: status.ClockOrigin.Add(status.IdleAt).UnixMilli()}, true
	}
	return wire.IdleSlot{Slot: appliedSlot, Time: sharedTime},
		status.ClockCheckedAt > startAt && sharedTime > status.ClockOrigin.Add(startAt).UnixMilli()
}
