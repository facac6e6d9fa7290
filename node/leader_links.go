package node

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
)

// leaderLinkTimeout exceeds the time in which another company elects a leader, and the two leaders connect.
const leaderLinkTimeout = 5 * time.Second

// leaderLinkDetector finds a leader that reaches nodes of a quorum of companies, but too few of their leaders.
type leaderLinkDetector struct {
	// failureTime is when that was first seen, or zero.
	failureTime time.Time
	// isDetected outlasts the leadership. If the other companies have no leaders, each node thus gives it up only once.
	isDetected bool
}

// recordSample reports whether the node should leave the leadership to another one. shouldReachLeaders is set for a
// leader that reaches a quorum of companies.
func (d *leaderLinkDetector) recordSample(now time.Time, shouldReachLeaders, reachesLeaders bool) bool {
	switch {
	case reachesLeaders:
		*d = leaderLinkDetector{}
	case !shouldReachLeaders:
		d.failureTime = time.Time{}
	case d.failureTime.IsZero():
		d.failureTime = now
	case now.Sub(d.failureTime) > leaderLinkTimeout:
		d.isDetected = true
	}
	return d.isDetected
}

// checkLeaderLinks gives detector the node's current connections. Only a voter needs the leaders of other companies.
func (n *node) checkLeaderLinks(detector *leaderLinkDetector) bool {
	config, runner := n.getConsortiumConfig(), n.agent.Load()
	isLeader := runner != nil
	reached := slices.DeleteFunc(slices.Clone(config.Members), func(member consortium.Member) bool {
		return member.Name != n.Config.Company && n.link.GetStatus(member.Name).ConnectionCount == 0 &&
			(isLeader || !n.link.HasStandby(member.Name))
	})
	reachesLeaders := len(reached) >= config.GetQuorum()
	if isLeader && reachesLeaders && len(reached) < len(config.Members) {
		// A connected company that is silent cannot replace one without a link.
		reachesLeaders = countUnreachableCompanies(runner.GetStatus()) <= config.FaultCount
	}
	return detector.recordSample(time.Now(), isLeader && n.reachesQuorumOfCompanies(),
		reachesLeaders || !config.IsVoter(n.Config.Company))
}
