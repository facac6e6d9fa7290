package custody

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
)

// The sender's node makes these checks, because they need entries that the contract cannot read.

// mayAdmitStaleEvent reports whether the row's bound may be too early to judge a move at eventTime: after a reversal,
// after an undated transfer, and for a move that is not later than the last one.
func (c *Container) mayAdmitStaleEvent(eventTime int64) bool {
	return c.IsAfterReversal() || c.earliestSecond > c.latestSecond || convertToSecond(eventTime) <= c.latestSecond
}

// FindStaleBound returns an Operation.EarliestTime that rejects the dated move operation of origin, if it happened
// before the holder received the container or repeats a recorded transfer. Otherwise it returns 0. It returns
// ErrHistoryTooLong only if it cannot exclude a repetition. From rule version 5 on, it sets operation.HolderIndex.
func (f *Forecast) FindStaleBound(container *Container, origin string, operation *Operation) (int64, error) {
	if f.Clock.Config.HasRuleVersion(consortium.RuleVersion5) {
		operation.HolderIndex = container.HolderIndex
	}
	eventTime := operation.Event.Time.UnixMilli
	mayBeOutOfOrder := container.mayAdmitStaleEvent(eventTime)
	// A sender that states the version knows of the earlier transfer.
	mayBeRepeated := operation.Kind != KindMovement && operation.ExpectedVersion == 0 &&
		(mayBeOutOfOrder || f.mayHaveTransferAt(container, eventTime))
	var isLatest, isDated bool
	var err error
	if mayBeRepeated || (mayBeOutOfOrder && f.EventTimes != nil) {
		isLatest, err = f.isLatestEventTime(container, eventTime)
	}
	if isLatest && mayBeOutOfOrder {
		isDated, err = f.hasDatedCustody(container)
	}
	if err != nil {
		return 0, err
	}
	if mayBeOutOfOrder && !isDated {
		// In a history that is too long, the row's bound applies.
		earliestTime, err := f.FindEarliestTime(container, false)
		if err != nil && !errors.Is(err, ErrHistoryTooLong) {
			return 0, err
		}
		if bound := convertToMilli(convertToSecond(earliestTime)); eventTime < bound {
			return bound, nil
		}
	}
	if isLatest || !mayBeRepeated {
		return 0, nil
	}
	if isRepeated, err := f.isRepeatedTransfer(container, origin, operation); err != nil || !isRepeated {
		return 0, err
	}
	return eventTime + 1, nil
}

// AcceptsSeparateRequest reports whether transfer, of the container number, accepts a request that is an event of its
// own. Their times decide which of the two, or which movement, is the current move.
func (r *HistoryReader) AcceptsSeparateRequest(number string, transfer *HistoryEntry) (bool, error) {
	if transfer.Output.Action != ActionAccepted || transfer.Origin == transfer.Output.Holder {
		return false, nil
	}
	request, err := readHistoryEntry(r.ReadEntry, number, transfer.Output.Reference)
	return areSeparateEvents(request.Operation.Event.Type, transfer.Operation.Event.Type), err
}

// MayConfirmDeparture returns Operation.MayRestoreDeparture for the confirmation of proposal. It covers what rule
// version 2 did not record: the proposal's own MayRestoreDeparture, and the row's flag for a departure.
func (r *HistoryReader) MayConfirmDeparture(container *Container, proposal *HistoryEntry) (bool, error) {
	if proposal.Output.Action != ActionCorrectionProposed || proposal.Operation.Container != container.Number ||
		proposal.Operation.Event.Time.IsZero() ||
		(proposal.Output.Reference < container.HolderIndex && !container.IsAfterReversal()) {
		return false, nil
	}
	transfer, err := readHistoryEntry(r.ReadEntry, container.Number, proposal.Output.Reference)
	if err != nil {
		return false, err
	}
	if isSeparate, err := r.AcceptsSeparateRequest(container.Number, &transfer); err != nil || !isSeparate {
		return false, err
	}
	departures, err := r.ListUnflaggedDepartures(container)
	return container.flags.has(flagWasOutside) || len(departures) > 0, err
}

// ListUnflaggedDepartures returns the indexes of the departures in the holder's custody, if its row shows none because
// rule version 2 recorded them.
func (r *HistoryReader) ListUnflaggedDepartures(container *Container) (indexes []uint64, err error) {
	if container.flags.has(flagWasOutside) || IsForecastIndex(container.HolderIndex) {
		return nil, nil
	}
	config, err := r.GetConfig(container.HolderIndex)
	if err != nil || config.HasRuleVersion(consortium.RuleVersion3) {
		return nil, err
	}
	projection, err := r.project(container.Number, container.LastIndex, math.MaxInt64, newTenureSearch(math.MaxInt64, 0))
	if err != nil || len(projection.tenures) == 0 {
		return nil, err
	}
	present := &projection.tenures[len(projection.tenures)-1]
	arrival := []*Record{present.holderChange, projection.findSeparateRequest(present.holderChange)}
	for _, move := range slices.Concat(arrival, present.movements) {
		if move != nil && move.IsEffective && move.isDeparture() {
			indexes = append(indexes, move.Index)
		}
	}
	return indexes, nil
}

func (r *Record) isDeparture() bool { return r.OutsideParty.IsPresent || isDepartureType(r.Event.Type) }

// RestoresDeparture reports whether the holder's correction or retraction of its own movement, or the confirmation of
// a transfer's correction, would make another departure the current move.
func (r *HistoryReader) RestoresDeparture(container *Container, operation *Operation) (bool, error) {
	before, err := r.project(container.Number, container.LastIndex, math.MaxInt64, newTenureSearch(math.MaxInt64, 0))
	if err != nil {
		return false, err
	}
	edit := HistoryEntry{
		Index: container.LastIndex + 1, Origin: container.Holder, Time: r.Clock.Time, Operation: *operation,
		Output: Output{Action: ActionCorrected, Reference: operation.Reference},
	}
	switch subject := before.getRecord(operation.Reference); {
	case operation.Kind == KindConfirmCorrection:
		edit.Origin, edit.Output.Reference = subject.GetOtherParty(), subject.Output.Reference
	case subject.Output.Action != ActionMoved:
		return false, nil
	case operation.Kind == KindRetract:
		edit.Output.Action = ActionRetracted
	}
	previous, _ := before.FindCustody(math.MaxInt64)
	next, _ := before.addEntry(edit, r.Clock).FindCustody(math.MaxInt64)
	move := cmp.Or(next.LatestMove, &Record{})
	return move.Index != cmp.Or(previous.LatestMove, move).Index && move.isDeparture(), nil
}
