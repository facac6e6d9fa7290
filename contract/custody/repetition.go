package custody

import (
	"crypto/sha256"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

const (
	// maxLiveReportCount limits the liveReports of one container.
	maxLiveReportCount = 16
	// liveReportSpan is how far the event time of a report can lie before that of the next move, with both clocks wrong.
	liveReportSpan = 2 * MaxClockSkew
)

// liveReport is an entry that reported a transfer within MaxClockSkew of its event time. The sender's node does not
// search the history for the repetition of such a report, so from rule version 3 on the contract remembers it.
type liveReport struct {
	// index is the report's entry. transferIndex is the entry that moved custody, or 0 while the report is unanswered.
	index, transferIndex uint64
	giver, receiver      string
	event                publicEvent
	fingerprint          Nonce
}

// computeFingerprint returns a value that is equal for equal details of one sender's report; see DeriveNonce.
func (o *Operation) computeFingerprint() Nonce {
	if o.Envelope.IsPresent() {
		return Nonce(o.Envelope.sealed)
	}
	digest := sha256.Sum256(appendDetails(nil, &o.Event))
	return Nonce(digest[:])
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
		reports[index] = readLiveReport(reader)
	}
	contract.FailOnCorruptState(reader.Finish())
	return reports
}

func (e *execution) storeLiveReports(reports []liveReport) {
	storeList(e, appendKey(e.scratch, liveReportsPrefix, e.container.Number), reports, appendLiveReport)
}

// loadReportsNear returns the liveReports that can have eventTime. It reads no row for a move that is well after the
// previous one, as nearly every move is.
func (e *execution) loadReportsNear(buffer *liveReportBuffer, eventTime int64) []liveReport {
	minTime := getEffectiveTime(eventTime, e.Time) - liveReportSpan.Milliseconds()
	if latest := convertToMilli(e.container.latestSecond); latest != 0 && latest < minTime {
		return buffer[:0]
	}
	isOld := func(report liveReport) bool { return report.event.time < minTime }
	return slices.DeleteFunc(e.loadLiveReports(buffer), isOld)
}

// admitReport rejects the operation, which reports a transfer to receiver, if it repeats a liveReport whose transfer
// stands. Otherwise it adds the operation to those. isTransfer means that custody moves with this entry. The rule is
// that of Projection.hasTransfer.
func (e *execution) admitReport(receiver string, isTransfer bool) contract.Outcome {
	event := e.operation.getPublicEvent()
	if !e.isVersion3 || event.time == 0 {
		return contract.Outcome{}
	}
	added := liveReport{
		index: e.Index, giver: e.container.Holder, receiver: receiver, event: event,
		fingerprint: e.operation.computeFingerprint(),
	}
	reports := e.loadReportsNear(new(liveReportBuffer), event.time)
	isBeforeCustody := slices.ContainsFunc(reports, func(report liveReport) bool {
		return report.transferIndex == e.container.HolderIndex && event.time < report.event.time
	})
	for _, report := range reports {
		isSame := report.giver == added.giver && report.receiver == receiver && report.event.time == event.time &&
			(isBeforeCustody || (report.event.eventType == event.eventType && report.fingerprint == added.fingerprint))
		// A sender that states the version knows of the earlier transfer.
		if isSame && report.transferIndex != 0 && e.operation.ExpectedVersion == 0 &&
			e.checkNotWithdrawn(report.transferIndex).IsCommitted() {
			return contract.Reject(CodeStaleEvent, "%s has reported the transfer of %s to %s at %s already",
				e.getPosition(report.index), e.container.Number, receiver, formatTime(event.time))
		}
	}
	if isTransfer {
		added.transferIndex = e.Index
	}
	if event.time >= e.Time-MaxClockSkew.Milliseconds() {
		reports = append(reports, added)
		e.storeLiveReports(reports[max(0, len(reports)-maxLiveReportCount):])
	}
	return contract.Outcome{}
}

// admitAcceptance is admitReport for the acceptance of offer, whose own report then stands too.
func (e *execution) admitAcceptance(offer Offer) contract.Outcome {
	if e.isVersion3 && offer.event.time != 0 {
		reports := e.loadLiveReports(new(liveReportBuffer))
		if index := slices.IndexFunc(reports, func(r liveReport) bool { return r.index == offer.Index }); index >= 0 {
			reports[index].transferIndex = e.Index
			e.storeLiveReports(reports)
		}
	}
	// The offer has passed the check for its time, possibly by an ExpectedVersion.
	if offer.event.time == e.operation.getPublicEvent().time {
		return contract.Outcome{}
	}
	return e.admitReport(offer.Receiver, true)
}

// appendLiveReport appends the fields in order.
func appendLiveReport(buffer []byte, report liveReport) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, report.index), report.transferIndex)
	buffer = codec.AppendString(codec.AppendString(buffer, report.giver), report.receiver)
	return append(appendPublicEvent(buffer, report.event), report.fingerprint[:]...)
}

func readLiveReport(reader *codec.Reader) liveReport {
	report := liveReport{
		index: reader.ReadUint(), transferIndex: reader.ReadUint(), giver: readText(reader), receiver: readText(reader),
		event: readPublicEvent(reader),
	}
	reader.ReadInto(report.fingerprint[:])
	return report
}
