package leadership

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

// leaderLinkTimeout exceeds the time in which another company elects a leader, and the two leaders connect.
const leaderLinkTimeout = 5 * time.Second

// linkDefectDuration is how long a follower with links to a quorum keeps the defect, which another leader may share.
// It doubles with each further detection until all links return, because a node that leads again may stall again.
const linkDefectDuration = 30 * time.Second

// leaderLinkDetector finds a leader that reaches nodes of a quorum of companies, but too few of their leaders.
type leaderLinkDetector struct {
	// failureTime is when that was first seen, or zero.
	failureTime time.Time
	// isDetected outlasts the leadership. If the other companies have no leaders, each node thus gives it up only once.
	isDetected bool
	// extraTimeout is the result of getExtraTimeout.
	extraTimeout time.Duration
	// ledLinks holds the companies to which the node had a link when it last led, at ledTime.
	ledLinks []string
	ledTime  time.Time
	// expiryCount is the number of times that linkDefectDuration has ended the defect.
	expiryCount int
}

// endOutdatedDefect takes the links of a follower that has enough for a quorum. The missing ones may be to companies
// that are down or have no leader, and then the defect would keep a preferred node from leading.
func (d *leaderLinkDetector) endOutdatedDefect(now time.Time, linked []string) {
	if slices.ContainsFunc(linked, func(name string) bool { return !slices.Contains(d.ledLinks, name) }) {
		d.isDetected = false
	} else if d.isDetected && now.Sub(d.ledTime)>>d.expiryCount > linkDefectDuration {
		d.isDetected, d.expiryCount = false, d.expiryCount+1
	}
}

// recordSample reports whether the node should leave the leadership to another one. shouldReachLeaders is set for a
// leader that reaches a quorum of companies.
func (d *leaderLinkDetector) recordSample(now time.Time, shouldReachLeaders, reachesLeaders bool) bool {
	switch {
	case reachesLeaders:
		d.failureTime, d.isDetected = time.Time{}, false
	case !shouldReachLeaders:
		d.failureTime = time.Time{}
	case d.failureTime.IsZero():
		d.failureTime = now
	case now.Sub(d.failureTime) > leaderLinkTimeout+d.extraTimeout:
		d.isDetected = true
	}
	return d.isDetected
}

// hasNeededLeaderLinks reports whether the node's links to the leaders of the companies in linked are enough. reachable
// has the companies of which any node answers. status is nil for a follower.
func hasNeededLeaderLinks(config *consortium.Config, linked, reachable []string, status *agent.Status) bool {
	isUnlinked := func(name string) bool { return config.GetMember(name) != nil && !slices.Contains(linked, name) }
	isSaturated := func(company agent.CompanyStatus) bool { return company.IsLinkSaturated }
	switch {
	case len(linked) < config.GetQuorum():
		return false
	case len(linked) == len(config.Members):
		return true
	case status == nil: // A follower cannot tell which companies vote, so its defect lasts until it is outdated.
		return false
	case status.IsMissingVoters &&
		(slices.ContainsFunc(reachable, isUnlinked) || !slices.ContainsFunc(status.Companies, isSaturated)):
		// A linked company may hide that it does not vote, and another node may reach one that this one does not. A
		// single dishonest company can refuse its link, but cannot also cause the stall. If the missing company seems to
		// be down, one saturated link explains the stall, and a handover would only restart its transfer.
		return false
	case !slices.ContainsFunc(reachable, isUnlinked):
		return true
	}
	// A linked company that does not vote cannot replace one without a link.
	nonVotingCount := 0
	for _, company := range status.Companies {
		if !company.IsReachable || company.LacksSigningKey {
			nonVotingCount++
		}
	}
	return nonVotingCount <= config.FaultCount
}

// getExtraTimeout lets the other end of a single broken link hand over first, if that company has the lower name. If
// both did so at once, their successors could again lack a link.
func getExtraTimeout(config *consortium.Config, company string, linked, reachable []string) time.Duration {
	unlinked := slices.DeleteFunc(slices.Clone(reachable),
		func(name string) bool { return config.GetMember(name) == nil || slices.Contains(linked, name) })
	if len(unlinked) == 1 && unlinked[0] < company {
		return leaderLinkTimeout
	}
	return 0
}

// updateCondition adds the detector's result to condition. With links to a quorum, the node can still replace a leader
// that is cut off.
func (d *leaderLinkDetector) updateCondition(condition *placement.Condition, hasQuorumOfLinks bool) {
	condition.HasMissingLink = d.isDetected
	if d.isDetected && !hasQuorumOfLinks {
		condition.Defect = max(condition.Defect, placement.DefectCutOff)
	}
}

// checkLeaderLinks gives detector the node's current connections, and updates condition. Only a voter needs the leaders
// of other companies.
func (m *Monitor) checkLeaderLinks(detector *leaderLinkDetector, condition *placement.Condition) {
	config, runner := m.Service.GetConfig(), m.GetAgent()
	isLeader := runner != nil
	var linked []string
	for _, member := range config.Members {
		if member.Name == m.Config.Company || m.Link.GetStatus(member.Name).ConnectionCount > 0 ||
			(!isLeader && m.Link.HasStandby(member.Name)) {
			linked = append(linked, member.Name)
		}
	}
	var status *agent.Status
	if isLeader && len(linked) < len(config.Members) {
		status = new(runner.GetStatus())
	}
	now, reachable := time.Now(), m.Link.ListReachableCompanies()
	detector.extraTimeout = getExtraTimeout(config, m.Config.Company, linked, reachable)
	if len(linked) == len(config.Members) {
		detector.expiryCount = 0
	}
	if !isLeader && len(linked) >= config.GetQuorum() {
		detector.endOutdatedDefect(now, linked)
	}
	detector.recordSample(now, isLeader && m.reachesQuorumOfCompanies(),
		!config.IsVoter(m.Config.Company) || hasNeededLeaderLinks(config, linked, reachable, status))
	if isLeader {
		detector.ledLinks, detector.ledTime = linked, now
	}
	detector.updateCondition(condition, len(linked) >= config.GetQuorum())
}
