package custody

import (
	"math"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/extension"
)

// MaxClockSkew is how far an event time may lie after the commit time, or before the holder received the container.
const MaxClockSkew = 10 * time.Minute

// convertToSecond converts Unix milliseconds to the table's resolution and range.
func convertToSecond(unixMilli int64) uint32 {
	return uint32(min(max(unixMilli/1000, 0), math.MaxUint32))
}

func convertToMilli(second uint32) int64 { return int64(second) * 1000 }

// getEffectiveTime returns when an event counts as having happened: at eventTime unless that is 0, but never after
// commitTime. No claimed time can thus block a later holder.
func getEffectiveTime(eventTime, commitTime int64) int64 {
	if eventTime == 0 {
		return commitTime
	}
	return min(eventTime, commitTime)
}

// computeEarliestTime returns the earliest event time of a receiver's moves. eventTime is that of its transfer and
// previousTime that of the container's move before, each 0 if unknown. isReturn means that the receiver gave the
// container away in the previous transfer, whose report must not move it again, even within MaxClockSkew.
func computeEarliestTime(eventTime, commitTime, previousTime int64, isReturn bool) int64 {
	receivedTime := getEffectiveTime(eventTime, commitTime)
	earliestTime := receivedTime - MaxClockSkew.Milliseconds()
	var afterPrevious int64
	if previousTime != 0 {
		afterPrevious = previousTime + time.Second.Milliseconds()
	}
	switch {
	case isReturn:
		return max(earliestTime, min(afterPrevious, receivedTime))
	case eventTime == 0:
		// The transfer happened at any time since the previous move.
		return min(earliestTime, afterPrevious)
	default:
		return earliestTime
	}
}

// forgetFutureTimes drops the times that a shared time left which governance has since set back.
func (e *execution) forgetFutureTimes() {
	container := &e.container
	if e.getClock().mayBeFalse(container.LastIndex, container.latestSecond) {
		// The row cannot tell a false commit time from a true event time, so views must read the history.
		container.latestSecond = convertToSecond(e.Config.GetCorrectedTime(container.LastIndex, e.Time))
		container.flags |= flagAmended
	}
	if !container.HasEarliestTime(e.getClock()) {
		container.earliestSecond = 0
	}
}

// forgetAmendedTimes drops, from rule version 3 on, the row's times that may derive from the move at index, which is
// retracted or gets a new time by event. The sender's node then takes the bound from the history.
func (e *execution) forgetAmendedTimes(index uint64, event publicEvent) {
	if !e.isVersion3 {
		return
	}
	container := &e.container
	container.latestSecond = 0
	container.flags |= flagAmended
	if index < container.HolderIndex || e.mayConcernOffer(index, event) {
		container.earliestSecond = 0
	}
}

// mayConcernOffer reports whether a correction of the entry at index, with event, may be one of the separate event of
// the latest transfer's offer or request.
func (e *execution) mayConcernOffer(index uint64, event publicEvent) bool {
	return index == e.container.TransferIndex && event.eventType != ""
}

// mayBeFalse reports whether second, which the entry at index left in a row, exceeds the present time or the time that
// a later correction has set.
func (c Clock) mayBeFalse(index uint64, second uint32) bool {
	return second > convertToSecond(c.Config.GetCorrectedTime(index, c.Time))
}

func (e *execution) checkNotFuture() contract.Outcome {
	if eventTime := e.operation.Event.Time.UnixMilli; e.isVersion2 && eventTime > e.Time+MaxClockSkew.Milliseconds() {
		return contract.Reject(CodeFutureEvent, "the event time %s is more than %d minutes after the commit time %s",
			formatTime(eventTime), MaxClockSkew/time.Minute, formatTime(e.Time))
	}
	return contract.Outcome{}
}

// checkNotStale rejects a move with an eventTime, unless 0, before the holder received the container.
func (e *execution) checkNotStale(eventTime int64) contract.Outcome {
	container := &e.container
	earliestTime := max(convertToMilli(container.earliestSecond), min(e.operation.EarliestTime, e.Time))
	if e.isVersion2 && eventTime != 0 && eventTime < earliestTime {
		return contract.Reject(CodeStaleEvent,
			"the event time %s is before %s received %s in %s; the earliest possible time is %s",
			formatTime(eventTime), container.Holder, container.Number, e.getPosition(container.HolderIndex),
			formatTime(earliestTime))
	}
	// A correction has dropped the row's bound, and Operation.EarliestTime belongs to an earlier custody.
	if eventTime != 0 && container.earliestSecond == 0 && e.operation.HolderIndex != 0 && !e.isCustodyChecked() {
		return contract.Reject(CodeStaleEvent,
			"%s received %s in %s, after the sender's node had checked the event time %s; send a new request",
			container.Holder, container.Number, e.getPosition(container.HolderIndex), formatTime(eventTime))
	}
	return contract.Outcome{}
}

// HasEarliestTime reports whether the state bounds the event times of the holder's moves. Otherwise a move that was
// recorded under rule version 1, or before a correction of the shared time, may do so; see Operation.EarliestTime.
func (c *Container) HasEarliestTime(clock Clock) bool {
	return c.earliestSecond != 0 && !clock.mayBeFalse(c.LastIndex, c.earliestSecond)
}

// GetEarliestTime returns the state's bound on the event times of the holder's moves, or 0 unless HasEarliestTime.
func (c *Container) GetEarliestTime(clock Clock) int64 {
	if !c.HasEarliestTime(clock) {
		return 0
	}
	return convertToMilli(c.earliestSecond)
}

// recordMovement makes a movement the current one, unless the holder has reported a later one.
func (e *execution) recordMovement() contract.Outcome {
	container, event := &e.container, e.operation.getPublicEvent()
	if outcome := e.checkNotStale(event.time); !outcome.IsCommitted() {
		return outcome
	}
	if e.isVersion2 {
		if outcome := e.checkHolds(event.isDeparture()); !outcome.IsCommitted() {
			return outcome
		}
	}
	if e.isMoveChecked() {
		move := extension.Move{Cause: extension.CauseMovement, Site: e.Origin, IsDeparture: event.isDeparture()}
		if outcome := e.checkDeparture(event, move); !outcome.IsCommitted() {
			return outcome
		}
	}
	second := convertToSecond(getEffectiveTime(event.time, e.Time))
	if container.movementIndex <= container.HolderIndex || second >= container.latestSecond {
		container.movementIndex, container.latestSecond = e.Index, second
		container.flags.set(flagOutside, event.hasOutsideParty)
	}
	if e.mayLeaveOutside(event) {
		container.flags |= flagWasOutside
	}
	container.OutsideParty = e.operation.Event.OutsideParty
	e.advanceVersion()
	return e.commit(ActionMoved)
}
