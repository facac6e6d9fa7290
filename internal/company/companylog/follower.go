package companylog

import (
	"math"

	"github.com/nerova-freight/ledger/consensus/local"
)

func (c *Core) handleHeartbeat(from string, m *heartbeat) {
	if m.term < c.saved.Term {
		c.sendMessage(from, &heartbeatReply{term: c.saved.Term}) // deposes the sender
		return
	}
	if m.term <= c.election.resignedTerm || !c.checkLeaderDigests(from, m) {
		return
	}
	if c.diskState != diskEmpty {
		c.followHeartbeat(m)
	}
	if c.err != nil {
		return
	}
	c.election.timeout = m.electionTimeout
	c.recordLeaderContact(from)
	c.election.isLeaderEstablished = m.isEstablished
	if m.isSyncAwaited && !c.syncs.deferredDeadline.IsZero() {
		c.syncs.isNeeded = true
	}
	c.applies.replicatedIndex, c.applies.announcedIndex = m.trimIndex, m.commit.index
	if m.round != 0 {
		c.election.recordUnheard(m.isUnheard)
		c.applies.leaderAppliedIndex = m.appliedIndex
		c.checkFollowerLag()
		if m.incarnation == c.incarnation {
			c.isLogAccepted = true
			c.checkStartupIndex()
			c.fail(c.states.checkResult(m.lastComparison))
		}
		c.states.isUncontested = m.appliedIndex == 0 && m.lastComparison.verdict == verdictNone &&
			c.applies.appliedIndex <= m.commit.index
		c.sendMessage(from, c.buildHeartbeatReply(m))
		c.states.requestedIndex = m.comparisonIndex
		c.sendStateReport()
	}
}

func (c *Core) buildHeartbeatReply(m *heartbeat) *heartbeatReply {
	reply := &heartbeatReply{
		term: m.term, round: m.round, replicaID: c.saved.replicaID, incarnation: c.incarnation,
		diskState: c.getReportedDiskState(), appliedIndex: c.applies.appliedIndex, firstStateIndex: c.states.firstIndex,
		isServing: c.isServing(), hasOutdatedState: c.hasOutdatedState() || c.repair.isActive(),
	}
	if c.diskState != diskEmpty {
		reply.commit = c.getCommitPoint()
	}
	return reply
}

func (c *Core) sendStateReport() {
	if report := c.states.takeRequestedReport(); report != nil && c.election.leader != "" {
		c.sendMessage(c.election.leader, new(c.addCopyFlag(*report)))
	}
}

func (c *Core) followHeartbeat(m *heartbeat) {
	isAddressee := m.replicaID == c.saved.replicaID
	var commitIndex uint64
	if isAddressee {
		c.checkLogAgainstLeader(m)
		if m.match.term != 0 {
			commitIndex = min(m.match.index, m.commit.index)
		}
	}
	// An entry of the leader's own term proves that the whole prefix matches.
	if m.commit.term == m.term && c.hasEntry(m.commit.position) {
		commitIndex = m.commit.index
	}
	c.followLeader(m.leaderID, m.term, commitIndex)
	if isAddressee && c.err == nil && !c.repair.isActive() {
		c.acceptAdmission(m)
	}
}

func (c *Core) followLeader(leader local.ReplicaID, term, commitIndex uint64) {
	c.callEngine(func() { c.engine.Follow(leader, term, commitIndex) })
}

func (c *Core) handleSnapshot(from string, m *snapshot) {
	if m.replicaID != c.saved.replicaID || m.term < c.saved.Term || c.conflictsWith(m.trimPoint) {
		return
	}
	if m.leaderID == 0 {
		c.handleVoterSnapshot(m)
		return
	}
	switch {
	case c.diskState == diskEmpty:
		c.createLog()
		c.saved.Term = m.term
		c.resetLog(m)
	case c.diskState == diskUnverified, c.diskState == diskAdmitted && m.term != c.saved.Term:
		return
	case m.trimPoint.index <= c.commitIndex || c.hasEntry(m.trimPoint.position):
		c.followLeader(m.leaderID, m.term, m.trimPoint.index)
		c.adoptConfiguration(m.configuration)
	case c.hasApplicableEntries():
		// The leader's state may need a repair from these entries, so they are applied first. It repeats the message.
	default:
		c.followLeader(m.leaderID, m.term, 0)
		c.resetLog(m)
	}
	c.recordLeaderContact(from)
}

// handleVoterSnapshot lets a candidate skip the committed entries that a voter
// has trimmed, and campaign again.
func (c *Core) handleVoterSnapshot(m *snapshot) {
	if c.election.campaign != nil && m.term == c.saved.Term && m.trimPoint.index > c.commitIndex &&
		!c.hasApplicableEntries() {
		c.resetLog(m)
		c.shortenElectionTimeout()
	}
}

// resetLog restarts the log after the leader's trim point. The node accepts
// entries from there while its state machine is restored, so the leader's
// further trimming cannot make it start again.
func (c *Core) resetLog(m *snapshot) {
	c.logger.Info("restarting the company log at the leader's trim point", "index", m.trimPoint.index)
	c.replaceLogPrefix(m.trimPoint)
	c.skipToTrimPoint(m.configuration)
	c.restartEngine()
	c.checkRejoinProgress()
}

// replaceLogPrefix moves the trim point to a committed entry that the log lacks.
func (c *Core) replaceLogPrefix(trimPoint logPoint) {
	if c.options.Engine.HasIndependentSlots && trimPoint.index < c.log.GetLastIndex() {
		c.fail(c.log.Trim(trimPoint.toSnapshot()))
		// The digests of the remaining entries covered the replaced ones.
		suffix, _ := engineHost{c}.ReadEntries(trimPoint.index+1, c.log.GetLastIndex()+1, math.MaxInt) // sets c.err
		engineHost{c}.Append(suffix)
	} else {
		c.fail(c.log.Reset(trimPoint.toSnapshot()))
	}
}

// skipToTrimPoint treats the trimmed entries as committed. committed is a configuration that covers them.
func (c *Core) skipToTrimPoint(committed configuration) {
	c.commitIndex = max(c.commitIndex, c.log.GetFirstIndex()-1)
	c.uncommittedConfigurations = nil
	c.loadUncommittedConfigurations()
	if committed.version > c.saved.configuration.version {
		c.setConfiguration(committed)
	}
	c.saveState()
}
