package custodymodel

import (
	"slices"
	"time"
)

// comparedReportCount is the number of a container's latest reports with which a new one is compared.
const comparedReportCount = 16

// LiveReport is a report of a transfer whose event time is within the clock tolerance of every commit time. Time is
// zero if it is undated.
type LiveReport struct {
	Giver, Receiver, Type string
	Time                  time.Time
}

func hasMilliseconds(eventTime time.Time) bool { return eventTime.Nanosecond() != 0 }

// LiveTransfer has the report that moved custody, and that of the offer or request which it accepted, if any.
type LiveTransfer struct {
	Position      string
	Offer, Report LiveReport

	hasTwoEvents bool
	// eventReports holds the reports that state the time of the transfer's own event.
	eventReports []*LiveReport
}

// LiveReports specifies one container whose moves are all live or undated.
type LiveReports struct {
	// Transfers holds those that stand, oldest first.
	Transfers []*LiveTransfer
	// compared points into Transfers. A reversed report is undated, and still counts toward comparedReportCount.
	compared []*LiveReport
}

// IsRepetition reports whether report, which answers offer unless that is zero, must be rejected as stale.
func (l *LiveReports) IsRepetition(offer, report LiveReport) bool {
	isSame := func(other *LiveReport) bool {
		return other.Giver == report.Giver && other.Receiver == report.Receiver && other.Time.Equal(report.Time) &&
			(hasMilliseconds(report.Time) || other.Type == report.Type)
	}
	return !report.Time.IsZero() && !report.Time.Equal(offer.Time) && slices.ContainsFunc(l.compared, isSame)
}

// AddTransfer applies a transfer.
func (l *LiveReports) AddTransfer(transfer *LiveTransfer) {
	l.Transfers = append(l.Transfers, transfer)
	for _, report := range []*LiveReport{&transfer.Offer, &transfer.Report} {
		if !report.Time.IsZero() {
			l.compared = append(l.compared, report)
		}
	}
	l.compared = l.compared[max(0, len(l.compared)-comparedReportCount):]
	transfer.findEventReports()
}

// ReverseTransfer undoes the latest transfer that stands.
func (l *LiveReports) ReverseTransfer() {
	last := len(l.Transfers) - 1
	l.Transfers[last].Offer, l.Transfers[last].Report = LiveReport{}, LiveReport{}
	l.Transfers = l.Transfers[:last]
}

// findEventReports sets the fields that the reports of t determine before any correction.
func (t *LiveTransfer) findEventReports() {
	t.hasTwoEvents = t.Offer.Type != "" && t.Report.Type != "" && t.Offer.Type != t.Report.Type
	t.eventReports = []*LiveReport{&t.Report}
	if !t.hasTwoEvents && (t.Report.Time.IsZero() || t.Report.Time.Equal(t.Offer.Time)) {
		t.eventReports = append(t.eventReports, &t.Offer)
	}
}

// CorrectTransfer applies a confirmed correction of transfer with eventType and eventTime, each of which may be zero.
func (l *LiveReports) CorrectTransfer(transfer *LiveTransfer, eventType string, eventTime time.Time) {
	corrected := transfer.eventReports
	if transfer.hasTwoEvents && eventType == transfer.Offer.Type {
		corrected = []*LiveReport{&transfer.Offer}
	}
	for _, report := range corrected {
		if eventTime.IsZero() || eventTime.Equal(report.Time) {
			continue
		}
		if report.Time = eventTime; !hasMilliseconds(eventTime) {
			l.compared = slices.DeleteFunc(l.compared, func(other *LiveReport) bool { return other == report })
		}
	}
}
