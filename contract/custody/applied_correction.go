package custody

import (
	"cmp"
	"math"
	"slices"
)

// AppliedCorrection is an entry that changed the event time or the outside party of Move, or withdrew Move.
type AppliedCorrection struct {
	// Entry made the change take effect. Proposal is Entry too, unless Entry is the other party's confirmation.
	Entry, Proposal *Record
	Move            *Record
	// PreviousTime is the event time of Move before Entry. Time is zero unless Entry changed it.
	PreviousTime, Time  EventTime
	ChangesOutsideParty bool
}

// ListCorrections returns the changes without which the custody could differ, oldest first. They are those of the
// holder change and the latest move, and those of each other move that could count at one of the times that it has had.
func (c *Custody) ListCorrections() (corrections []AppliedCorrection) {
	p := c.projection
	// earliestLaterTime is the earliest time that any later move has had.
	earliestLaterTime := int64(math.MaxInt64)
	for position := range slices.Backward(p.Records) {
		move := &p.Records[position]
		applied := p.listAppliedCorrections(move)
		earliestTime, latestTime, wasUndated := move.GetEffectiveTime(), move.GetEffectiveTime(), move.Event.Time.IsZero()
		timeSource := move
		for _, correction := range applied {
			previousTime := timeSource.limitTime(correction.PreviousTime.UnixMilli)
			if !correction.Time.IsZero() {
				timeSource = correction.Entry
			}
			earliestTime, latestTime = min(earliestTime, previousTime), max(latestTime, previousTime)
			wasUndated = wasUndated || correction.PreviousTime.IsZero()
		}
		earliestLaterTime = min(earliestLaterTime, earliestTime)
		if wasUndated && move.Output.Action.IsHolderChange() { // Its offer or a later move has dated it.
			offer := p.getRecord(move.Output.Reference)
			earliestTime = min(earliestLaterTime, move.limitTime(offer.Event.Time.UnixMilli))
		}
		switch {
		case move == c.LatestMove || move == c.HolderChange || move.Index == c.HolderChange.Output.Reference:
			corrections = append(corrections, applied...)
		case len(applied) > 0 && earliestTime <= c.unixMilli && !c.supersedesMove(move, latestTime):
			corrections = append(corrections, slices.DeleteFunc(applied, func(correction AppliedCorrection) bool {
				return correction.ChangesOutsideParty && correction.Time.IsZero()
			})...)
		}
	}
	// A reversal withdraws several moves, of which the transfer is the first.
	slices.SortFunc(corrections, func(a, b AppliedCorrection) int {
		return cmp.Or(cmp.Compare(a.Entry.Index, b.Entry.Index), cmp.Compare(a.Move.Index, b.Move.Index))
	})
	return slices.CompactFunc(corrections, func(a, b AppliedCorrection) bool { return a.Entry == b.Entry })
}

// supersedesMove reports whether move, with any time up to eventTime, would have no effect on the custody.
func (c *Custody) supersedesMove(move *Record, eventTime int64) bool {
	position, _ := c.projection.findTenure(c.HolderChange.Index)
	tenures := c.projection.tenures[position:]
	if move.Index < c.HolderChange.Index {
		return eventTime < tenures[0].start
	}
	isInTenure := move.Output.Action == ActionMoved && move.State != StateReversed &&
		(len(tenures) == 1 || move.Index < tenures[1].holderChange.Index)
	return isInTenure && c.LatestMove != c.HolderChange &&
		convertToSecond(eventTime) < convertToSecond(c.LatestMove.GetEffectiveTime())
}

// listAppliedCorrections returns all changes of move, oldest first. It returns none for a remark.
func (p *Projection) listAppliedCorrections(move *Record) (corrections []AppliedCorrection) {
	if move.Output.Action == ActionRemarked {
		return nil
	}
	eventTime := move.Operation.Event.Time
	if move.Output.Action == ActionAccepted {
		offered := &p.getRecord(move.Output.Reference).Operation.Event
		if !areSeparateEvents(offered.Type, move.Operation.Event.Type) {
			eventTime = cmp.Or(eventTime, offered.Time)
		}
	}
	newCorrection := func(index uint64) AppliedCorrection {
		entry := p.getRecord(index)
		correction := AppliedCorrection{Entry: entry, Proposal: entry, Move: move, PreviousTime: eventTime}
		if entry.Operation.Kind == KindConfirmCorrection {
			correction.Proposal = p.getRecord(entry.Operation.Reference)
		}
		return correction
	}
	for _, index := range move.CorrectedBy {
		correction := newCorrection(index)
		operation := &correction.Proposal.Operation
		correction.ChangesOutsideParty = operation.HasOutsideParty() || operation.ClearedFields&FieldOutsideParty != 0
		if proposed := operation.Event.Time; !proposed.IsZero() && proposed.UnixMilli != eventTime.UnixMilli {
			correction.Time, eventTime = proposed, proposed
		}
		if correction.ChangesOutsideParty || !correction.Time.IsZero() {
			corrections = append(corrections, correction)
		}
	}
	// A late movement into a custody that was already reversed is withdrawn by itself.
	if (move.State == StateRetracted || move.State == StateReversed) && move.ChangedBy != move.Index {
		corrections = append(corrections, newCorrection(move.ChangedBy))
	}
	return corrections
}
