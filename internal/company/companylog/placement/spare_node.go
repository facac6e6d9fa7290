package placement

import (
	"slices"
	"time"
)

// maxSpareRoundTrip keeps clients from being sent to another region.
const maxSpareRoundTrip = 5 * time.Millisecond

// SpareNode describes the nearby follower whose own clients write least.
type SpareNode struct {
	WriteRate uint64
	// OtherNodes names all nodes but that one.
	OtherNodes []string
}

// FindSpareNode returns false unless this node is the busiest nearby follower, so that one node at a time passes a
// client on.
func (m *Monitor) FindSpareNode(now time.Time, leader string) (spare SpareNode, isFound bool) {
	var best *peer
	for _, p := range m.peers {
		if p.name == leader || !p.isCurrent(now) || slices.Min(p.roundTrips) > maxSpareRoundTrip {
			continue
		}
		if p.report.WriteRate > m.condition.WriteRate {
			return spare, false
		}
		isHealthy := p.report.Defect == DefectNone && m.slowNodes[p.name].score == 0
		if isHealthy && (best == nil || p.report.WriteRate < best.report.WriteRate) {
			best = p
		}
	}
	if best == nil {
		return spare, false
	}
	spare = SpareNode{WriteRate: best.report.WriteRate, OtherNodes: []string{m.name}}
	for _, p := range m.peers {
		if p != best {
			spare.OtherNodes = append(spare.OtherNodes, p.name)
		}
	}
	return spare, true
}
