package custody

import (
	"slices"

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
		reports[index] = liveReport{reader.ReadUint(), readText(reader), readText(reader), reader.ReadInt()}
	}
	contract.FailOnCorruptState(reader.Finish())
	return reports
}

func (e *execution) storeLiveReports(reports []liveReport) {
	storeList(e, appendKey(e.scratch, liveReportsPrefix, e.container.Number), reports, appendLiveReport)
}

// checkNotRepeated rejects the operation, which reports a transfer to receiver, if a transfer that stands has a
// liveReport with the same parties and event time. A sender that states the version knows of that transfer.
func (e *execution) checkNotRepeated(receiver string) contract.Outcome {
	eventTime := e.operation.getPublicEvent().time
	if !e.isVersion3 || eventTime == 0 || e.operation.ExpectedVersion != 0 {
		return contract.Outcome{}
	}
	for _, report := range e.loadLiveReports(new(liveReportBuffer)) {
		if report.giver == e.container.Holder && report.receiver == receiver && report.eventTime == eventTime &&
			e.checkNotWithdrawn(report.transferIndex).IsCommitted() {
			return contract.Reject(CodeStaleEvent,
				"%s has recorded the transfer of %s to %s at %s already; a new transfer needs another event time or "+
					"an expected version",
				e.getPosition(report.transferIndex), e.container.Number, receiver, formatTime(eventTime))
		}
	}
	return contract.Outcome{}
}

// recordLiveReport stores eventTime, if it is recent, for this entry's transfer from the holder to receiver.
func (e *execution) recordLiveReport(receiver string, eventTime int64) {
	if !e.isVersion3 || eventTime == 0 || eventTime < e.Time-MaxClockSkew.Milliseconds() {
		return
	}
	isOld := func(report liveReport) bool { return report.eventTime < e.Time-liveReportSpan.Milliseconds() }
	reports := slices.DeleteFunc(e.loadLiveReports(new(liveReportBuffer)), isOld)
	reports = append(reports, liveReport{e.Index, e.container.Holder, receiver, eventTime})
	e.storeLiveReports(reports[max(0, len(reports)-maxLiveReportCount):])
}

// appendLiveReport appends the fields in order.
func appendLiveReport(buffer []byte, report liveReport) []byte {
	buffer = codec.AppendString(codec.AppendUint(buffer, report.transferIndex), report.giver)
	return codec.AppendInt(codec.AppendString(buffer, report.receiver), report.eventTime)
}
