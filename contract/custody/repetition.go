package custody

import (
	"math"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

const (
	// maxLiveReportCount limits the liveReports of one container.
	maxLiveReportCount = 16
	// liveReportSpan is the age at which the next liveReport deletes one, whose repetition checkNotStale then rejects.
	liveReportSpan = 2 * MaxClockSkew
	// minReportLogAge is less than the time in which any consortium commits as many entries as the report log covers.
	minReportLogAge = 10 * time.Second
	// minEventTime selects all liveReports.
	minEventTime = math.MinInt64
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

// isLost reports whether r stands for the records that the report log has replaced: those up to transferIndex, whose
// event times are in the second of eventTime or before. Such a report exists from rule version 5 on.
func (r *liveReport) isLost() bool { return r.giver == "" }

// hasMilliseconds reports whether eventTime identifies a transfer. Several true ones can share a whole second.
func hasMilliseconds(eventTime int64) bool { return eventTime%time.Second.Milliseconds() != 0 }

// identifiesOneTransfer reports whether two reports with equal parties, eventTime and these types are of one transfer.
func identifiesOneTransfer(eventTime int64, eventType, otherType string) bool {
	return hasMilliseconds(eventTime) || eventType == otherType
}

// hasComparableReport reports whether the public fields of the operation suffice to recognize its repetition.
func (o *Operation) hasComparableReport(isVersion4 bool) bool {
	return !o.Event.Time.IsZero() && (isVersion4 || !o.HasDetailsInWholeSecond())
}

func (e *execution) hasComparableReport() bool { return e.operation.hasComparableReport(e.isVersion4) }

// HasDetailsInWholeSecond reports whether o has details and an event time without milliseconds. Rule version 3 does not
// compare such a report. Plain details count like encrypted ones, because a Forecast runs before the encryption.
func (o *Operation) HasDetailsInWholeSecond() bool {
	eventTime := o.getPublicEvent().time
	return eventTime != 0 && !hasMilliseconds(eventTime) && (o.Envelope.IsPresent() || o.Event.HasDetails())
}

// liveReportCursor decodes the stored liveReports of a container, oldest first.
type liveReportCursor struct {
	liveReport
	// encoded is the encoding of the current report.
	encoded        []byte
	reader         codec.Reader
	remainingCount int
}

// openLiveReports sets cursor before the container's first liveReport. It may leave out those before minTime.
func (e *execution) openLiveReports(cursor *liveReportCursor, minTime int64) {
	if e.logHead.index == 0 {
		cursor.openRow(e.loadLiveReportsRow())
	} else if reports := e.listLoggedReports(minTime); len(reports) > 0 {
		cursor.openRow(e.reserve(codec.AppendList(append(e.scratch, rowFormat2), reports, appendEncodedReport)))
	}
}

// loadLiveReportsRow returns the container's row under liveReportsPrefix, or nil.
func (e *execution) loadLiveReportsRow() []byte {
	if !e.hasLiveReportsRow && e.mayHaveLiveReportsRow {
		e.liveReportsRow = e.copyValue(appendKey(e.scratch, liveReportsPrefix, e.container.Number))
		e.hasLiveReportsRow = true
	}
	return e.liveReportsRow
}

func (c *liveReportCursor) openRow(row []byte) {
	if row != nil {
		c.reader = *codec.NewReader(row)
		c.reader.ReadVersion("live reports row", rowFormat2)
		c.remainingCount = c.reader.ReadCount(maxLiveReportCount)
	}
}

// readNext decodes the next report, and reports whether there was one.
func (c *liveReportCursor) readNext() bool {
	reader := &c.reader
	if c.remainingCount == 0 {
		contract.FailOnCorruptState(reader.Finish())
		return false
	}
	unread := reader.GetUnread()
	c.transferIndex, c.giver, c.receiver = reader.ReadUint(), readText(reader), readText(reader)
	c.eventTime, c.eventType, c.separateType = reader.ReadInt(), readText(reader), readText(reader)
	c.isOfferOnly = reader.ReadBool()
	c.encoded = unread[:len(unread)-reader.Len()]
	c.remainingCount--
	contract.FailOnCorruptState(reader.Err())
	return true
}

// storeLiveReports replaces the container's liveReports with the encoded reports.
func (e *execution) storeLiveReports(reports [][]byte) {
	storeList(e, appendKey(e.scratch, liveReportsPrefix, e.container.Number), reports, appendEncodedReport)
	e.hasLiveReportsRow, e.mayHaveLiveReportsRow = false, true
	e.logHead = reportLogHead{}
	e.container.flags &^= flagLoggedReport
}

func appendEncodedReport(buffer, report []byte) []byte { return append(buffer, report...) }

func keepLatestReports(reports [][]byte) [][]byte {
	return reports[max(0, len(reports)-maxLiveReportCount):]
}

func (e *execution) isRecent(eventTime int64) bool {
	return eventTime >= e.Time-MaxClockSkew.Milliseconds()
}

// checkNotRepeated rejects the operation, which reports a transfer to receiver, if a transfer that stands has a
// liveReport with the same parties and event time, and for a whole second the same type. A sender that states the
// version knows of that transfer.
func (e *execution) checkNotRepeated(receiver string) contract.Outcome {
	event := e.operation.getPublicEvent()
	if !e.isVersion3 || !e.hasComparableReport() || e.operation.ExpectedVersion != 0 {
		return contract.Outcome{}
	}
	checksLostReports := e.mayRepeatLostReport(event.time)
	if !checksLostReports && !e.mayHaveReport(receiver, event.time) {
		return contract.Outcome{}
	}
	var report liveReportCursor
	for e.openLiveReports(&report, event.time); report.readNext(); {
		if checksLostReports && report.isLost() && report.transferIndex > e.operation.HolderIndex &&
			convertToSecond(event.time) <= convertToSecond(report.eventTime) {
			return contract.Reject(CodeStaleEvent,
				"the report was pending for too long to be compared with the transfer of %s in %s; send a new request",
				e.container.Number, e.getPosition(report.transferIndex))
		}
		if report.giver == e.container.Holder && report.receiver == receiver && report.eventTime == event.time &&
			identifiesOneTransfer(event.time, event.eventType, report.eventType) &&
			e.checkNotWithdrawn(report.transferIndex).IsCommitted() {
			return contract.Reject(CodeStaleEvent,
				"%s has recorded the transfer of %s to %s at %s already; a new transfer needs another event time or "+
					"an expected version",
				e.getPosition(report.transferIndex), e.container.Number, receiver, formatTime(event.time))
		}
	}
	return contract.Outcome{}
}

// mayRepeatLostReport reports whether the report log can have replaced the record of a transfer at eventTime that the
// sender's node has not read. A prediction is followed by that read.
func (e *execution) mayRepeatLostReport(eventTime int64) bool {
	if e.isPrediction() || !e.isVersion5 || e.isCustodyChecked() {
		return false
	}
	return eventTime < e.Time-minReportLogAge.Milliseconds() ||
		(e.logHead.index != 0 && e.Index/reportPageLength >= e.logHead.index/reportPageLength+reportPageCount)
}

// recordLiveReports stores the reports of this entry's transfer from the holder to receiver: that of offer, which is
// zero unless the operation accepts one, and the operation's own.
func (e *execution) recordLiveReports(receiver string, offer publicEvent) {
	if !e.isVersion3 {
		return
	}
	event := e.operation.getPublicEvent()
	if e.logsReport = offer == (publicEvent{}) && e.hasComparableReport() && e.canLogReport(event.time); e.logsReport {
		return
	}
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
	if !e.isRecent(event.time) {
		return
	}
	report.eventTime, report.eventType = event.time, event.eventType
	reports := make([][]byte, 0, maxLiveReportCount+1)
	var stored liveReportCursor
	for e.openLiveReports(&stored, minEventTime); stored.readNext(); {
		if stored.eventTime >= e.Time-liveReportSpan.Milliseconds() {
			reports = append(reports, stored.encoded)
		}
	}
	reports = append(reports, e.reserve(appendLiveReport(e.scratch, &report)))
	e.storeLiveReports(keepLatestReports(reports))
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
		return report.transferIndex == index && report.isOfferOnly == concernsOffer && report.eventTime != event.time &&
			!report.isLost()
	}
	var reports [][]byte
	var stored liveReportCursor
	isChanged := false
	for e.openLiveReports(&stored, minEventTime); stored.readNext(); {
		if !isReplaced(stored.liveReport) {
			reports = append(reports, stored.encoded)
			continue
		}
		if isChanged = true; hasMilliseconds(event.time) {
			stored.eventTime = event.time
			reports = append(reports, appendLiveReport(nil, &stored.liveReport))
		}
	}
	if isChanged {
		e.storeLiveReports(reports)
	}
}

// appendLiveReport appends the fields in order.
func appendLiveReport(buffer []byte, report *liveReport) []byte {
	buffer = codec.AppendString(codec.AppendUint(buffer, report.transferIndex), report.giver)
	buffer = codec.AppendInt(codec.AppendString(buffer, report.receiver), report.eventTime)
	buffer = codec.AppendString(codec.AppendString(buffer, report.eventType), report.separateType)
	return codec.AppendBool(buffer, report.isOfferOnly)
}
