package companylog

import (
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

// entryOverheadBytes makes maxPendingBytes limit the number of entries too.
const entryOverheadBytes = 1024

// leadership is the state of one term in which this node leads.
type leadership struct {
	term  uint64
	peers []*peer // the other members, sorted by name
	// isEstablished reports that an entry of this term is committed and the node is ready.
	isEstablished bool

	// round numbers the heartbeats. isRoundNeeded starts one at the end of the step.
	round         uint64
	isRoundNeeded bool
	// readRoundDeadline is zero unless a read waits for a round that only the eager followers have got.
	readRoundDeadline time.Time

	startTime time.Time
	// startIndex is the last index of the log at startTime.
	startIndex uint64
	// electionTimeout is Options.ElectionTimeout plus the measured delays. The heartbeats announce it.
	electionTimeout time.Duration
	// wasQuorumSilent reports that no quorum had answered by the previous interval. The leader waits for one more
	// interval, because after a pause of this process the replies are still unread.
	wasQuorumSilent bool

	// transfer is nil unless a leadership transfer is in progress.
	transfer *transfer
	selector placement.Selector
	// disadvantage is the reason of the selector's last decision.
	disadvantage string
	// wasNamed reports that an operator made this node the leader.
	wasNamed bool
	// changeFailureTime is when a Change began to fail.
	changeFailureTime time.Time
	probes            probeState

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

// peer is what the leader knows of another member.
type peer struct {
	name string
	// heartbeatReply is the reply to the highest round so far.
	heartbeatReply
	lastContactTime time.Time
	queue           appendQueue
	stateReport     stateReport
	// divergedIncarnation, unless zero, is a process of this node whose log conflicts with the leader's.
	divergedIncarnation uint64
	// rejoinRound is the first round sent after this incarnation was heard of,
	// and rejoinIndex is zero until that round is confirmed.
	rejoinRound, rejoinIndex uint64
	// retainedIndex is where the follower is assumed to resume until it acknowledges more.
	retainedIndex uint64
	// progressTime and progressIndex detect replication that has stalled.
	progressTime  time.Time
	progressIndex uint64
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

func (c *Core) beginLeadership() {
	c.leadership = &leadership{
		term: c.saved.Term, startTime: c.now, startIndex: c.log.GetLastIndex(), electionTimeout: c.computeElectionTimeout(),
		selector:   placement.Selector{FutileCount: c.election.handover.futileCount},
		wasNamed:   c.election.handover.isNamed && c.election.handover.successor == c.options.NodeName,
		scheduler:  appendScheduler{heartbeatInterval: c.options.HeartbeatInterval},
		comparison: stateComparison{isRequested: true, agreements: stateAgreements{}},
		probes:     probeState{overdueIndexes: map[local.ReplicaID]uint64{}},
	}
	heldAppends := c.election.heldAppends
	c.election = electionState{challenge: c.election.challenge + 1}
	c.isLossVouched, c.isLogAccepted = false, true
	c.logger.Info("elected leader", "term", c.saved.Term)
	c.updatePeers()
	for _, held := range heldAppends {
		engineHost{c}.Send(held)
	}
}

// endLeadership tells the members to elect another leader at once.
func (c *Core) endLeadership() {
	l := c.leadership
	c.logger.Info("no longer the leader", "term", l.term)
	m := &resignation{term: l.term}
	if l.transfer != nil {
		m.handover = l.transfer.handover
	}
	for _, follower := range l.peers {
		c.sendMessage(follower.name, m)
	}
	c.leadership = nil
	c.election.postponed = nil
	c.election.handover = m.handover // If this node is elected again, its next transfer backs off.
	c.scheduleElection(l.electionTimeout / 2)
}

// updatePeers makes leadership.peers match the configuration.
func (c *Core) updatePeers() {
	l := c.leadership
	var peers []*peer
	for _, member := range c.saved.configuration.members {
		if follower := l.findPeer(member.Name); follower != nil {
			peers = append(peers, follower)
		} else if member.Name != c.options.NodeName {
			retainedIndex := max(c.applies.replicatedIndex, c.log.GetFirstIndex()-1)
			peers = append(peers, &peer{name: member.Name, retainedIndex: retainedIndex})
		}
	}
	for _, follower := range l.peers {
		if c.saved.configuration.findMember(follower.name) < 0 {
			c.sendMessage(follower.name, &removalNotice{c.saved.configuration})
		}
	}
	l.peers, l.isRoundNeeded = peers, true
	l.scheduler.startSelection(c.now, c.log.GetLastIndex()+1)
}

// hasCommittedInTerm reports whether the leader's commit index is current.
func (c *Core) hasCommittedInTerm() bool {
	return c.leadership.isEstablished || c.diskState == diskVerified && c.getTerm(c.commitIndex) == c.saved.Term
}

// advanceLeadership runs at the end of each step of a leader.
func (c *Core) advanceLeadership() {
	if c.diskState != diskVerified {
		c.admitUnverifiedNodes()
	}
	l := c.leadership
	if l == nil || c.err != nil {
		return
	}
	c.advanceComparison()
	if !l.isEstablished && c.hasCommittedInTerm() && c.isServing() && c.hasQuorumWithBaseState() {
		l.isEstablished, l.isRoundNeeded = true, true
		c.proposeSeed()
	}
	for len(l.pendingProposals) > 0 && l.pendingProposals[0].index <= min(c.commitIndex, c.syncs.syncedIndex) {
		l.pendingBytes -= l.pendingProposals[0].byteCount
		l.pendingProposals = l.pendingProposals[1:]
	}
	c.answerPendingReads()
	if l.isRoundNeeded {
		c.sendHeartbeats()
	}
	c.sendDueAppends()
	switch {
	case !c.membership.IsVoter(c.saved.replicaID), c.isSuccessorCaughtUp():
		c.resignLeadership()
	case c.membership.IsJoint() && c.canChangeConfiguration():
		c.proposeConfiguration(c.saved.configuration.leaveJoint())
	case c.saved.configuration.hasLeavingMember() && c.canChangeConfiguration():
		c.proposeConfiguration(c.saved.configuration.removeLeavingMembers(c.getRemovalTime))
	case c.saved.configuration.conflictsWith(c.conflicting) && c.canChangeConfiguration():
		// The other node adopts a higher version.
		c.proposeConfiguration(c.saved.configuration.buildSuccessor())
	case l.probes.current != nil:
		c.advanceProbe()
	}
}

func (c *Core) proposeEntry(kind local.EntryKind, data []byte) error {
	l := c.leadership
	if l == nil || !l.isEstablished {
		return ErrNotLeader
	}
	if l.pendingBytes+len(data) > maxPendingBytes {
		return ErrBusy
	}
	if l.transfer != nil {
		l.transfer.heldRecords = append(l.transfer.heldRecords, data)
		l.pendingBytes += len(data) + entryOverheadBytes
		return nil
	}
	proposal := pendingProposal{c.log.GetLastIndex() + 1, len(data) + entryOverheadBytes}
	l.scheduler.recordProposal(c.now, proposal.index, len(data))
	var err error
	c.callEngine(func() { err = c.engine.Propose(kind, data) })
	if err == nil {
		l.pendingProposals = append(l.pendingProposals, proposal)
		l.pendingBytes += proposal.byteCount
	}
	return err
}

// sendDueAppends runs the appendScheduler.
func (c *Core) sendDueAppends() {
	l := c.leadership
	l.scheduler.recordCommit(c.now, c.commitIndex)
	if l.scheduler.canFinishSelection() {
		followers := make([]replicaProgress, len(l.peers))
		for i, follower := range l.peers {
			followers[i] = replicaProgress{
				follower.replicaID,
				c.engine.GetMatchIndex(follower.replicaID),
				&follower.queue,
			}
		}
		own := replicaProgress{id: c.saved.replicaID, matchIndex: c.syncs.syncedIndex}
		l.scheduler.finishSelection(c.now, c.membership, own, followers)
	}
	for _, follower := range l.peers {
		bundle, isCommitIndexDue := l.scheduler.takeDueAppends(
			l.bundleBuffer,
			&follower.queue,
			c.now,
			c.isAwaited(follower),
		)
		c.sendAppends(follower, bundle)
		if isCommitIndexDue {
			c.sendHeartbeat(follower, 0)
		}
	}
}

func (c *Core) sendQueuedAppends(follower *peer) {
	c.sendAppends(follower, follower.queue.takeAppends(c.leadership.bundleBuffer, maxIndex))
}

// sendAppends takes ownership of appends.
func (c *Core) sendAppends(follower *peer, appends []*engineMessage) {
	for _, m := range appends {
		c.addDigests(m)
		c.sendMessage(follower.name, m)
	}
	clear(appends)
	c.leadership.bundleBuffer = appends[:0]
}

// isAwaited reports whether a commit or a leadership transfer may be waiting for follower.
func (c *Core) isAwaited(follower *peer) bool {
	l := c.leadership
	isSuccessor := l.transfer != nil && l.transfer.successor == follower.name
	return c.membership.IsVoter(follower.replicaID) &&
		(!l.isEstablished || follower.queue.isEager || isSuccessor || l.scheduler.isCommitStalled(c.now))
}

func (c *Core) computeElectionTimeout() time.Duration {
	return c.options.ElectionTimeout + 2*c.monitor.EstimateReplyDelay(c.now)
}

func (c *Core) finishLeaderInterval() {
	l := c.leadership
	l.isRoundNeeded, l.comparison.isRequested = true, true
	l.electionTimeout = c.computeElectionTimeout()
	isQuorumSilent := c.now.Sub(l.startTime) >= l.electionTimeout &&
		!c.hasQuorumAnsweredWithin(l.electionTimeout-c.options.HeartbeatInterval)
	switch {
	case isQuorumSilent && l.wasQuorumSilent:
		c.logger.Warn("stepping down: no quorum of nodes is answering", "term", l.term)
		c.restartEngine()
	case l.transfer == nil:
		c.transferToBetterNode()
	case c.now.Sub(l.transfer.startTime) > c.getTransferTimeout():
		c.abortTransfer()
	}
	l.wasQuorumSilent = isQuorumSilent
}

// NotifyClientActivity tells a leader that node has forwarded a client's request.
// For a while that node learns of each commit without delay.
func (c *Core) NotifyClientActivity(node string) {
	if follower := c.leadership.findPeer(node); follower != nil && c.beginStep() {
		follower.lastContactTime = c.now // Its heartbeat replies can wait behind many such requests.
		hadClients := follower.queue.hasClients(c.now)
		follower.queue.recordClientActivity(c.now)
		if !hadClients {
			c.finishStep()
		}
	}
}
