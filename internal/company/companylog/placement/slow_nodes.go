package placement

import (
	"slices"
	"time"
)

// slowIntervalCount is the number of report intervals after which a node enters or leaves the list of slow nodes.
const slowIntervalCount = 8

// slowNodeList holds the nodes that were recently slow.
type slowNodeList map[string]slowNode

type slowNode struct {
	// score rises in each interval in which the node is slow, up to slowIntervalCount, and falls in the others.
	score    int
	isListed bool
}

// UpdateSlowNodes is called at each report interval. It returns the nodes that clients should avoid: the read
// replicas, those whose delay is clearly above that of the median node, and those that refuse writes which another node
// takes.
func (m *Monitor) UpdateSlowNodes(now time.Time) (names []string) {
	voters, reports := []string{m.name}, []*Report{&m.own}
	for _, p := range m.peers {
		if p.isCurrent(now) && !m.isReadReplica(p.name) {
			voters, reports = append(voters, p.name), append(reports, &p.report)
		}
	}
	nodes := make([]Assessment, len(reports))
	for i, report := range reports {
		nodes[i] = report.assessCommits(voters[i], slices.Concat(reports[:i], reports[i+1:]))
	}
	medianDelay := getMedianDelay(nodes)
	lowestDefect := slices.MinFunc(nodes, CompareCandidates).Defect
	updated := slowNodeList{}
	for _, node := range nodes {
		state := m.slowNodes[node.Node]
		refusesWrites := node.Defect == DefectSharedPause || node.Defect == DefectDiskFull
		if computeDelayGain(node.CommitDelay, medianDelay) > 0 || refusesWrites && node.Defect > lowestDefect {
			state.score = min(state.score+1, slowIntervalCount)
		} else {
			state.score--
		}
		state.isListed = state.score == slowIntervalCount || state.isListed && state.score > 0
		if state.score > 0 {
			updated[node.Node] = state
		}
		if state.isListed && !m.isReadReplica(node.Node) {
			names = append(names, node.Node)
		}
	}
	m.slowNodes = updated
	return append(names, m.readReplicas...)
}

// A leader attracts clients below attractingLoadPercent, and keeps them below retainingLoadPercent.
const attractingLoadPercent, retainingLoadPercent = 30, 60

// HasSpareCapacity reports whether this node's clients should write to the named leader, which may be this node.
func (m *Monitor) HasSpareCapacity(now time.Time, leader string) bool {
	report, limit := m.findReport(now, leader), uint64(attractingLoadPercent)
	if leader == m.name {
		limit = retainingLoadPercent
	}
	return report != nil && report.LoadPercent < limit
}
