package companylog

import (
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

// entryOverheadBytes makes maxPendingBytes limit the number of entries too.
const entryOverheadBytes = 1024

// leadership is the state of one term in which this node leads. It only reads the engine.
type leadership struct {
	peerTracker
	progress interface{ GetMatchIndex(local.ReplicaID) uint64 }

	term uint64
	// isEstablished reports that an entry of this term is committed and the node is ready.
	isEstablished bool

	startTime time.Time
	// wasQuorumSilent reports that no quorum had answered by the previous interval. The leader waits for one more
	// interval, because after a pause of this process the replies are still unread.
	wasQuorumSilent bool

	// transfer is nil unless a leadership transfer is in progress.
	transfer *transfer
	selector placement.Selector
	// problem is the reason of the selector's last decision.
	problem string
	// wasNamed reports that an operator made this node the leader.
	wasNamed bool
	// changeFailureTime is when a Change began to fail.
	changeFailureTime time.Time

	// pendingProposals lists the proposals that are uncommitted or unsynced.
	pendingProposals []pendingProposal
	pendingBytes     int
	pendingReads     []pendingRead

	scheduler    appendScheduler
	comparison   stateComparison
	bundleBuffer []*engineMessage
	voteBuffer   []stateVote
}

type pendingProposal struct {
	index     uint64
	byteCount int
}

// findPeer returns nil if name is not a member or l is nil.
func (l *leadership) findPeer(name string) *peer {
	if l == nil {
		return nil
	}
	for _, follower := range l.peers {
		if follower.name == name {
			return follower
		}
	}
	return nil
}

// updatePeers makes leadership.peers match the configuration.
func (l *leadership) updatePeers() {
	var peers []*peer
	for _, member := range l.stored.saved.configuration.members {
		if follower := l.findPeer(member.Name); follower != nil {
			peers = append(peers, follower)
		} else if member.Name != l.options.NodeName {
			retainedIndex := max(l.applies.replicatedIndex, l.stored.log.GetFirstIndex()-1)
			peers = append(peers, &peer{name: member.Name, retainedIndex: retainedIndex})
		}
	}
	for _, follower := range l.peers {
		if l.stored.saved.configuration.findMember(follower.name) < 0 {
			l.sendMessage(follower.name, &removalNotice{l.stored.saved.configuration})
		}
	}
	l.peers, l.isRoundNeeded = peers, true
	l.scheduler.startSelection(l.now, l.stored.log.GetLastIndex()+1)
}

// hasCommittedInTerm reports whether the leader's commit index is current.
func (l *leadership) hasCommittedInTerm() bool {
	return l.isEstablished || l.disk.state == diskVerified && l.stored.getTerm(l.stored.commitIndex) == l.stored.saved.Term
}

// advanceLeadership runs at the end of each step of a leader.
func (c *Core) advanceLeadership() {
	if c.disk.state != diskVerified {
		c.driver.admitUnverifiedNodes()
	}
	l := c.driver.leadership
	if l == nil || c.err != nil {
		return
	}
	c.driver.leadership.advanceComparison()
	if !l.isEstablished && c.driver.leadership.hasCommittedInTerm() && c.isServing() {
		l.isEstablished, l.isRoundNeeded = true, true
		c.driver.proposeSeed()
	}
	for len(l.pendingProposals) > 0 && l.pendingProposals[0].index <= min(c.stored.commitIndex, c.syncs.syncedIndex) {
		l.pendingBytes -= l.pendingProposals[0].byteCount
		l.pendingProposals = l.pendingProposals[1:]
	}
	c.driver.leadership.answerPendingReads()
	if l.isRoundNeeded {
		c.driver.leadership.sendHeartbeats()
	}
	c.driver.leadership.sendDueAppends()
	switch {
	case !c.membership.IsVoter(c.stored.saved.replicaID), c.driver.leadership.isSuccessorCaughtUp():
		c.driver.resignLeadership()
	case c.membership.IsJoint() && c.driver.leadership.canChangeConfiguration():
		c.driver.proposeConfiguration(c.stored.saved.configuration.leaveJoint(c.options.GetWallTime()))
	case c.membership.hasConflict() && c.driver.leadership.canChangeConfiguration():
		// The other node adopts a higher version.
		c.driver.proposeConfiguration(c.stored.saved.configuration.buildSuccessor())
	}
}

// sendDueAppends runs the appendScheduler.
func (l *leadership) sendDueAppends() {
	l.scheduler.recordCommit(l.now, l.stored.commitIndex)
	if l.scheduler.canFinishSelection() {
		followers := make([]replicaProgress, len(l.peers))
		for i, follower := range l.peers {
			followers[i] = replicaProgress{
				follower.replicaID,
				l.progress.GetMatchIndex(follower.replicaID),
				&follower.queue,
			}
		}
		own := replicaProgress{id: l.stored.saved.replicaID, matchIndex: l.syncs.syncedIndex}
		l.scheduler.finishSelection(l.now, l.membership.Membership, own, followers)
	}
	for _, follower := range l.peers {
		bundle, isCommitIndexDue := l.scheduler.takeDueAppends(
			l.bundleBuffer,
			&follower.queue,
			l.now,
			l.isAwaited(follower),
		)
		l.sendAppends(follower, bundle)
		if isCommitIndexDue {
			l.sendHeartbeat(follower, 0)
		}
	}
}

func (l *leadership) sendQueuedAppends(follower *peer) {
	l.sendAppends(follower, follower.queue.takeAppends(l.bundleBuffer, maxIndex))
}

// sendAppends takes ownership of appends.
func (l *leadership) sendAppends(follower *peer, appends []*engineMessage) {
	for _, m := range appends {
		l.stored.addDigests(m)
		l.sendMessage(follower.name, m)
	}
	clear(appends)
	l.bundleBuffer = appends[:0]
}

// isAwaited reports whether a commit or a leadership transfer may be waiting for follower.
func (l *leadership) isAwaited(follower *peer) bool {
	isSuccessor := l.transfer != nil && l.transfer.successor == follower.name
	return l.membership.IsVoter(follower.replicaID) &&
		(!l.isEstablished || follower.queue.isEager || isSuccessor || l.scheduler.isCommitStalled(l.now))
}

func (c *Core) finishLeaderInterval() {
	l := c.driver.leadership
	l.isRoundNeeded, l.comparison.isRequested = true, true
	l.updateElectionTimeout()
	isQuorumSilent := c.now.Sub(l.startTime) >= l.electionTimeout &&
		!c.driver.leadership.hasQuorumAnsweredWithin(l.electionTimeout-c.options.HeartbeatInterval)
	switch {
	case isQuorumSilent && l.wasQuorumSilent:
		c.logger.Warn("stepping down: no quorum of nodes is answering", "term", l.term)
		c.driver.restartEngine()
	case l.transfer == nil:
		c.driver.leadership.transferToBetterNode()
	case c.now.After(l.transfer.deadline):
		c.driver.abortTransfer()
	}
	l.wasQuorumSilent = isQuorumSilent
}

// NotifyClientActivity tells a leader that node has forwarded a client's request.
// For a while that node learns of each commit without delay.
func (c *Core) NotifyClientActivity(node string) {
	if follower := c.driver.leadership.findPeer(node); follower != nil && c.beginStep() {
		hadClients := follower.queue.hasClients(c.now)
		follower.queue.recordClientActivity(c.now)
		if !hadClients {
			c.finishStep()
		}
	}
}
