package placement

import (
	"slices"
	"time"
)

// routeTolerance exceeds the queueing delay that a busy link between companies aims at.
const routeTolerance = 50 * time.Millisecond

// Route describes a node's probes of another company.
type Route struct {
	// RoundTrip is that of the last probe, or the age of an unanswered one.
	RoundTrip time.Duration
	// Limit is the highest round trip that the recent probes predict for this node as the leader.
	Limit time.Duration
}

// computeRouteDelay returns how much later the votes of a quorum reach the node of report than they would reach the
// other nodes. A delay counts only as far as more than faultCount companies show it, so dishonest ones cannot cause it.
func computeRouteDelay(report *Report, others []*Report) time.Duration {
	faultCount := int(report.FaultCount)
	if len(report.Routes) <= faultCount {
		return 0
	}
	var roundTrips, limits, excesses []time.Duration
	for index, route := range report.Routes {
		limit := route.Limit
		for _, other := range others {
			if len(other.Routes) == len(report.Routes) {
				limit = min(limit, other.Routes[index].Limit)
			}
		}
		excess := route.RoundTrip - limit
		if route.RoundTrip >= unreachableRoundTrip {
			excess = unreachableRoundTrip // A company that is down uses up one of the tolerated faults.
		}
		roundTrips, limits, excesses = append(roundTrips, route.RoundTrip), append(limits, limit), append(excesses, excess)
	}
	omitHighest := func(values []time.Duration) time.Duration {
		slices.Sort(values)
		return values[len(values)-1-faultCount]
	}
	return max(0, min(omitHighest(roundTrips)-omitHighest(limits), omitHighest(excesses))-routeTolerance)
}

// AreLargeProbesRequested reports whether this node or another has set Condition.RequestsLargeProbes.
func (m *Monitor) AreLargeProbesRequested(now time.Time) bool {
	return m.condition.RequestsLargeProbes ||
		slices.ContainsFunc(m.peers, func(p *peer) bool { return p.isCurrent(now) && p.report.RequestsLargeProbes })
}
