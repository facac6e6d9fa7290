package agent

import (
	"math"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
)

// A company's time floor is the earliest time, in Unix milliseconds, of a new block that it proposes or votes for. An
// idle proposer raises its floor to its clock, and the voters adopt that floor. So the floors of n - f companies bound
// the time of the next block, and yet no block of a correct proposer is refused, even if its clock is slow.
// A floor never passes the clocks of f + 1 others, so a company whose clock is ahead still votes for correct blocks.

// floorTakeoverDelay is how long the proposer must be down, beyond the usual timeout, before a voter raises its floor
// alone. A block of that proposer which arrives later costs a view change.
const floorTakeoverDelay = 2 * time.Second

// getTimeFloor discards a floor from before the correction of a clock that was far ahead.
func (c *Core) getTimeFloor(wallTime time.Time) int64 {
	if c.timeFloor > wallTime.Add(ClockTolerance).UnixMilli() {
		c.timeFloor = 0
	}
	return c.timeFloor
}

// listPeerTimes returns, in ascending order, a lower estimate of each clock that another member has reported.
func (e *epoch) listPeerTimes() (times []int64) {
	for _, other := range e.group.others {
		if report := &other.report; report.clock.Time != 0 {
			times = append(times, report.clock.Time+(e.now-report.clockReceivedAt).Milliseconds())
		}
	}
	slices.Sort(times)
	return times
}

// raiseTimeFloor raises the floor to limit, but neither above the company's clock nor above those of f + 1 others.
func (e *epoch) raiseTimeFloor(limit int64) {
	times, wallTime := e.listPeerTimes(), e.options.GetWallTime()
	if index := len(times) - 1 - e.config.FaultCount; index >= 0 {
		limit = min(limit, times[index])
	} else if len(e.group.others) > 0 {
		return
	}
	e.timeFloor = max(e.getTimeFloor(wallTime), min(limit, wallTime.UnixMilli()))
}

// isIdle reports whether the company is in an active view, and has voted on no unapplied slot.
func (e *epoch) isIdle() bool {
	return e.group.self >= 0 && e.view.IsActive && e.view.HighestSlot <= e.weaver.applied.Slot
}

// isPeerIdle reports whether the last heartbeat of other shows the company's view, and no slot after its applied one.
func (e *epoch) isPeerIdle(other *peer) bool {
	report := &other.report
	return report.isKnown && report.epoch == e.config.Epoch && report.IsViewActive &&
		report.ReplacementCount == e.view.ReplacementCount && !report.HasUnappliedSlot &&
		report.AppliedSlot <= e.weaver.applied.Slot
}

// advanceTimeFloor precedes the periodic heartbeats.
func (e *epoch) advanceTimeFloor() {
	if times, index := e.listPeerTimes(), e.config.FaultCount; index < len(times) &&
		e.timeFloor-ClockTolerance.Milliseconds() > times[index] {
		e.timeFloor = 0 // The others' clocks have been corrected, and this one's has not.
	}
	if !e.isIdle() || e.builder.hasWaitingBatch() {
		return
	}
	proposer := e.group.members[e.view.Proposer]
	if proposer == nil || e.monitor.isDown(proposer, e.monitor.getDownTimeout()+floorTakeoverDelay) {
		e.raiseTimeFloor(math.MaxInt64)
	}
}

// sendClockReport follows a heartbeat. It adds nothing to the links of a busy consortium.
func (e *epoch) sendClockReport(recipient *peer) {
	isBusy := (!e.isIdle() || e.builder.hasWaitingBatch()) && e.now < e.progressAt+floorTakeoverDelay
	if e.group.self >= 0 && !recipient.isObserver && (!isBusy || e.timeFloor != recipient.resend.timeFloor) {
		recipient.resend.timeFloor = e.timeFloor
		report := wire.ClockReport{Time: e.options.GetWallTime().UnixMilli(), Floor: e.timeFloor}
		e.group.send(recipient, wire.KindClockReport, report.Encode())
	}
}

func (e *epoch) receiveClockReport(sender *peer, body []byte) error {
	report, err := wire.DecodeClockReport(body)
	if err != nil {
		return err
	}
	sender.report.clock, sender.report.clockReceivedAt = report, e.now
	if sender.index == e.view.Proposer && e.isIdle() && e.isPeerIdle(sender) {
		e.raiseTimeFloor(report.Floor)
	}
	return nil
}

// getBlockTime returns the time of the company's next block. The others' floors count too, because they may be from an
// earlier proposer or leader whose clock was ahead of this one's.
func (e *epoch) getBlockTime() int64 {
	wallTime, floors := e.options.GetWallTime(), make([]int64, e.config.FaultCount+1)
	for _, other := range e.group.others {
		if floor := other.report.clock.Floor; floor <= wallTime.Add(ClockTolerance).UnixMilli() {
			floors = append(floors, floor)
		}
	}
	slices.Sort(floors)
	return max(wallTime.UnixMilli(), e.getTimeFloor(wallTime), floors[len(floors)-1-e.config.FaultCount])
}
