package leadership

import (
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

const (
	// lateLinkDelay is the wait of a message from which a link counts as late.
	lateLinkDelay = 100 * time.Millisecond
	// Large probes add to the load of a route. They last for largeProbeDuration, which covers one judgement of the
	// leader, and the pause between two series doubles within its bounds while the links stay late.
	largeProbeDuration                     = 2 * time.Second
	minLargeProbePause, maxLargeProbePause = 4 * time.Second, time.Minute
)

// largeProbeSchedule decides when a leader asks all nodes for large probes.
type largeProbeSchedule struct {
	// endTime is that of the last series, and lateTime when the links were last late.
	endTime, lateTime time.Time
	pause             time.Duration
}

// recordSample reports whether the probes are to be large.
func (s *largeProbeSchedule) recordSample(now time.Time, areLinksLate bool) bool {
	if areLinksLate {
		if now.Sub(s.lateTime) > minLargeProbePause {
			s.pause = 0
		}
		if s.lateTime = now; now.Sub(s.endTime) >= s.pause {
			s.endTime, s.pause = now.Add(largeProbeDuration), min(max(2*s.pause, minLargeProbePause), maxLargeProbePause)
		}
	}
	return now.Before(s.endTime)
}

// measureRoutes adds a voter's routes to the other voters to condition.
func (m *Monitor) measureRoutes(probes *largeProbeSchedule, condition *placement.Condition) {
	config := m.Service.GetConfig()
	condition.Routes, condition.FaultCount = nil, uint64(config.FaultCount)
	lateCount, missingCount := 0, 0
	for _, member := range config.Members {
		if member.Name == m.Config.Company || !config.IsVoter(m.Config.Company) {
			continue
		}
		var route placement.Route
		route.RoundTrip, route.Limit = m.Link.MeasureRoute(member.Name)
		condition.Routes = append(condition.Routes, route)
		if status := m.Link.GetStatus(member.Name); status.ConnectionCount == 0 {
			missingCount++
		} else if status.QueueDelay > lateLinkDelay {
			lateCount++
		}
	}
	areLinksLate := lateCount > 0 && lateCount+missingCount > config.FaultCount
	condition.RequestsLargeProbes = probes.recordSample(time.Now(), areLinksLate)
}
