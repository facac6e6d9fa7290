package custody

import (
	"math"
	"slices"
	"time"
)

// MaxSameMoveShift is how far apart two reports of one kind of move can be, with no other move between them, and still
// describe the same move.
const MaxSameMoveShift = 24 * time.Hour

// EndedCustody is a custody that a transfer has ended. A TransferIndex of 0 means none.
type EndedCustody struct {
	// TransferIndex is that transfer, which is the Operation.Reference of a late report.
	TransferIndex uint64
	// Giver handed the container to Holder. It is empty after a registration.
	Holder, Giver string
}

// findEndedCustody returns the first ended custody that can contain eventTime, and for whose holder isMatch is true.
func (p *Projection) findEndedCustody(eventTime int64, isMatch func(holder string) bool) (EndedCustody, *tenure) {
	for index := 1; index < len(p.tenures); index++ {
		current, next := &p.tenures[index-1], &p.tenures[index]
		if eventTime >= next.start || !isMatch(current.getHolder()) {
			continue
		}
		if eventTime < p.getEarliestTime(index) || !next.holderChange.Output.Action.HasTwoParties() {
			break
		}
		giver, _ := current.holderChange.GetParties()
		return EndedCustody{next.holderChange.Index, current.getHolder(), giver}, next
	}
	return EndedCustody{}, nil
}

// FindEndedCustody returns the ended custody of company in which the movement event happened. It returns none if the
// history has a move with the event's type and time.
func (p *Projection) FindEndedCustody(company string, event *Event) EndedCustody {
	if event.Time.IsZero() || slices.ContainsFunc(p.Records, func(record Record) bool { return record.isMove(event) }) {
		return EndedCustody{}
	}
	ended, _ := p.findEndedCustody(event.Time.UnixMilli, func(holder string) bool { return holder == company })
	return ended
}

// FindDividedCustody returns the ended custody in which giver handed the container to receiver with event. An empty
// giver means any company. It returns none if the history has that transfer, or one that may be the same move.
func (p *Projection) FindDividedCustody(giver, receiver string, event *Event) EndedCustody {
	isRecorded := func(record Record) bool {
		_, recordedReceiver := record.GetParties()
		return record.isMove(event) && (record.IsEffective || recordedReceiver == receiver)
	}
	if event.Time.IsZero() || slices.ContainsFunc(p.Records, isRecorded) {
		return EndedCustody{}
	}
	ended, next := p.findEndedCustody(event.Time.UnixMilli, func(holder string) bool {
		return holder != "" && holder != receiver && (giver == "" || holder == giver)
	})
	if next == nil || next.getHolder() != receiver {
		return ended
	}
	maxShift := MaxSameMoveShift
	if areSeparateEvents(event.Type, next.holderChange.Event.Type) {
		maxShift = MaxClockSkew
	}
	if p.getClaimedTime(next.holderChange) == 0 || next.start-event.Time.UnixMilli <= maxShift.Milliseconds() {
		return EndedCustody{}
	}
	return ended
}

// isMove reports whether the record is or was a move with the type and the time of event.
func (r *Record) isMove(event *Event) bool {
	isSame := func(other *Event) bool {
		return other.Type == event.Type && other.Time.UnixMilli == event.Time.UnixMilli
	}
	action := r.Output.Action
	hasMoved := action == ActionMoved || action.IsHolderChange() || action.IsLateTransfer()
	return (hasMoved || (r.IsEffective && action != ActionRemarked)) && (isSame(&r.Event) || isSame(&r.Operation.Event))
}

// FindEndedCustody returns the ended custody in which the movement, handoff or receive of company happened. It returns
// none if the operation can belong to the present custody.
func (r *HistoryReader) FindEndedCustody(
	container *Container, company string, operation *Operation,
) (EndedCustody, error) {
	event, earliestTime := &operation.Event, operation.EarliestTime
	if container.HasEarliestTime(r.Clock) {
		earliestTime = convertToMilli(container.earliestSecond)
	}
	if event.Time.IsZero() || (container.isFromHolder(company, operation) && event.Time.UnixMilli >= earliestTime) {
		return EndedCustody{}, nil
	}
	isOldest := newTenureSearch(event.Time.UnixMilli-MaxClockSkew.Milliseconds(), 0)
	projection, err := r.project(container.Number, container.LastIndex, math.MaxInt64, isOldest)
	switch {
	case err != nil:
		return EndedCustody{}, err
	case operation.Kind == KindMovement:
		return projection.FindEndedCustody(company, event), nil
	}
	giver, receiver := operation.getReportedParties(company)
	return projection.FindDividedCustody(giver, receiver, event), nil
}
