package companylog

import (
	"math"
)

func (c *Core) handleHeartbeat(from string, m *heartbeat) {
	if m.term < c.stored.saved.Term {
		c.sendMessage(from, &heartbeatReply{term: c.stored.saved.Term}) // deposes the sender
		return
	}
	if m.term <= c.election.resignedTerm || !c.disk.checkLeaderDigests(from, m) {
		return
	}
	if c.disk.state != diskEmpty {
		c.followHeartbeat(m)
	}
	if c.err != nil {
		return
	}
	c.election.timeout = m.electionTimeout
	c.election.recordLeaderContact(from)
	c.election.isLeaderEstablished = m.isEstablished
	if m.isSyncAwaited && !c.syncs.deferredDeadline.IsZero() {
		c.syncs.isNeeded = true
	}
	c.applies.replicatedIndex = m.trimIndex
	if m.round != 0 {
		c.election.recordReplyLoss(m.areRepliesLost)
		c.compareAppliedIndex(m.appliedIndex)
		c.fail(c.states.checkResult(m.lastComparison))
		c.sendMessage(from, c.buildHeartbeatReply(m))
		c.states.requestedIndex = m.comparisonIndex
		c.sendStateReport()
	}
}

func (c *Core) buildHeartbeatReply(m *heartbeat) *heartbeatReply {
	reply := &heartbeatReply{
		term: m.term, round: m.round, replicaID: c.stored.saved.replicaID, incarnation: c.disk.incarnation,
		diskState: c.disk.state, appliedIndex: c.applies.appliedIndex, firstStateIndex: c.states.firstIndex,
		isServing: c.isServing(), hasOutdatedState: c.applies.hasOutdatedState(),
	}
	if c.disk.state != diskEmpty {
		reply.commit = c.stored.getLogPoint(c.stored.commitIndex)
	}
	return reply
}

func (c *Core) sendStateReport() {
	if report := c.states.takeRequestedReport(); report != nil && c.election.leader != "" {
		c.sendMessage(c.election.leader, report)
	}
}

func (c *Core) followHeartbeat(m *heartbeat) {
	isAddressee := m.replicaID == c.stored.saved.replicaID
	var commitIndex uint64
	if isAddressee {
		c.checkLogAgainstLeader(m)
		if m.match.term != 0 {
			commitIndex = min(m.match.index, m.commit.index)
		}
	}
	// An entry of the leader's own term proves that the whole prefix matches.
	if m.commit.term == m.term && c.stored.hasEntry(m.commit.position) {
		commitIndex = m.commit.index
	}
	c.driver.followLeader(m.leaderID, m.term, commitIndex)
	if isAddressee && c.err == nil {
		c.disk.acceptAdmission(m)
	}
}

func (c *Core) handleSnapshot(from string, m *snapshot) {
	if m.replicaID != c.stored.saved.replicaID || m.term < c.stored.saved.Term || c.disk.conflictsWith(m.trimPoint) {
		return
	}
	if m.leaderID == 0 {
		c.handleVoterSnapshot(m)
		return
	}
	switch {
	case c.disk.state == diskEmpty:
		c.disk.createLog()
		c.stored.saved.Term = m.term
		c.resetLog(m)
	case c.disk.state == diskUnverified, c.disk.state == diskAdmitted && m.term != c.stored.saved.Term:
		return
	case m.trimPoint.index <= c.stored.commitIndex || c.stored.hasEntry(m.trimPoint.position):
		c.driver.followLeader(m.leaderID, m.term, m.trimPoint.index)
		c.driver.adoptConfiguration(m.configuration)
	default:
		c.driver.followLeader(m.leaderID, m.term, 0)
		c.resetLog(m)
	}
	c.election.recordLeaderContact(from)
}

// handleVoterSnapshot lets a candidate skip the committed entries that a voter
// has trimmed, and campaign again.
func (c *Core) handleVoterSnapshot(m *snapshot) {
	if c.election.campaign != nil && m.term == c.stored.saved.Term && m.trimPoint.index > c.stored.commitIndex {
		c.resetLog(m)
		c.election.shortenElectionTimeout()
	}
}

// resetLog restarts the log after the leader's trim point. The node accepts
// entries from there while its state machine is restored, so the leader's
// further trimming cannot make it start again.
func (c *Core) resetLog(m *snapshot) {
	c.logger.Info("restarting the company log at the leader's trim point", "index", m.trimPoint.index)
	c.replaceLogPrefix(m.trimPoint)
	c.skipToTrimPoint(m.configuration)
	c.driver.restartEngine()
	c.disk.checkRejoinProgress()
}

// replaceLogPrefix moves the trim point to a committed entry that the log lacks.
func (c *Core) replaceLogPrefix(trimPoint logPoint) {
	if c.options.Engine.HasIndependentSlots && trimPoint.index < c.stored.log.GetLastIndex() {
		c.fail(c.stored.log.Trim(trimPoint.toSnapshot()))
		// The digests of the remaining entries covered the replaced ones.
		suffix, _ := c.stored.readEntries(trimPoint.index+1, c.stored.log.GetLastIndex()+1, math.MaxInt) // sets c.err
		engineHost{c.driver}.Append(suffix)
	} else {
		c.fail(c.stored.log.Reset(trimPoint.toSnapshot()))
	}
}

// skipToTrimPoint treats the trimmed entries as committed. committed is a configuration that covers them.
func (c *Core) skipToTrimPoint(committed configuration) {
	c.stored.commitIndex = max(c.stored.commitIndex, c.stored.log.GetFirstIndex()-1)
	c.membership.uncommittedConfigurations = nil
	c.membership.loadUncommittedConfigurations()
	if committed.version > c.stored.saved.configuration.version {
		c.driver.setConfiguration(committed)
	}
	c.stored.saveState()
}
