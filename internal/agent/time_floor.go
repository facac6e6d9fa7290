package agent

import (
	"math"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
)

// A company's time floor is the earliest time, in Unix milliseconds, of a new block that it proposes or votes for. An
// idle proposer raises its floor to its clock, and the voters adopt that floor. So the floors of n - f companies bound
// the time of the next block, and yet no block of a correct proposer is refused, even if its clock is slow.
// A floor never passes the median clock, so a company whose clock is ahead still votes for correct blocks.
// A read relies only on floors that the companies' logs hold. They are stored only while a read waits, so an idle
// consortium commits nothing.

// floorTakeoverDelay is how long the proposer must be down, beyond the usual timeout, before a voter raises its floor
// alone. A block of that proposer which arrives later costs a view change.
const floorTakeoverDelay = 2 * time.Second

// pollDuration is how long one request of a read lasts. A read that still waits repeats it sooner.
const pollDuration = 1500 * time.Millisecond

// floorStore holds the time floors in the company log of one epoch.
type floorStore struct {
	// stored is the last accepted one. proposed is in the record with the number sequence.
	stored, proposed int64
	sequence         uint64
	budget           rateBudget
	// readUntil is when the last request of the company's own reads ends, and polledUntil that of any member's.
	readUntil, polledUntil time.Duration
}

// restoreTimeFloor starts an epoch from the writes in the company log.
func (e *epoch) restoreTimeFloor(writes []global.Write) {
	floor := agentlog.GetTimeFloor(writes)
	e.floors, e.timeFloor = floorStore{stored: floor, proposed: floor}, max(e.timeFloor, floor)
}

// storeTimeFloor writes a floor that a read needs, or that was discarded. No message waits for that write. Its rate is
// limited, because a proposer can raise the floor with each message.
func (e *epoch) storeTimeFloor() {
	s := &e.floors
	if e.log.acceptedSequence < s.sequence {
		return
	}
	s.stored = min(s.proposed, e.timeFloor)
	if (e.timeFloor < s.proposed || e.timeFloor > s.proposed && e.now < s.polledUntil) &&
		s.budget.take(e.now, heartbeatInterval/2, heartbeatInterval) {
		e.log.next.Writes = append(e.log.next.Writes, agentlog.NewTimeFloorWrite(e.timeFloor))
		s.proposed, s.sequence = e.timeFloor, e.log.proposedSequence+1
	}
}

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

// raiseTimeFloor raises the floor to limit, but no nearer than margin to the company's clock, or to the lower median of
// the known clocks.
func (e *epoch) raiseTimeFloor(limit int64, margin time.Duration) {
	times, wallTime := e.listPeerTimes(), e.options.GetWallTime()
	if len(times) == 0 && len(e.group.others) > 0 {
		return
	}
	times = append(times, wallTime.UnixMilli())
	slices.Sort(times)
	present := min(times[(len(times)-1)/2], wallTime.UnixMilli())
	e.timeFloor = max(e.getTimeFloor(wallTime), min(limit, present-margin.Milliseconds()))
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
	// A waiting batch usually brings a later shared time, but it may wait for its origin's quota.
	isPolled := e.now < e.floors.polledUntil
	if !e.isIdle() || e.builder.hasWaitingBatch() && !isPolled {
		return
	}
	proposer := e.group.members[e.view.Proposer]
	if proposer == nil || e.monitor.isDown(proposer, e.monitor.getDownTimeout()+floorTakeoverDelay) {
		e.raiseTimeFloor(math.MaxInt64, 0)
	} else if isPolled { // The proposer may withhold its floor.
		e.raiseTimeFloor(math.MaxInt64, e.getMaxBlockAge())
	}
}

// getMaxBlockAge returns the age from which the company refuses a block that no honest member has voted for.
func (e *epoch) getMaxBlockAge() time.Duration { return ClockTolerance + e.monitor.getExcessDelay() }

// sendClockReport follows a heartbeat. It adds nothing to the links of a busy consortium unless a read waits.
func (e *epoch) sendClockReport(recipient *peer) {
	isBusy := (!e.isIdle() || e.builder.hasWaitingBatch()) && e.now < e.progressAt+floorTakeoverDelay
	isPolled := e.now < e.floors.readUntil
	if e.group.self >= 0 && !recipient.isObserver &&
		(!isBusy || e.timeFloor != recipient.resend.timeFloor || isPolled || recipient.report.clock.IsPolled) {
		recipient.resend.timeFloor, recipient.report.clock.IsPolled = e.timeFloor, false
		report := wire.ClockReport{
			Time: e.options.GetWallTime().UnixMilli(), Floor: e.timeFloor, StoredFloor: e.floors.stored, IsPolled: isPolled,
		}
		e.group.send(recipient, wire.KindClockReport, report.Encode())
	}
}

func (e *epoch) receiveClockReport(sender *peer, body []byte) error {
	report, err := wire.DecodeClockReport(body)
	if err != nil {
		return err
	}
	sender.report.clock, sender.report.clockReceivedAt = report, e.now
	sender.report.clockSentAfter = sender.report.sentAfter
	if report.IsPolled {
		e.floors.polledUntil = e.now + pollDuration
	}
	if sender.index == e.view.Proposer && e.isIdle() && e.isPeerIdle(sender) {
		e.raiseTimeFloor(report.Floor, 0)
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
