package placement

import (
	"slices"
	"time"
)

// lateReportCount is the number of consecutive reports that show a lasting queue.
const lateReportCount = 3

// GetHighestAppliedIndex returns the highest index that another voter has applied in term. A faster read replica does
// not count, because it cannot replace a voter.
func (m *Monitor) GetHighestAppliedIndex(now time.Time, term uint64) (index uint64) {
	for _, p := range m.peers {
		if p.isCurrent(now) && p.report.Term == term && !m.isReadReplica(p.name) {
			index = max(index, p.report.AppliedIndex)
		}
	}
	return index
}

// GetReportAge returns how old the last reports of the named peer were at most when they arrived, or 0.
func (m *Monitor) GetReportAge(name string) time.Duration {
	if p := m.findPeer(name); p != nil && len(p.roundTrips) >= lateReportCount {
		return slices.Min(p.roundTrips[len(p.roundTrips)-lateReportCount:])
	}
	return 0
}
