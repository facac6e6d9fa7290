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
}

// hasMilliseconds reports whether eventTime identifies a transfer. Several true ones can share a whole second.
func hasMilliseconds(eventTime int64) bool { return eventTime%time.Second.Milliseconds() != 0 }

// hasComparableReport reports whether the public fields of o suffice to recognize its repetition. Plain details count
// like encrypted ones, because a Forecast runs before the encryption.
func (o *Operation) hasComparableReport() bool {
	eventTime := o.getPublicEvent().time
	return eventTime != 0 && (hasMilliseconds(eventTime) || !o.Envelope.IsPresent() && !o.Event.HasDetails())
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
		reports[index] = liveReport{reader.ReadUint(), readText(reader), readText(reader), reader.ReadInt(), readText(reader)}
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
	if !e.isVersion3 || !e.operation.hasComparableReport() || e.operation.ExpectedVersion != 0 {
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

// recordLiveReport stores event, if it is recent, for this entry's transfer from the holder to receiver.
func (e *execution) recordLiveReport(receiver string, event publicEvent) {
	if !e.isVersion3 || event.time < e.Time-MaxClockSkew.Milliseconds() {
		return
	}
	isOld := func(report liveReport) bool { return report.eventTime < e.Time-liveReportSpan.Milliseconds() }
	reports := slices.DeleteFunc(e.loadLiveReports(new(liveReportBuffer)), isOld)
	reports = append(reports, liveReport{e.Index, e.container.Holder, receiver, event.time, event.eventType})
	e.storeLiveReports(reports[max(0, len(reports)-maxLiveReportCount):])
}

// deleteCorrectedReports deletes the liveReports of the transfer at index whose time a correction has replaced with
// eventTime. Another transfer may have happened at such a time.
func (e *execution) deleteCorrectedReports(index uint64, eventTime int64) {
	if !e.isVersion3 {
		return
	}
	reports := e.loadLiveReports(new(liveReportBuffer))
	isCorrected := func(report liveReport) bool { return report.transferIndex == index && report.eventTime != eventTime }
	if slices.ContainsFunc(reports, isCorrected) {
		e.storeLiveReports(slices.DeleteFunc(reports, isCorrected))
	}
}

// appendLiveReport appends the fields in order.
func appendLiveReport(buffer []byte, report liveReport) []byte {
	buffer = codec.AppendString(codec.AppendUint(buffer, report.transferIndex), report.giver)
	buffer = codec.AppendInt(codec.AppendString(buffer, report.receiver), report.eventTime)
	return codec.AppendString(buffer, report.eventType)
}
