package companylog

import (
	"encoding/binary"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

// engineDriver owns the engine, and makes the other parts follow its status.
type engineDriver struct {
	baseParts
	election *elector

	// engine is nil while the disk is empty, and during a repair.
	engine local.Engine
	// leadership is nil unless the engine leads.
	leadership *leadership
	// sender is the origin of the engine message being handled.
	sender messageSender
}

type messageSender struct {
	node       string
	replicaID  local.ReplicaID
	campaignID uint64
}

func (d *engineDriver) isLeading() bool { return d.leadership != nil }

func (d *engineDriver) startCampaign() {
	d.sender = messageSender{campaignID: d.election.campaign.id}
	d.callEngine(d.engine.Campaign)
}

// restartEngine replaces the engine with a follower that starts from the saved state.
func (d *engineDriver) restartEngine() {
	d.election.campaign = nil
	d.membership.loadSavedConfiguration()
	d.callEngine(func() {
		engine, err := d.options.Engine.New(local.Config{
			ID:               d.stored.saved.replicaID,
			Host:             engineHost{d},
			HardState:        d.stored.saved.HardState,
			CommitIndex:      d.stored.commitIndex,
			Membership:       d.membership.Membership,
			MaxMessageBytes:  maxBatchBytes,
			MaxInflightBytes: maxInflightBytes,
		})
		d.engine = engine
		d.fail(err)
	})
}

// callEngine runs call, which uses the engine, and reacts to its new status.
func (d *engineDriver) callEngine(call func()) {
	if d.err != nil {
		return
	}
	defer func() {
		if d.err != nil {
			_ = recover() // an engine can panic once its log has failed
		}
	}()
	call()
	for d.err == nil {
		status := d.engine.GetStatus()
		switch {
		case status.IsLeader && !d.isLeading():
			d.beginLeadership()
		case !status.IsLeader && d.isLeading():
			d.endLeadership()
		case status.CommitIndex > d.stored.commitIndex:
			d.advanceCommitIndex(status.CommitIndex)
		default:
			return
		}
	}
}

func (d *engineDriver) beginLeadership() {
	d.leadership = &leadership{
		peerTracker: peerTracker{baseParts: d.baseParts}, progress: d.engine, term: d.stored.saved.Term, startTime: d.now,
		selector:   placement.Selector{IneffectiveTransferCount: d.election.handover.ineffectiveTransferCount},
		wasNamed:   d.election.handover.isNamed && d.election.handover.successor == d.options.NodeName,
		scheduler:  appendScheduler{heartbeatInterval: d.options.HeartbeatInterval},
		comparison: stateComparison{isRequested: true},
	}
	d.leadership.updateElectionTimeout()
	d.election.electionState = electionState{challenge: d.election.challenge + 1}
	d.logger.Info("elected leader", "term", d.stored.saved.Term)
	d.leadership.updatePeers()
}

// endLeadership tells the members to elect another leader at once.
func (d *engineDriver) endLeadership() {
	l := d.leadership
	d.logger.Info("no longer the leader", "term", l.term)
	m := &resignation{term: l.term}
	if l.transfer != nil {
		m.handover = l.transfer.handover
	}
	for _, follower := range l.peers {
		d.sendMessage(follower.name, m)
	}
	d.leadership = nil
	d.election.postponed = nil
	d.election.scheduleElection(l.electionTimeout / 2)
}

func (d *engineDriver) advanceCommitIndex(index uint64) {
	d.stored.commitIndex = index
	for len(d.membership.uncommittedConfigurations) > 0 && d.membership.uncommittedConfigurations[0].index <= index {
		next := d.membership.uncommittedConfigurations[0].configuration
		d.membership.uncommittedConfigurations = d.membership.uncommittedConfigurations[1:]
		if next.version > d.stored.saved.configuration.version {
			d.setConfiguration(next)
			d.engine.SetMembership(d.membership.Membership)
		}
	}
	d.disk.checkRejoinProgress()
}

func (d *engineDriver) setConfiguration(next configuration) {
	d.stored.saved.configuration = next
	d.membership.loadSavedConfiguration()
	d.stored.saveState()
	d.logger.Info("company membership changed", "version", next.version, "voters", d.membership.Voters,
		"outgoing_voters", d.membership.OutgoingVoters, "learners", d.membership.Learners)
	if d.isLeading() {
		d.leadership.updatePeers()
	}
	d.disk.deleteReplacedLog()
}

// adoptConfiguration switches a node that does not lead to a newer committed configuration.
func (d *engineDriver) adoptConfiguration(committed configuration) {
	if committed.version > d.stored.saved.configuration.version && !d.isLeading() {
		d.setConfiguration(committed)
		d.restartEngine()
	}
}

// adoptTerm makes this node a follower, with no leader, of a higher term.
func (d *engineDriver) adoptTerm(term uint64) {
	engineHost{d}.SaveHardState(local.HardState{Term: term})
	d.restartEngine()
}

func (d *engineDriver) followLeader(leader local.ReplicaID, term, commitIndex uint64) {
	d.callEngine(func() { d.engine.Follow(leader, term, commitIndex) })
}

func (d *engineDriver) proposeEntry(kind local.EntryKind, data []byte) error {
	l := d.leadership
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
	proposal := pendingProposal{d.stored.log.GetLastIndex() + 1, len(data) + entryOverheadBytes}
	l.scheduler.recordProposal(d.now, proposal.index, len(data))
	var err error
	d.callEngine(func() { err = d.engine.Propose(kind, data) })
	if err == nil {
		l.pendingProposals = append(l.pendingProposals, proposal)
		l.pendingBytes += proposal.byteCount
	}
	return err
}

// proposeConfiguration ignores a refusal, because every caller is retried.
func (d *engineDriver) proposeConfiguration(next configuration) {
	_ = d.proposeEntry(local.EntryMembership, appendConfiguration(nil, next))
}

// proposeSeed proposes the seed entry, unless the leader's log has one.
func (d *engineDriver) proposeSeed() {
	if d.stored.getLogPoint(d.stored.log.GetLastIndex()).digest == 0 {
		seed := binary.LittleEndian.AppendUint64(nil, d.generateNonce())
		d.callEngine(func() { d.fail(d.engine.Propose(local.EntryNoop, seed)) })
	}
}

// handleEngineMessage applies the voting rules to a message for the engine.
func (d *engineDriver) handleEngineMessage(from string, m *engineMessage) {
	if d.disk.state == diskEmpty || m.To != d.stored.saved.replicaID || m.Term < d.stored.saved.Term {
		return
	}
	switch m.Kind {
	case local.MessageVoteRequest:
		if d.isLeading() || !d.election.acceptVoteRequest(from, m) {
			return
		}
	case local.MessageVote:
		d.handleVote(from, m)
		return
	case local.MessageAppend, local.MessageAppendReply:
		// An admission holds for one term.
		if d.disk.state == diskUnverified || d.disk.state == diskAdmitted && m.Term != d.stored.saved.Term {
			return
		}
		if m.Term <= d.election.resignedTerm || d.conflictsWithMessage(m) {
			return
		}
	}
	d.deliverToEngine(from, m)
	if m.Kind == local.MessageAppend && !d.isLeading() {
		d.election.recordLeaderContact(from)
	} else if m.Kind == local.MessageAppendReply && d.isLeading() {
		if follower := d.leadership.findPeer(from); follower != nil {
			follower.lastContactTime = d.now
		}
	}
}

// handleVote passes a verified vote to the engine at once, and an unverified one
// only when a majority plus one has voted.
func (d *engineDriver) handleVote(from string, vote *engineMessage) {
	current := d.election.campaign
	if current == nil || !current.isVoting || vote.campaignID != current.id {
		return
	}
	current.votes[vote.From] = vote.isVerified
	if vote.isVerified {
		d.deliverToEngine(from, vote)
	} else if len(current.heldVotes) < maxHeldMessages {
		current.heldVotes = append(current.heldVotes, heldVote{from, vote})
	}
	for _, held := range d.election.releaseHeldVotes(current) {
		d.deliverToEngine(held.from, held.vote)
	}
}

// conflictsWithMessage compares the digests in an append or its reply with the log.
func (d *engineDriver) conflictsWithMessage(m *engineMessage) bool {
	if m.Kind == local.MessageAppend {
		return d.disk.conflictsWith(m.points[0]) || d.disk.conflictsWith(m.points[1])
	}
	return d.isLeading() && m.Term == d.stored.saved.Term && d.disk.conflictsWithFollower(m.points[0])
}

func (d *engineDriver) deliverToEngine(from string, m *engineMessage) {
	d.sender = messageSender{from, m.From, m.campaignID}
	d.callEngine(func() {
		if err := d.engine.Receive(m.Message); err != nil {
			d.recordRefusal(from, err)
		}
	})
}

// findNode returns the node that has replica id, or "". A lagging node also
// answers a sender that its configuration does not list yet.
func (d *engineDriver) findNode(id local.ReplicaID) string {
	switch id {
	case d.stored.saved.replicaID:
		return d.options.NodeName
	case d.sender.replicaID:
		return d.sender.node
	}
	return d.stored.saved.configuration.findNode(id)
}
