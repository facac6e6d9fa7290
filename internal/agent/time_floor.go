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

// raiseTimeFloor raises the floor to limit, but not above the company's clock.
func (c *Core) raiseTimeFloor(limit int64) {
	wallTime := c.options.GetWallTime()
	c.timeFloor = max(c.getTimeFloor(wallTime), min(limit, wallTime.UnixMilli()))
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
	if !e.isIdle() || e.builder.hasWaitingBatch() {
		return
	}
	proposer := e.group.members[e.view.Proposer]
	if proposer == nil || e.monitor.isDown(proposer, e.monitor.getDownTimeout()+floorTakeoverDelay) {
		e.raiseTimeFloor(math.MaxInt64)
	}
}

// sendTimeFloor follows a heartbeat.
func (e *epoch) sendTimeFloor(recipient *peer) {
	if e.isIdle() && !recipient.isObserver && e.timeFloor != recipient.resend.timeFloor {
		recipient.resend.timeFloor = e.timeFloor
		e.group.send(recipient, wire.KindTimeFloor, wire.EncodeTimeFloor(e.timeFloor))
	}
}

func (e *epoch) receiveTimeFloor(sender *peer, body []byte) error {
	floor, err := wire.DecodeTimeFloor(body)
	if err != nil {
		return err
	}
	if sender.report.timeFloor = floor; sender.index == e.view.Proposer && e.isIdle() && e.isPeerIdle(sender) {
		e.raiseTimeFloor(floor)
	}
	return nil
}

// getBlockTime returns the time of the company's next block. The others' floors count too, because they may be from an
// earlier proposer or leader whose clock was ahead of this one's.
func (e *epoch) getBlockTime() int64 {
	wallTime, floors := e.options.GetWallTime(), make([]int64, e.config.FaultCount+1)
	for _, other := range e.group.others {
		if floor := other.report.timeFloor; floor <= wallTime.Add(ClockTolerance).UnixMilli() {
			floors = append(floors, floor)
		}
	}
	slices.Sort(floors)
	return max(wallTime.UnixMilli(), e.getTimeFloor(wallTime), floors[len(floors)-1-e.config.FaultCount])
}
