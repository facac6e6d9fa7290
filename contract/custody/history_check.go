package custody

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
)

// The sender's node makes these checks, because they need entries that the contract cannot read.

// MayAdmitStaleEvent reports whether the row's bound may be too early to judge a move at eventTime: after a reversal,
// after an undated transfer, and for a move that is not later than the last one.
func (c *Container) MayAdmitStaleEvent(eventTime int64) bool {
	return c.IsAfterReversal() || c.earliestSecond > c.latestSecond || convertToSecond(eventTime) <= c.latestSecond
}

// MayHaveTransferAt reports whether a recorded transfer can have eventTime although the row's latest move is earlier.
// The clocks of a round can lag behind that transfer's, and an edit or a claimed future time lowers the row's time.
func (c *Container) MayHaveTransferAt(eventTime int64) bool {
	return c.Version > 1 && (c.flags.has(flagAmended) || c.latestSecond == 0 ||
		eventTime <= convertToMilli(c.latestSecond+1)+liveReportSpan.Milliseconds())
}

// FindStaleBound returns an Operation.EarliestTime that rejects the dated move operation of origin, if it happened
// before the holder received the container or repeats a recorded transfer. Otherwise it returns 0.
func (f *Forecast) FindStaleBound(container *Container, origin string, operation *Operation) (int64, error) {
	eventTime := operation.Event.Time.UnixMilli
	earliestTime, err := f.FindEarliestTime(container, false)
	if bound := convertToMilli(convertToSecond(earliestTime)); err != nil || eventTime < bound {
		return bound, err
	}
	// A sender that states the version knows of the earlier transfer.
	if operation.Kind == KindMovement || operation.ExpectedVersion != 0 {
		return 0, nil
	}
	// A return is recognised by the two custodies before it.
	projection, err := f.projectTenures(container, 2, eventTime)
	if err != nil {
		return 0, err
	}
	giver, receiver := container.Holder, origin
	if origin == giver {
		receiver = operation.Company
	}
	if projection.hasTransfer(giver, receiver, &operation.Event) {
		return eventTime + 1, nil
	}
	return 0, nil
}

// hasTransfer reports whether a standing transfer from giver to receiver was reported at the time of event. Unless the
// present custody began after that time, the report must also have had the type and the details of event.
func (p *Projection) hasTransfer(giver, receiver string, event *Event) bool {
	isSame := func(other *Event) bool {
		isBeforeCustody := event.Time.UnixMilli < p.getClaimedTime(p.tenures[len(p.tenures)-1].holderChange)
		return other.Time.UnixMilli == event.Time.UnixMilli && (isBeforeCustody ||
			other.Type == event.Type && bytes.Equal(appendDetails(nil, other), appendDetails(nil, event)))
	}
	return slices.ContainsFunc(p.tenures, func(current tenure) bool {
		transfer := current.holderChange
		if from, to := transfer.GetParties(); from != giver || to != receiver {
			return false
		}
		offer := p.getRecord(transfer.Output.Reference)
		return isSame(&transfer.Event) || isSame(&transfer.Operation.Event) || isSame(&offer.Operation.Event)
	})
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

// RestoresDeparture reports whether the holder's correction or retraction of its own movement would make another
// departure the current move.
func (r *HistoryReader) RestoresDeparture(container *Container, operation *Operation) (bool, error) {
	before, err := r.project(container.Number, container.LastIndex, math.MaxInt64, newTenureSearch(math.MaxInt64, 0))
	if err != nil || before.getRecord(operation.Reference).Output.Action != ActionMoved {
		return false, err
	}
	edit := HistoryEntry{
		Index: container.LastIndex + 1, Origin: container.Holder, Time: r.Clock.Time, Operation: *operation,
		Output: Output{Action: ActionCorrected, Reference: operation.Reference},
	}
	if operation.Kind == KindRetract {
		edit.Output.Action = ActionRetracted
	}
	previous, _ := before.FindCustody(math.MaxInt64)
	next, _ := before.addEntry(edit, r.Clock).FindCustody(math.MaxInt64)
	move := cmp.Or(next.LatestMove, &Record{})
	return move.Index != cmp.Or(previous.LatestMove, move).Index && move.isDeparture(), nil
}
