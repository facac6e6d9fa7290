package node

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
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

// hasNeededLeaderLinks reports whether the node's links to the leaders of the companies in linked are enough. reachable
// has the companies of which any node answers. status is nil for a follower.
func hasNeededLeaderLinks(config *consortium.Config, linked, reachable []string, status *agent.Status) bool {
	isUnlinked := func(name string) bool { return config.GetMember(name) != nil && !slices.Contains(linked, name) }
	switch {
	case len(linked) < config.GetQuorum():
		return false
	case !slices.ContainsFunc(reachable, isUnlinked): // No other leader could have more links.
		return true
	case status == nil: // A follower cannot tell which companies vote, so it keeps a defect until the link returns.
		return false
	}
	// A linked company that does not vote cannot replace one without a link. If it hides that, only the stall
	// shows it, which takes a second faulty company unless the link is broken.
	nonVotingCount := 0
	for _, company := range status.Companies {
		if !company.IsReachable || company.LacksSigningKey {
			nonVotingCount++
		}
	}
	return nonVotingCount <= config.FaultCount && !status.IsMissingVoters
}

// checkLeaderLinks gives detector the node's current connections. Only a voter needs the leaders of other companies.
func (n *node) checkLeaderLinks(detector *leaderLinkDetector) bool {
	config, runner := n.getConsortiumConfig(), n.agent.Load()
	isLeader := runner != nil
	var linked []string
	for _, member := range config.Members {
		if member.Name == n.Config.Company || n.link.GetStatus(member.Name).ConnectionCount > 0 ||
			(!isLeader && n.link.HasStandby(member.Name)) {
			linked = append(linked, member.Name)
		}
	}
	var status *agent.Status
	if isLeader && len(linked) < len(config.Members) {
		status = new(runner.GetStatus())
	}
	return detector.recordSample(time.Now(), isLeader && n.reachesQuorumOfCompanies(),
		!config.IsVoter(n.Config.Company) || hasNeededLeaderLinks(config, linked, n.link.ListReachableCompanies(), status))
}
