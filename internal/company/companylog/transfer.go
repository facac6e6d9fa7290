package companylog

import (
	"cmp"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

// namedLeaderDuration is how long a node that an operator made the leader counts as the only preferred one.
const namedLeaderDuration = 10 * time.Minute

// transfer is a leadership transfer in progress.
type transfer struct {
	handover
	deadline time.Time
	// heldRecords are the proposals since the transfer began.
	heldRecords [][]byte
}

// SetCondition reports what the node knows about its own fitness to lead.
func (c *Core) SetCondition(condition placement.Condition) { c.monitor.SetCondition(condition) }

// sendReports runs once per heartbeat interval on every node.
func (c *Core) sendReports() {
	defect := placement.DefectNone
	if c.applies.hasOutdatedState() {
		defect = placement.DefectOutdatedState
	}
	for _, report := range c.monitor.BuildReports(c.now, c.options.GetWallTime(), defect) {
		c.sendMessage(report.Node, &placementReport{report.Report})
	}
}

// assessNodes returns the assessments of the leader and of the followers that can lead.
func (l *leadership) assessNodes() (own placement.Assessment, candidates []placement.Assessment) {
	var voters []string
	for _, id := range l.membership.Voters {
		voters = append(voters, l.stored.saved.configuration.findNode(id))
	}
	isNamed := l.wasNamed && l.now.Sub(l.startTime) < namedLeaderDuration
	own, _ = l.monitor.AssessNode(l.now, l.options.NodeName, voters)
	own.IsPreferred = own.IsPreferred || isNamed
	for _, follower := range l.peers {
		if candidate, isKnown := l.monitor.AssessNode(l.now, follower.name, voters); isKnown && l.canLead(follower) {
			candidate.IsPreferred = candidate.IsPreferred && !isNamed
			candidates = append(candidates, candidate)
		}
	}
	return own, candidates
}

// transferToBetterNode runs at each heartbeat of a leader.
func (l *leadership) transferToBetterNode() {
	if l.applies.isRestoring() {
		l.selector.IneffectiveTransferCount = 0 // Load cannot be the cause.
	}
	own, candidates := l.assessNodes()
	decision := l.selector.SelectLeader(l.now, own, candidates)
	l.problem = decision.Reason
	if decision.Successor != "" {
		l.logger.Warn("transferring leadership: this node "+decision.Reason, "successor", decision.Successor)
		l.monitor.RecordResignation(l.now)
		l.beginTransfer(
			handover{successor: decision.Successor, ineffectiveTransferCount: l.selector.IneffectiveTransferCount + 1},
		)
	}
}

// chooseSuccessor returns the best of the followers that can lead, or nil. Without reports that is the one with the
// longest log.
func (l *leadership) chooseSuccessor() *peer {
	if _, candidates := l.assessNodes(); len(candidates) > 0 {
		return l.findPeer(slices.MinFunc(candidates, placement.CompareCandidates).Node)
	}
	followers := slices.DeleteFunc(slices.Clone(l.peers), func(follower *peer) bool { return !l.canLead(follower) })
	if len(followers) == 0 {
		return nil
	}
	return slices.MaxFunc(followers, func(a, b *peer) int {
		return cmp.Compare(l.progress.GetMatchIndex(a.replicaID), l.progress.GetMatchIndex(b.replicaID))
	})
}

// beginTransfer holds proposals until the successor has the whole log, or until it counts as failed.
func (l *leadership) beginTransfer(target handover) {
	l.transfer = &transfer{handover: target, deadline: l.now.Add(l.electionTimeout + 4*l.options.HeartbeatInterval)}
	l.isRoundNeeded = true
	l.scheduler.startSelection(l.now, l.stored.log.GetLastIndex()+1)
}

// abortTransfer proposes the held records, so that a term has no gap between two
// proposals that commit.
func (d *engineDriver) abortTransfer() {
	l := d.leadership
	d.logger.Warn("leadership transfer timed out", "successor", l.transfer.successor)
	records := l.transfer.heldRecords
	l.transfer = nil
	for _, record := range records {
		l.pendingBytes -= len(record) + entryOverheadBytes
	}
	for _, record := range records {
		_ = d.proposeEntry(local.EntryRecord, record) // fails only if leadership ends
	}
}

func (l *leadership) isSuccessorCaughtUp() bool {
	if l.transfer == nil {
		return false
	}
	successor := l.findPeer(l.transfer.successor)
	return successor != nil && l.progress.GetMatchIndex(successor.replicaID) == l.stored.log.GetLastIndex()
}

func (d *engineDriver) resignLeadership() {
	l := d.leadership
	if successor := d.leadership.chooseSuccessor(); successor != nil && !d.leadership.isSuccessorCaughtUp() {
		l.transfer = &transfer{handover: handover{successor: successor.name}}
	}
	for _, follower := range l.peers {
		d.leadership.sendQueuedAppends(follower)
		d.leadership.sendHeartbeat(follower, 0)
	}
	d.restartEngine()
}

// Resign makes a leader step down at once and name the best successor, so that
// the company does not wait for a timeout. It has no effect on other nodes.
func (c *Core) Resign() {
	if c.beginStep() && c.driver.isLeading() {
		c.driver.resignLeadership()
		c.finishStep()
	}
}
