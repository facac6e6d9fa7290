package custody

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
)

// The contract compares a report only with the liveReports. The sender's node compares it with the history.

// maxTimeRegression is how far the event times of a container can fall while the contract keeps one liveReport: by
// MaxClockSkew with each later transfer, and with a last movement.
const maxTimeRegression = (maxLiveReportCount + 2) * MaxClockSkew

// mayHaveTransferAt reports whether a recorded transfer can have eventTime although the row's latest move is earlier.
// The clocks of a round can lag behind that transfer's, and an edit or a claimed future time lowers the row's time by
// any amount. Without EventTimes, the search would read two custodies for each report, so the row limits it.
func (f *Forecast) mayHaveTransferAt(c *Container, eventTime int64) bool {
	return c.HasMoved(f.Clock.Config) && (f.EventTimes != nil || c.flags.has(flagAmended) || c.latestSecond == 0 ||
		eventTime <= convertToMilli(c.latestSecond+1)+maxTimeRegression.Milliseconds())
}

// isRepeatedTransfer reports whether report, which origin sends, repeats a standing transfer of container.
func (f *Forecast) isRepeatedTransfer(container *Container, origin string, report *Operation) (bool, error) {
	eventTime := report.Event.Time.UnixMilli
	// This walk keeps no entry, so only a history that has the report's time can be too long.
	firstIndex, isLastCandidate := uint64(0), f.newEventTimeSearch(eventTime)
	err := HistoryAll.Walk(f.ReadEntry, container.Number, container.LastIndex, func(entry HistoryEntry) bool {
		if kind := entry.Operation.Kind; entry.Operation.Event.Time.UnixMilli == eventTime &&
			(kind == KindHandoff || kind == KindReceive || kind == KindAccept || kind == KindCorrect) &&
			(entry.Origin == origin || entry.GetOtherParty() == origin) {
			firstIndex = entry.Index
		}
		return !isLastCandidate(&entry)
	})
	if err != nil || firstIndex == 0 {
		return false, err
	}
	isStandingChange := newTenureSearch(math.MaxInt64, 0)
	projection, err := f.project(container.Number, container.LastIndex, math.MaxInt64, func(entry *HistoryEntry) bool {
		return isStandingChange(entry) && entry.Index <= firstIndex
	})
	if errors.Is(err, ErrHistoryTooLong) {
		return false, fmt.Errorf("%w, and an earlier report has the same event time; a new transfer needs expected_version",
			err)
	}
	if err != nil || len(projection.tenures) == 0 {
		return false, err
	}
	present := &projection.tenures[len(projection.tenures)-1]
	latestSecond := max(container.latestSecond, convertToSecond(present.findLastTime()))
	comparesReplacedTimes := convertToSecond(eventTime) <= latestSecond
	return slices.ContainsFunc(projection.tenures, func(current tenure) bool {
		return report.hasPartiesOf(current.holderChange, origin, container.Holder) &&
			projection.isReportedAs(current.holderChange, &report.Event, comparesReplacedTimes)
	}), nil
}

// hasPartiesOf reports whether the report o, which origin sends, can have the parties of transfer. Another transfer can
// overtake o, so holder decides only the direction of an acceptance. A report that names no giver matches any.
func (o *Operation) hasPartiesOf(transfer *Record, origin, holder string) bool {
	giver, receiver := transfer.GetParties()
	isOutgoing := giver == origin && receiver == o.Company
	isIncoming := receiver == origin && (o.Company == "" || giver == o.Company)
	switch o.Kind {
	case KindHandoff:
		return isOutgoing
	case KindReceive:
		return isIncoming
	default:
		return (isOutgoing && holder != o.Company) || (isIncoming && holder != origin)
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

// isReportedAs reports whether event repeats a report of transfer. If the present custody began after its time, that
// time suffices. A report whose time a correction has replaced counts only with comparesReplacedTimes.
func (p *Projection) isReportedAs(transfer *Record, event *Event, comparesReplacedTimes bool) bool {
	eventTime := event.Time.UnixMilli
	isBeforeCustody := eventTime < p.getClaimedTime(p.tenures[len(p.tenures)-1].holderChange)
	isSame := func(other *Event) bool {
		return other.Time.UnixMilli == eventTime && (isBeforeCustody || isSameReportAtOneTime(p.config, event, other))
	}
	// isSameReport compares report, whose time is that of corrected.
	isSameReport := func(report *Event, corrected *Record) bool {
		return isSame(report) && (comparesReplacedTimes || corrected.Event.Time.UnixMilli == report.Time.UnixMilli)
	}
	offer := p.getRecord(transfer.Output.Reference)
	// A correction of the transfer replaces the offer's time only if that was the transfer's.
	correctedOffer, acceptanceTime := offer, transfer.Operation.Event.Time
	if !offer.IsEffective && (acceptanceTime.IsZero() || acceptanceTime.UnixMilli == eventTime) {
		correctedOffer = transfer
	}
	return isSame(&transfer.Event) || isSameReport(&transfer.Operation.Event, transfer) ||
		(offer.IsEffective && isSame(&offer.Event)) || isSameReport(&offer.Operation.Event, correctedOffer)
}

// isSameReportAtOneTime applies the contract's comparison to two reports with equal parties and times. Where the rule
// version of config compares no such reports, their types and details must be equal.
func isSameReportAtOneTime(config *consortium.Config, event, other *Event) bool {
	eventTime := event.Time.UnixMilli
	if config.HasRuleVersion(consortium.RuleVersion4) ||
		(config.HasRuleVersion(consortium.RuleVersion3) && hasMilliseconds(eventTime)) {
		return identifiesOneTransfer(eventTime, event.Type, other.Type)
	}
	return event.Type == other.Type && bytes.Equal(appendDetails(nil, event), appendDetails(nil, other))
}
