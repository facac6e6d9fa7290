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

// syncsPerTransfer counts the frame and the end marker of the last entry, and an earlier one of each.
const syncsPerTransfer = 4

// transfer is a leadership transfer in progress.
type transfer struct {
	handover
	startTime time.Time
	// heldRecords are the proposals since the transfer began.
	heldRecords [][]byte
}

// SetCondition reports what the node knows about its own fitness to lead.
func (c *Core) SetCondition(condition placement.Condition) { c.monitor.SetCondition(condition) }

// AreLargeProbesRequested reports whether a node has set placement.Condition.RequestsLargeProbes.
func (l *Log) AreLargeProbesRequested() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.core.monitor.AreLargeProbesRequested(l.core.now)
}

// sendReports runs once per heartbeat interval on every node.
func (c *Core) sendReports() {
	defect := placement.DefectNone
	if c.hasOutdatedState() {
		defect = placement.DefectOutdatedState
	}
	var progress placement.Progress
	if c.isServing() {
		progress = placement.Progress{Term: c.saved.Term, AppliedIndex: c.applies.appliedIndex}
	}
	for _, report := range c.monitor.BuildReports(c.now, c.options.GetWallTime(), defect, progress) {
		c.sendMessage(report.Node, &placementReport{report.Report})
	}
}

// canLead reports whether follower is a healthy voter that stays a member.
func (c *Core) canLead(follower *peer) bool {
	return c.isActive(follower) && follower.diskState == diskVerified && follower.isServing &&
		slices.Contains(c.membership.Voters, follower.replicaID) && !c.isSyncOverdue(follower.replicaID)
}

// assessNodes returns the assessments of the leader and of the followers that can lead.
func (c *Core) assessNodes() (own placement.Assessment, candidates []placement.Assessment) {
	var voters []string
	for _, id := range c.membership.Voters {
		voters = append(voters, c.saved.configuration.findNode(id))
	}
	isNamed := c.leadership.wasNamed && c.now.Sub(c.leadership.startTime) < namedLeaderDuration
	own, _ = c.monitor.AssessNode(c.now, c.options.NodeName, voters)
	own.IsPreferred = own.IsPreferred || isNamed
	for _, follower := range c.leadership.peers {
		if candidate, isKnown := c.monitor.AssessNode(c.now, follower.name, voters); isKnown && c.canLead(follower) {
			candidate.IsPreferred = candidate.IsPreferred && !isNamed
			candidates = append(candidates, candidate)
		}
	}
	if !c.hasQuorumWithoutLeader() {
		// Each commit waits for this disk under any leader.
		own.CommitDelay = max(0, own.CommitDelay-c.monitor.GetSyncDelay(c.options.NodeName))
	}
	return own, candidates
}

func (c *Core) hasQuorumWithoutLeader() bool {
	return c.membership.HasQuorum(func(id local.ReplicaID) bool {
		follower := c.findPeerByID(id)
		return follower != nil && c.isActive(follower)
	})
}

// transferToBetterNode runs at each heartbeat of a leader.
func (c *Core) transferToBetterNode() {
	l := c.leadership
	if c.isRestoring() {
		l.selector.FutileCount = 0 // Load cannot be the cause.
	}
	own, candidates := c.assessNodes()
	decision := l.selector.SelectLeader(c.now, own, candidates)
	l.disadvantage = decision.Reason
	if decision.Successor != "" {
		c.logger.Warn("transferring leadership: this node "+decision.Reason, "successor", decision.Successor)
		c.monitor.RecordResignation(c.now, decision)
		c.beginTransfer(handover{successor: decision.Successor, futileCount: l.selector.FutileCount + 1})
	}
}

// chooseSuccessor returns the best of the followers that can lead, or nil. Without reports that is the one with the
// longest log.
func (c *Core) chooseSuccessor() *peer {
	l := c.leadership
	if _, candidates := c.assessNodes(); len(candidates) > 0 {
		return l.findPeer(slices.MinFunc(candidates, placement.CompareCandidates).Node)
	}
	followers := slices.DeleteFunc(slices.Clone(l.peers), func(follower *peer) bool { return !c.canLead(follower) })
	if len(followers) == 0 {
		return nil
	}
	return slices.MaxFunc(followers, func(a, b *peer) int {
		return cmp.Compare(c.engine.GetMatchIndex(a.replicaID), c.engine.GetMatchIndex(b.replicaID))
	})
}

// beginTransfer holds proposals until the successor has the whole log, or until it counts as failed.
func (c *Core) beginTransfer(target handover) {
	l := c.leadership
	l.transfer = &transfer{handover: target, startTime: c.now}
	l.isRoundNeeded = true
	l.scheduler.startSelection(c.now, c.log.GetLastIndex()+1)
}

// getTransferTimeout allows for the successor's syncs. A hung disk reports a growing delay, so that counts only up to
// the leader's own, or an election timeout.
func (c *Core) getTransferTimeout() time.Duration {
	l := c.leadership
	maxSyncDelay := max(c.monitor.GetSyncDelay(c.options.NodeName), c.options.ElectionTimeout)
	syncDelay := min(c.monitor.GetSyncDelay(l.transfer.successor), maxSyncDelay)
	return l.electionTimeout + 2*c.options.HeartbeatInterval + syncsPerTransfer*syncDelay
}

// abortTransfer proposes the held records, so that a term has no gap between two
// proposals that commit.
func (c *Core) abortTransfer() {
	l := c.leadership
	c.logger.Warn("leadership transfer timed out", "successor", l.transfer.successor)
	if successor := l.findPeer(l.transfer.successor); successor != nil {
		l.probes.overdueIndexes[successor.replicaID] = c.log.GetLastIndex()
	}
	records := l.transfer.heldRecords
	l.transfer = nil
	for _, record := range records {
		l.pendingBytes -= len(record) + entryOverheadBytes
	}
	for _, record := range records {
		_ = c.proposeEntry(local.EntryRecord, record) // fails only if leadership ends
	}
}

func (c *Core) isSuccessorCaughtUp() bool {
	if c.leadership.transfer == nil {
		return false
	}
	successor := c.leadership.findPeer(c.leadership.transfer.successor)
	return successor != nil && c.engine.GetMatchIndex(successor.replicaID) == c.log.GetLastIndex()
}

func (c *Core) resignLeadership() {
	l := c.leadership
	if successor := c.chooseSuccessor(); successor != nil && !c.isSuccessorCaughtUp() {
		l.transfer = &transfer{handover: handover{successor: successor.name}}
	}
	for _, follower := range l.peers {
		c.sendQueuedAppends(follower)
		c.sendHeartbeat(follower, 0)
	}
	c.restartEngine()
}

// Resign makes a leader step down at once and name the best successor, so that
// the company does not wait for a timeout. It has no effect on other nodes.
func (c *Core) Resign() {
	if c.beginStep() && c.leadership != nil {
		c.resignLeadership()
		c.finishStep()
	}
}
