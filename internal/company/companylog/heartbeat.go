package companylog

import (
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
)

func (c *Core) isActive(follower *peer) bool {
	return follower.round != 0 && c.now.Sub(follower.lastContactTime) < c.leadership.electionTimeout
}

func (c *Core) hasQuorumAnsweredWithin(duration time.Duration) bool {
	return c.hasRecoveryQuorum(func(id local.ReplicaID) (bool, bool) {
		_, state := c.getAnswer(id)
		follower := c.findPeerByID(id)
		isRecent := follower == nil || c.now.Sub(follower.lastContactTime) < duration
		return state != diskEmpty && isRecent, state >= diskAdmitted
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
	l.isRoundNeeded, l.readRoundDeadline = false, time.Time{}
	c.updateReplicatedIndex()
	for _, follower := range l.peers {
		c.sendHeartbeat(follower, l.round)
	}
}

// sendHeartbeat first sends the queued appends that the commit index covers.
func (c *Core) sendHeartbeat(follower *peer, round uint64) {
	l := c.leadership
	c.sendAppends(follower, follower.queue.takeAppends(l.bundleBuffer, c.commitIndex))
	m := &heartbeat{
		term:                c.saved.Term,
		leaderID:            c.saved.replicaID,
		round:               round,
		commit:              c.getLogPoint(c.commitIndex),
		electionTimeout:     l.electionTimeout,
		divergedIncarnation: follower.divergedIncarnation,
		isUnheard:           !c.isActive(follower) && c.now.Sub(l.startTime) >= l.electionTimeout/2,
		isEstablished:       l.isEstablished,
		trimIndex:           c.applies.replicatedIndex,
		appliedIndex:        c.applies.appliedIndex,
		replicaID:           follower.replicaID,
		incarnation:         follower.incarnation,
		rejoinIndex:         follower.rejoinIndex,
	}
	m.isSyncAwaited = l.transfer != nil
	if round != 0 {
		m.lastComparison = l.comparison.getResult(follower.replicaID)
		m.comparisonIndex = max(l.comparison.index, m.lastComparison.index)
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
	follower.queue.sentCommitIndex = c.commitIndex
	c.sendMessage(follower.name, m)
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
	if follower == nil || reply.round < max(1, follower.round) {
		return
	}
	if c.conflictsWithFollower(reply.commit) {
		follower.divergedIncarnation = reply.incarnation
		return
	}
	hasChanged := reply.incarnation != follower.incarnation || reply.diskState != follower.diskState
	if reply.incarnation != follower.incarnation {
		follower.rejoinRound, follower.rejoinIndex = l.round+1, 0
		follower.stateReport = stateReport{}
		l.isRoundNeeded = true
	}
	follower.heartbeatReply = *reply
	follower.lastContactTime = c.now
	var highestAppliedIndex uint64
	for _, other := range l.peers {
		// A faster read replica must not make the leader stop serving, because it cannot succeed it.
		if other.appliedIndex > highestAppliedIndex && !c.saved.configuration.isReadReplica(other.name) {
			highestAppliedIndex = other.appliedIndex
		}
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
		follower.queue.backlog = backlog{}
	}
	isStalled := matchIndex == follower.progressIndex && len(follower.queue.backlog.messages) == 0 &&
		c.now.Sub(follower.progressTime) >= c.options.HeartbeatInterval/2
	if hasChanged || isStalled || matchIndex != follower.progressIndex {
		follower.progressIndex, follower.progressTime = matchIndex, c.now
	}
	if hasChanged || isStalled {
		c.callEngine(func() { c.engine.Retransmit(id) })
	}
}
