package custody

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

const (
	// maxLiveReportCount limits the liveReports of one container.
	maxLiveReportCount = 16
	// liveReportSpan is the age at which the next liveReport deletes one, whose repetition checkNotStale then rejects.
	liveReportSpan = 2 * MaxClockSkew
)

// liveReport is an event time that a party reported for a transfer which committed within MaxClockSkew of it. The
// sender's node does not search the history for the repetition of such a report, so from rule version 3 on the contract
// stores it. It has only public fields, so the outcome is the same for encrypted details and in a Forecast.
type liveReport struct {
	transferIndex   uint64
	giver, receiver string
	eventTime       int64
	eventType       string
	// separateType is the type of the transfer's offer or request, if that is an event of its own.
	separateType string
	// isOfferOnly means that eventTime is that of the offer or request, and not that of the transfer's own event.
	isOfferOnly bool
}

// hasMilliseconds reports whether eventTime identifies a transfer. Several true ones can share a whole second.
func hasMilliseconds(eventTime int64) bool { return eventTime%time.Second.Milliseconds() != 0 }

// hasComparableReport reports whether the public fields of the operation suffice to recognize its repetition.
func (e *execution) hasComparableReport() bool {
	return !e.operation.Event.Time.IsZero() && (e.isVersion4 || !e.operation.HasDetailsInWholeSecond())
}

// HasDetailsInWholeSecond reports whether o has details and an event time without milliseconds. Rule version 3 does not
// compare such a report. Plain details count like encrypted ones, because a Forecast runs before the encryption.
func (o *Operation) HasDetailsInWholeSecond() bool {
	eventTime := o.getPublicEvent().time
	return eventTime != 0 && !hasMilliseconds(eventTime) && (o.Envelope.IsPresent() || o.Event.HasDetails())
}

// liveReportBuffer keeps the liveReports of a container, and one more, on the stack.
type liveReportBuffer [maxLiveReportCount + 1]liveReport

func (e *execution) loadLiveReports(buffer *liveReportBuffer) []liveReport {
	value := e.copyValue(appendKey(e.scratch, liveReportsPrefix, e.container.Number))
	if value == nil {
		return buffer[:0]
	}
	reader := codec.NewReader(value)
	reader.ReadVersion("live reports row", rowFormat2)
	reports := buffer[:reader.ReadCount(maxLiveReportCount)]
	for index := range reports {
		reports[index] = liveReport{
			reader.ReadUint(), readText(reader), readText(reader), reader.ReadInt(), readText(reader), readText(reader),
			reader.ReadBool(),
		}
	}
	contract.FailOnCorruptState(reader.Finish())
	return reports
}

func (e *execution) storeLiveReports(reports []liveReport) {
	storeList(e, appendKey(e.scratch, liveReportsPrefix, e.container.Number), reports, appendLiveReport)
}

// checkNotRepeated rejects the operation, which reports a transfer to receiver, if a transfer that stands has a
// liveReport with the same parties and event time, and for a whole second the same type. A sender that states the
// version knows of that transfer.
func (e *execution) checkNotRepeated(receiver string) contract.Outcome {
	event := e.operation.getPublicEvent()
	if !e.isVersion3 || !e.hasComparableReport() || e.operation.ExpectedVersion != 0 {
		return contract.Outcome{}
	}
	for _, report := range e.loadLiveReports(new(liveReportBuffer)) {
		if report.giver == e.container.Holder && report.receiver == receiver && report.eventTime == event.time &&
			(hasMilliseconds(event.time) || report.eventType == event.eventType) &&
			e.checkNotWithdrawn(report.transferIndex).IsCommitted() {
			return contract.Reject(CodeStaleEvent,
				"%s has recorded the transfer of %s to %s at %s already; a new transfer needs another event time or "+
					"an expected version",
				e.getPosition(report.transferIndex), e.container.Number, receiver, formatTime(event.time))
		}
	}
	return contract.Outcome{}
}

// recordLiveReports stores the reports of this entry's transfer from the holder to receiver: that of offer, which is
// zero unless the operation accepts one, and the operation's own.
func (e *execution) recordLiveReports(receiver string, offer publicEvent) {
	if !e.isVersion3 {
		return
	}
	event := e.operation.getPublicEvent()
	report := liveReport{transferIndex: e.Index, giver: e.container.Holder, receiver: receiver}
	if areSeparateEvents(offer.eventType, event.eventType) {
		report.separateType = offer.eventType
	}
	if offer.isComparable || hasMilliseconds(offer.time) {
		offered := report
		offered.isOfferOnly = report.separateType != "" || event.completeWith(offer).time != offer.time
		e.addLiveReport(offered, offer)
	}
	if e.hasComparableReport() {
		e.addLiveReport(report, event)
	}
}

// addLiveReport stores report with the time and the type of event, if that is recent.
func (e *execution) addLiveReport(report liveReport, event publicEvent) {
	if event.time < e.Time-MaxClockSkew.Milliseconds() {
		return
	}
	report.eventTime, report.eventType = event.time, event.eventType
	isOld := func(stored liveReport) bool { return stored.eventTime < e.Time-liveReportSpan.Milliseconds() }
	reports := append(slices.DeleteFunc(e.loadLiveReports(new(liveReportBuffer)), isOld), report)
	e.storeLiveReports(reports[max(0, len(reports)-maxLiveReportCount):])
}

// correctLiveReports applies a correction with the dated event to the liveReports of the transfer at index. Another
// transfer may have happened at a replaced time. A new time is compared only if it has milliseconds, because the
// corrected event may have details.
func (e *execution) correctLiveReports(index uint64, event publicEvent) {
	if !e.isVersion3 {
		return
	}
	isReplaced := func(report liveReport) bool {
		concernsOffer := report.separateType != "" && report.separateType == event.eventType
		return report.transferIndex == index && report.isOfferOnly == concernsOffer && report.eventTime != event.time
	}
	reports := e.loadLiveReports(new(liveReportBuffer))
	if !slices.ContainsFunc(reports, isReplaced) {
		return
	}
	for position := range reports {
		if hasMilliseconds(event.time) && isReplaced(reports[position]) {
			reports[position].eventTime = event.time
		}
	}
	e.storeLiveReports(slices.DeleteFunc(reports, isReplaced))
}

// appendLiveReport appends the fields in order.
func appendLiveReport(buffer []byte, report liveReport) []byte {
	buffer = codec.AppendString(codec.AppendUint(buffer, report.transferIndex), report.giver)
	buffer = codec.AppendInt(codec.AppendString(buffer, report.receiver), report.eventTime)
	buffer = codec.AppendString(codec.AppendString(buffer, report.eventType), report.separateType)
	return codec.AppendBool(buffer, report.isOfferOnly)
}
