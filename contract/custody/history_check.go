package custody

import (
	"bytes"
	"cmp"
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

// mayHaveTransferAt reports whether a recorded transfer can have eventTime although the row's latest move is earlier.
// The clocks of a round can lag behind that transfer's, and an edit or a claimed future time lowers the row's time.
func (c *Container) mayHaveTransferAt(config *consortium.Config, eventTime int64) bool {
	return c.HasMoved(config) && (c.flags.has(flagAmended) || c.latestSecond == 0 ||
		eventTime <= convertToMilli(c.latestSecond+1)+liveReportSpan.Milliseconds())
}

// FindStaleBound returns an Operation.EarliestTime that rejects the dated move operation of origin, if it happened
// before the holder received the container or repeats a recorded transfer. Otherwise it returns 0.
func (f *Forecast) FindStaleBound(container *Container, origin string, operation *Operation) (int64, error) {
	eventTime := operation.Event.Time.UnixMilli
	mayBeOutOfOrder := container.mayAdmitStaleEvent(eventTime)
	// A sender that states the version knows of the earlier transfer.
	mayBeRepeated := operation.Kind != KindMovement && operation.ExpectedVersion == 0 &&
		(mayBeOutOfOrder || container.mayHaveTransferAt(f.Clock.Config, eventTime))
	var isLatest, isDated bool
	var err error
	if mayBeOutOfOrder || mayBeRepeated {
		isLatest, err = f.isLatestEventTime(container, eventTime)
	}
	if isLatest && mayBeOutOfOrder {
		isDated, err = f.hasDatedCustody(container)
	}
	if err != nil {
		return 0, err
	}
	if mayBeOutOfOrder && !isDated {
		earliestTime, err := f.FindEarliestTime(container, false)
		if bound := convertToMilli(convertToSecond(earliestTime)); err != nil || eventTime < bound {
			return bound, err
		}
	}
	var projection *Projection
	switch {
	case isLatest || !mayBeRepeated:
		return 0, nil
	case mayBeOutOfOrder:
		// A return is recognised by the two custodies before it.
		projection, err = f.projectTenures(container, 2, eventTime)
	default:
		projection, err = f.project(container.Number, container.LastIndex, math.MaxInt64, newRoundSearch(eventTime))
	}
	if err != nil || len(projection.tenures) == 0 {
		return 0, err
	}
	giver, receiver := container.Holder, origin
	if origin == giver {
		receiver = operation.Company
	}
	present := &projection.tenures[len(projection.tenures)-1]
	latestSecond := max(container.latestSecond, convertToSecond(present.findLastTime()))
	comparesReplacedTimes := convertToSecond(eventTime) <= latestSecond
	if projection.hasTransfer(giver, receiver, &operation.Event, comparesReplacedTimes) {
		return eventTime + 1, nil
	}
	return 0, nil
}

// newRoundSearch returns the isOldest function that ends the search for a transfer at an eventTime after the row's
// latest move. It covers at most liveReportSpan and maxLiveReportCount dated transfers. An undated transfer sets no
// bound on eventTime, so it counts only if it committed before any transfer at eventTime can have.
func newRoundSearch(eventTime int64) func(*HistoryEntry) bool {
	isStandingChange := newTenureSearch(math.MaxInt64, 0)
	// offerIndex is the offer or the request whose time an undated acceptance inherits.
	var offerIndex uint64
	transferCount := 0
	return func(entry *HistoryEntry) bool {
		reportedTime := entry.Operation.Event.Time
		switch {
		case !isStandingChange(entry) && entry.Index != offerIndex:
		case !reportedTime.IsZero() || entry.Time < eventTime-MaxClockSkew.Milliseconds():
			transferCount++
		case entry.Output.Action == ActionAccepted:
			offerIndex = entry.Output.Reference
		}
		return transferCount > maxLiveReportCount || (entry.Output.Action.IsHolderChange() && !reportedTime.IsZero() &&
			reportedTime.UnixMilli < eventTime-liveReportSpan.Milliseconds())
	}
}

// findLastTime returns the effective time of the tenure's last standing move.
func (t *tenure) findLastTime() int64 {
	lastTime := t.start
	for _, movement := range t.movements {
		if movement.IsEffective {
			lastTime = max(lastTime, movement.GetEffectiveTime())
		}
	}
	return lastTime
}

// hasTransfer reports whether a standing transfer from giver to receiver was reported at the time of event. Unless the
// present custody began after that time, the report must also have had the type and the details of event. A report
// whose time a correction has replaced counts only with comparesReplacedTimes.
func (p *Projection) hasTransfer(giver, receiver string, event *Event, comparesReplacedTimes bool) bool {
	isSame := func(other *Event) bool {
		isBeforeCustody := event.Time.UnixMilli < p.getClaimedTime(p.tenures[len(p.tenures)-1].holderChange)
		return other.Time.UnixMilli == event.Time.UnixMilli && (isBeforeCustody ||
			other.Type == event.Type && bytes.Equal(appendDetails(nil, other), appendDetails(nil, event)))
	}
	// isSameReport compares report, whose time is that of corrected.
	isSameReport := func(report *Event, corrected *Record) bool {
		return isSame(report) && (comparesReplacedTimes || corrected.Event.Time.UnixMilli == report.Time.UnixMilli)
	}
	return slices.ContainsFunc(p.tenures, func(current tenure) bool {
		transfer := current.holderChange
		if from, to := transfer.GetParties(); from != giver || to != receiver {
			return false
		}
		offer := p.getRecord(transfer.Output.Reference)
		// A correction of the transfer replaces the offer's time only if that was the transfer's.
		correctedOffer, acceptanceTime := offer, transfer.Operation.Event.Time
		if !offer.IsEffective && (acceptanceTime.IsZero() || acceptanceTime.UnixMilli == event.Time.UnixMilli) {
			correctedOffer = transfer
		}
		return isSame(&transfer.Event) || isSameReport(&transfer.Operation.Event, transfer) ||
			isSameReport(&offer.Operation.Event, correctedOffer)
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
