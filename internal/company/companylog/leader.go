package companylog

import (
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
)

// maxMissedQuorumCount is the number of heartbeat intervals that a leader allows,
// beyond the election timeout, for a quorum to answer.
const maxMissedQuorumCount = 2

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

	heartbeatDeadline time.Time
	startTime         time.Time
	// missedQuorumCount is the number of consecutive heartbeat intervals without
	// an active quorum. Unlike a duration, it does not grow while this process is paused.
	missedQuorumCount int

	// successor is the target of a leadership transfer in progress.
	successor        string
	transferDeadline time.Time
	// heldRecords are the proposals since the transfer began.
	heldRecords [][]byte
	// changeFailureTime is when a Change began to fail.
	changeFailureTime time.Time

	// pendingProposals lists the proposals that are uncommitted or unsynced.
	pendingProposals []pendingProposal
	pendingBytes     int
	pendingReads     []pendingRead

	dispatchState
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
	sentCommitIndex uint64
	// bundle holds the messages that wait for the bundle interval; see dispatch.go.
	bundle         []message
	bundleBytes    int
	isEager        bool
	clientDeadline time.Time
	backlog        backlog
	// rejoinRound is the first round sent after this incarnation was heard of,
	// and rejoinIndex is zero until that round is confirmed.
	rejoinRound, rejoinIndex uint64
	// retainedIndex is where the follower is assumed to resume until it acknowledges more.
	retainedIndex uint64
	// progressTime and progressIndex detect replication that has stalled.
	progressTime  time.Time
	progressIndex uint64
}

func (l *leadership) findPeer(name string) *peer {
	for _, follower := range l.peers {
		if follower.name == name {
			return follower
		}
	}
	return nil
}

func (l *leadership) getDeadline() time.Time {
	earliest := l.heartbeatDeadline
	for _, deadline := range []time.Time{l.bundleDeadline, l.getOverdueDeadline()} {
		if !deadline.IsZero() && deadline.Before(earliest) {
			earliest = deadline
		}
	}
	return earliest
}

func (c *Core) beginLeadership() {
	c.leadership = &leadership{term: c.saved.Term, startTime: c.now, heartbeatDeadline: c.now.Add(c.options.HeartbeatInterval)}
	c.election = electionState{challenge: c.election.challenge + 1}
	c.logger.Info("elected leader", "term", c.saved.Term)
	c.updatePeers()
}

// endLeadership tells the members to elect another leader at once.
func (c *Core) endLeadership() {
	l := c.leadership
	c.logger.Info("no longer the leader", "term", l.term)
	for _, follower := range l.peers {
		c.sendMessage(follower.name, &resignation{term: l.term, successor: l.successor})
	}
	c.leadership = nil
	c.election.postponed = nil
	c.scheduleElection(c.options.ElectionTimeout / 2)
}

