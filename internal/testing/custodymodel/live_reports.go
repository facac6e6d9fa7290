package custodymodel

import "time"

// LiveReport is a report of a transfer whose event time is within the clock tolerance of every commit time. Time is
// zero if it is undated, and otherwise has milliseconds.
type LiveReport struct {
	Giver, Receiver string
	Time            time.Time
}

// LiveReports specifies, for rule version 3, one container whose moves are all live or undated. It holds the reports of
// the transfers that stand, and applies while the container has had at most 16 dated ones.
type LiveReports map[LiveReport]bool

// IsRepetition reports whether report must be rejected as stale, whatever its type, its details and its sender.
func (l LiveReports) IsRepetition(report LiveReport) bool { return l[report] }

// AddTransfer applies a transfer, which one or both parties have reported.
func (l LiveReports) AddTransfer(reports ...LiveReport) {
	for _, report := range reports {
		if !report.Time.IsZero() {
			l[report] = true
		}
	}
}
