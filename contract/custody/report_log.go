package custody

import (
	"encoding/binary"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
)

// From rule version 4 on, a transfer whose liveReport is in no earlier second than the container's other ones appends
// it to the report log, and does not access the container's row under liveReportsPrefix. Each record links to the
// container's previous one. Any other change of the holder or of that order first merges the records into that row.
// See journal/report-log.md.
const (
	// reportLogPrefix + a page's number modulo reportPageCount, in 3 big-endian bytes: that page. With no number, the
	// newest page. A page is rowFormat2, its number and a record for each of its indexes, which is zero if unused.
	reportLogPrefix = "P"
	// reportPageLength is the number of consecutive entries that a page covers.
	reportPageLength = 16
	// reportPageCount bounds the log to 293 MB. It holds the reports of at least the last 16.7 million entries.
	reportPageCount = 1 << 20

	// The layout of a record, whose numbers are big-endian. It starts with the index of the previous record, or 0.
	// The type is 1 plus its index in eventTypes, or 0.
	recordTimeOffset     = indexBytes
	recordGiverOffset    = recordTimeOffset + indexBytes
	recordReceiverOffset = recordGiverOffset + 2
	recordTypeOffset     = recordReceiverOffset + 2
	reportRecordBytes    = recordTypeOffset + 1

	reportPageHeaderBytes = 1 + indexBytes
	reportPageBytes       = reportPageHeaderBytes + reportPageLength*reportRecordBytes
)

// reportLogHead is the newest record of a container, as of the start of an operation.
type reportLogHead struct {
	// index is 0 if the container's row under liveReportsPrefix has all its liveReports.
	index uint64
	// maxSecond bounds the event times of all the container's liveReports, if index is set.
	maxSecond uint32
}

func appendReportPageKey(buffer []byte, pageNumber uint64) []byte {
	return appendBigEndian(append(buffer, reportLogPrefix...), pageNumber%reportPageCount, 3)
}

func hasPageNumber(page []byte, pageNumber uint64) bool {
	return len(page) == reportPageBytes && decodeIndex(page[1:]) == pageNumber
}

func getReportRecord(page []byte, index uint64) []byte {
	return page[reportPageHeaderBytes+index%reportPageLength*reportRecordBytes:][:reportRecordBytes]
}

// canLogReport reports whether the log can take the report of a transfer at eventTime. A prediction writes no page,
// because it has no real index.
func (e *execution) canLogReport(eventTime int64) bool {
	second := convertToSecond(eventTime)
	if e.isPrediction() || !e.isVersion4 || !e.container.isInTable ||
		!e.isRecent(eventTime) || eventTime < 0 || second > convertToSecond(e.Time) {
		return false
	}
	if e.logHead.index != 0 {
		return second >= e.logHead.maxSecond
	}
	var stored liveReportCursor
	for e.openLiveReports(&stored, minEventTime); stored.readNext(); {
		if convertToSecond(stored.eventTime) > second {
			return false
		}
	}
	return true
}

// updateReportLog logs the report of the committed operation, or merges the container's records if its row no longer
// leads to them or bounds their times.
func (e *execution) updateReportLog() {
	container := &e.container
	switch {
	case e.logsReport:
		e.appendReportRecord()
		container.flags |= flagLoggedReport
	case e.logHead.index != 0 &&
		(container.HolderIndex != e.logHead.index || container.latestSecond < e.logHead.maxSecond):
		e.storeLiveReports(e.listLoggedReports(minEventTime))
	}
}

func (e *execution) appendReportRecord() {
	newestKey, pageNumber := e.reserve(append(e.scratch, reportLogPrefix...)), e.Index/reportPageLength
	page := e.copyValue(newestKey)
	if !hasPageNumber(page, pageNumber) {
		if page == nil {
			page = make([]byte, reportPageBytes)
		} else {
			e.State.Put(appendReportPageKey(e.scratch, decodeIndex(page[1:])), page)
			clear(page)
		}
		copy(page, appendBigEndian(append(e.scratch, rowFormat2), pageNumber, indexBytes))
	}
	previousIndex := e.logHead.index
	if minTime := e.operation.Event.Time.UnixMilli - liveReportSpan.Milliseconds(); e.isVersion5 &&
		e.logHead.maxSecond < convertToSecond(minTime) {
		previousIndex = 0 // No search needs that record, so its replacement must not count as a lost report.
	}
	record := appendBigEndian(e.scratch, previousIndex, indexBytes)
	record = appendBigEndian(record, uint64(e.operation.Event.Time.UnixMilli), indexBytes)
	record = binary.BigEndian.AppendUint16(record, uint16(e.ids.previous))
	record = binary.BigEndian.AppendUint16(record, uint16(e.ids.holder))
	copy(getReportRecord(page, e.Index), append(record, byte(1+slices.Index(eventTypes, e.operation.Event.Type))))
	e.State.Put(newestKey, page)
	if e.batch != nil {
		e.batch.reportFilters.addRecord(e.Index, e.logHead, e.Config.GetMemberName(e.ids.previous),
			e.Config.GetMemberName(e.ids.holder), e.operation.Event.Time.UnixMilli)
	}
}

// readReportRecord returns the report of the transfer at index. It is not found if a later page has replaced its own.
func (e *execution) readReportRecord(index uint64) (report liveReport, previousIndex uint64, found bool) {
	pageNumber := index / reportPageLength
	page, _ := e.State.Get(appendReportPageKey(e.scratch, pageNumber))
	if !hasPageNumber(page, pageNumber) {
		if page, _ = e.State.Get(append(e.scratch, reportLogPrefix...)); !hasPageNumber(page, pageNumber) {
			return report, 0, false
		}
	}
	record := getReportRecord(page, index)
	getName := func(offset int) string {
		return e.Config.GetMemberName(consortium.MemberID(binary.BigEndian.Uint16(record[offset:])))
	}
	report = liveReport{
		transferIndex: index, giver: getName(recordGiverOffset), receiver: getName(recordReceiverOffset),
		eventTime: int64(decodeIndex(record[recordTimeOffset:])),
	}
	if typeNumber := record[recordTypeOffset]; typeNumber != 0 {
		report.eventType = eventTypes[typeNumber-1]
	}
	return report, decodeIndex(record), true
}

// listLoggedReports returns the encoded liveReports of a container that has a logHead, oldest first. It may leave out
// those in an earlier second than minTime, and leaves out those that precede the newest one by liveReportSpan.
func (e *execution) listLoggedReports(minTime int64) (reports [][]byte) {
	if convertToSecond(minTime) > e.logHead.maxSecond {
		return nil
	}
	index, maxTime := e.logHead.index, convertToMilli(e.logHead.maxSecond)
	for index != 0 && len(reports) < maxLiveReportCount {
		report, previousIndex, found := e.readReportRecord(index)
		if !found && e.isVersion5 {
			lost := liveReport{transferIndex: index, eventTime: maxTime}
			reports = append(reports, e.reserve(appendLiveReport(e.scratch, &lost)))
		}
		if !found || convertToSecond(report.eventTime) < convertToSecond(minTime) {
			break
		}
		reports = append(reports, e.reserve(appendLiveReport(e.scratch, &report)))
		index, minTime = previousIndex, max(minTime, report.eventTime-liveReportSpan.Milliseconds())
		maxTime = report.eventTime
	}
	slices.Reverse(reports)
	if index != 0 {
		return reports
	}
	var older [][]byte
	var stored liveReportCursor
	for stored.openRow(e.loadLiveReportsRow()); stored.readNext(); {
		older = append(older, stored.encoded)
	}
	return keepLatestReports(append(older, reports...))
}