// updatePeers makes leadership.peers match the configuration.
func (c *Core) updatePeers() {
	l := c.leadership
	var peers []*peer
	for _, member := range c.saved.configuration.members {
		if follower := l.findPeer(member.Name); follower != nil {
			peers = append(peers, follower)
		} else if member.Name != c.options.NodeName {
			peers = append(peers, &peer{name: member.Name, retainedIndex: max(c.applies.replicatedIndex, c.log.GetFirstIndex()-1)})
		}
	}
	l.peers, l.isRoundNeeded = peers, true
	c.startRace(c.log.GetLastIndex()+1, false)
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
	if !l.isEstablished && c.hasCommittedInTerm() && c.isServing() {
		l.isEstablished, l.isRoundNeeded = true, true
	}
	for len(l.pendingProposals) > 0 && l.pendingProposals[0].index <= min(c.commitIndex, c.writes.syncedIndex) {
		l.pendingBytes -= l.pendingProposals[0].byteCount
		l.pendingProposals = l.pendingProposals[1:]
	}
	c.answerPendingReads()
	if l.isRoundNeeded {
		c.sendHeartbeats()
	}
	c.advanceDispatch()
	switch {
	case !c.membership.IsVoter(c.saved.replicaID), l.successor != "" && c.isSuccessorCaughtUp():
		c.resignLeadership()
	case c.membership.IsJoint() && c.canChangeConfiguration():
		c.proposeConfiguration(c.saved.configuration.leaveJoint())
	case c.saved.configuration.conflictsWith(c.conflicting) && c.canChangeConfiguration():
		// The other node adopts a higher version.
		c.proposeConfiguration(c.saved.configuration.buildSuccessor())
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
	if l.successor != "" {
		l.heldRecords = append(l.heldRecords, data)
		l.pendingBytes += len(data) + entryOverheadBytes
		return nil
	}
	proposal := pendingProposal{c.log.GetLastIndex() + 1, len(data) + entryOverheadBytes}
	c.recordProposal(proposal.index, len(data))
	var err error
	c.callEngine(func() { err = c.engine.Propose(kind, data) })
	if err == nil {
		l.pendingProposals = append(l.pendingProposals, proposal)
		l.pendingBytes += proposal.byteCount
	}
	return err
}

func (c *Core) runLeaderTimers() {
	l := c.leadership
	c.runDispatchTimers()
	if c.now.Before(l.heartbeatDeadline) {
		return
	}
	l.heartbeatDeadline, l.isRoundNeeded = c.now.Add(c.options.HeartbeatInterval), true
	if c.hasActiveQuorum() || c.now.Sub(l.startTime) < c.options.ElectionTimeout {
		l.missedQuorumCount = 0
	} else if l.missedQuorumCount++; l.missedQuorumCount > maxMissedQuorumCount {
		c.logger.Warn("stepping down: no quorum of nodes is answering", "term", l.term)
		c.restartEngine()
		return
	}
	if l.successor != "" && c.now.After(l.transferDeadline) {
		c.abortTransfer()
		return
	}
	if successor := c.chooseSuccessor(); successor != nil && l.successor == "" && c.isUnfitToLead(successor) {
		c.logger.Warn("transferring leadership: this node's disk is stalled or its state is outdated", "successor", successor.name)
		c.beginTransfer(successor.name)
	}
}

// isUnfitToLead reports whether this node has an outdated state, or has been stuck
// in a sync of entries that successor has stored.
func (c *Core) isUnfitToLead(successor *peer) bool {
	running := c.writes.running
	return c.hasOutdatedState() || running != nil && c.now.Sub(running.startTime) > 2*c.options.ElectionTimeout &&
		c.engine.GetMatchIndex(successor.replicaID) > c.writes.syncedIndex
}

func (c *Core) isActive(follower *peer) bool {
	return follower.round != 0 && c.now.Sub(follower.lastContactTime) < c.options.ElectionTimeout
}

func (c *Core) hasActiveQuorum() bool {
	return c.hasRecoveryQuorum(func(id local.ReplicaID) (bool, bool) {
		_, state := c.getAnswer(id)
		follower := c.findPeerByID(id)
		return state != diskEmpty && (follower == nil || c.isActive(follower)), state >= diskAdmitted
	})
}

func (c *Core) findPeerByID(id local.ReplicaID) *peer {
	for _, follower := range c.leadership.peers {
		if follower.replicaID == id {
			return follower
		}
	}
	return nil
}

// getAnswer returns the highest round that a replica has answered, and its state then.
func (c *Core) getAnswer(id local.ReplicaID) (uint64, diskState) {
	if id == c.saved.replicaID {
		return c.leadership.round + 1, c.diskState
	}
	if follower := c.findPeerByID(id); follower != nil {
		return follower.round, follower.diskState
	}
	return 0, diskEmpty
}

func (c *Core) sendHeartbeats() {
	l := c.leadership
	l.round++
	l.isRoundNeeded = false
	c.updateReplicatedIndex()
	for _, follower := range l.peers {
		c.sendHeartbeat(follower, l.round)
	}
}

func (c *Core) sendHeartbeat(follower *peer, round uint64) {
	m := &heartbeat{
		term: c.saved.Term, leaderID: c.saved.replicaID, round: round,
		commit:        position{c.getTerm(c.commitIndex), c.commitIndex},
		isEstablished: c.leadership.isEstablished, trimIndex: c.applies.replicatedIndex, appliedIndex: c.applies.appliedIndex,
		replicaID: follower.replicaID, incarnation: follower.incarnation, rejoinIndex: follower.rejoinIndex,
	}
	if c.saved.configuration.findNode(follower.replicaID) == follower.name {
		m.match.index = c.engine.GetMatchIndex(follower.replicaID)
		if m.match.index >= c.log.GetFirstIndex() {
			m.match.term = c.getTerm(m.match.index)
		}
	} else if follower.diskState != diskEmpty && c.hasCommittedInTerm() {
		m.isExcluded = true
	} else {
		m.rejoinIndex = 0
	}
	follower.sentCommitIndex = c.commitIndex
	follower.bundle = append(follower.bundle, m)
	c.sendQueuedMessages(follower)
}

func (c *Core) handleHeartbeatReply(from string, reply *heartbeatReply) {
	l := c.leadership
	if l == nil || reply.term < l.term {
		return
	}
	if reply.term > l.term {
		c.adoptTerm(reply.term)
		return
	}
	follower := l.findPeer(from)
	if follower == nil || reply.round == 0 || reply.round < follower.round {
		return
	}
	hasChanged := reply.incarnation != follower.incarnation || reply.diskState != follower.diskState
	if reply.incarnation != follower.incarnation {
		follower.rejoinRound, follower.rejoinIndex = l.round+1, 0
		l.isRoundNeeded = true
	}
	follower.heartbeatReply, follower.lastContactTime = *reply, c.now
	var highestAppliedIndex uint64
	for _, other := range l.peers {
		highestAppliedIndex = max(highestAppliedIndex, other.appliedIndex)
	}
	c.compareAppliedIndex(highestAppliedIndex)
	c.admitUnverifiedNodes()
	if c.leadership != nil && c.err == nil {
		c.resumeReplication(follower, hasChanged)
	}
	if c.leadership != nil && c.err == nil {
		c.reconcileMember(follower)
	}
}

// resumeReplication probes a follower whose state has changed or whose
// acknowledgements have stopped, as after a lost message.
func (c *Core) resumeReplication(follower *peer, hasChanged bool) {
	id := follower.replicaID
	if follower.diskState == diskUnverified || c.saved.configuration.findNode(id) != follower.name {
		return
	}
	if follower.diskState == diskEmpty {
		engineHost{c}.SendSnapshot(id)
		return
	}
	matchIndex := c.engine.GetMatchIndex(id)
	if hasChanged {
		follower.backlog = backlog{}
	}
	isStalled := matchIndex == follower.progressIndex && len(follower.backlog.messages) == 0 &&
		c.now.Sub(follower.progressTime) >= c.options.HeartbeatInterval/2
	if hasChanged || isStalled || matchIndex != follower.progressIndex {
		follower.progressIndex, follower.progressTime = matchIndex, c.now
	}
	if hasChanged || isStalled {
		c.callEngine(func() { c.engine.Retransmit(id) })
	}
}
