package leadership

import "time"

// unlistedLeaderTimeout exceeds the time in which two leaders normally connect.
const unlistedLeaderTimeout = 5 * time.Second

// unlistedLeaderDetector finds a leader whose address the consortium's configuration lacks, and which has no link to a
// company that answers its probes. That company's leader is probably unlisted too, so neither can dial the other.
type unlistedLeaderDetector struct {
	epoch uint64
	// failureTime is when the missing link was first seen, or zero.
	failureTime time.Time
	// isDetected lasts for the epoch, so that the leadership reaches a listed node instead of returning to this one.
	isDetected bool
}

// checkUnlistedLeader reports whether this node should leave the leadership to a listed one. Each honest company dials
// every listed node while it has no link, so a dishonest one can take the leadership only from an unlisted node.
func (m *Monitor) checkUnlistedLeader(detector *unlistedLeaderDetector) bool {
	config := m.Service.GetConfig()
	if m.Link.WasDialed() || config.Epoch != detector.epoch {
		*detector = unlistedLeaderDetector{epoch: config.Epoch}
		return false
	}
	var unlinkedCompany string
	for _, company := range m.Link.ListReachableCompanies() {
		if m.GetAgent() != nil && config.GetMember(company) != nil && m.Link.GetStatus(company).ConnectionCount == 0 {
			unlinkedCompany = company
		}
	}
	switch {
	case unlinkedCompany == "":
		detector.failureTime = time.Time{}
	case detector.failureTime.IsZero():
		detector.failureTime = time.Now()
	case !detector.isDetected && time.Since(detector.failureTime) > unlistedLeaderTimeout:
		detector.isDetected = true
		m.Logger.Warn("no company dials this leader, and it finds no leader of another company; "+
			"publish this node's address with governance update-company", "peer_company", unlinkedCompany)
	}
	return detector.isDetected
}
