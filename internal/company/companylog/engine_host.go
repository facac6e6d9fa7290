package companylog

import (
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/local"
)

type configurationEntry struct {
	index         uint64
	configuration configuration
}

type messageSender struct {
	node       string
	replicaID  local.ReplicaID
	campaignID uint64
}

// restartEngine replaces the engine with a follower that starts from the saved state.
func (c *Core) restartEngine() {
	c.election.campaign = nil
	c.membership = c.saved.configuration.buildMembership()
	c.monitor.SetNodes(c.saved.configuration.listNames(), c.saved.configuration.listReadReplicas()...)
	c.callEngine(func() {
		engine, err := c.options.Engine.New(local.Config{
			ID:               c.saved.replicaID,
			Host:             engineHost{c},
			HardState:        c.saved.HardState,
			CommitIndex:      c.commitIndex,
			Membership:       c.membership,
			MaxMessageBytes:  maxBatchBytes,
			MaxInflightBytes: maxInflightBytes,
		})
		c.engine = engine
		c.fail(err)
	})
}

// callEngine runs call, which uses the engine, and reacts to its new status.
func (c *Core) callEngine(call func()) {
	if c.err != nil {
		return
	}
	defer func() {
		if c.err != nil {
			_ = recover() // an engine can panic once its log has failed
		}
	}()
	call()
	for c.err == nil {
		status := c.engine.GetStatus()
		switch {
		case status.IsLeader && c.leadership == nil:
			c.beginLeadership()
		case !status.IsLeader && c.leadership != nil:
			c.endLeadership()
		case status.CommitIndex > c.commitIndex:
			c.advanceCommitIndex(status.CommitIndex)
		default:
			return
		}
	}
}

func (c *Core) advanceCommitIndex(index uint64) {
	c.commitIndex = index
	for len(c.uncommittedConfigurations) > 0 && c.uncommittedConfigurations[0].index <= index {
		next := c.uncommittedConfigurations[0].configuration
		c.uncommittedConfigurations = c.uncommittedConfigurations[1:]
		if next.version > c.saved.configuration.version {
			c.setConfiguration(next)
			c.engine.SetMembership(c.membership)
		}
	}
	c.checkRejoinProgress()
}

func (c *Core) setConfiguration(next configuration) {
	c.saved.configuration = next
	c.membership = next.buildMembership()
	c.monitor.SetNodes(next.listNames(), next.listReadReplicas()...)
	c.saveState()
	c.logger.Info("company membership changed", "version", next.version, "voters", c.membership.Voters,
		"outgoing_voters", c.membership.OutgoingVoters, "learners", c.membership.Learners)
	if c.leadership != nil {
		c.updatePeers()
	}
	c.deleteReplacedLog()
}

// adoptConfiguration switches a node that does not lead to a newer committed configuration.
func (c *Core) adoptConfiguration(committed configuration) {
	if committed.version > c.saved.configuration.version && c.leadership == nil {
		c.setConfiguration(committed)
		c.restartEngine()
	}
}

// adoptTerm makes this node a follower, with no leader, of a higher term.
func (c *Core) adoptTerm(term uint64) {
	engineHost{c}.SaveHardState(local.HardState{Term: term})
	c.restartEngine()
}

func (c *Core) saveState() {
	c.saved.commit = c.getCommitPoint()
	c.fail(c.log.SetHardState(encodeSavedState(&c.saved)))
	c.syncs.isNeeded = true
}

func (c *Core) getTerm(index uint64) uint64 {
	term, err := c.log.GetTerm(index)
	if err != nil {
		c.fail(fmt.Errorf("get term at index %d: %w", index, err))
	}
	return term
}

// hasEntry reports whether the log holds, or was trimmed exactly to, entry.
func (c *Core) hasEntry(entry position) bool {
	return c.coversIndex(entry.index) && c.getTerm(entry.index) == entry.term
}

func (c *Core) recordConfigurationEntry(index uint64, data []byte) {
	reader := codec.NewReader(data)
	decoded := readConfiguration(reader)
	if err := reader.Finish(); err != nil {
		c.fail(fmt.Errorf("decode the membership entry at index %d: %w", index, err))
	}
	c.uncommittedConfigurations = append(c.uncommittedConfigurations, configurationEntry{index, decoded})
}

// handleEngineMessage applies the voting rules to a message for the engine.
func (c *Core) handleEngineMessage(from string, m *engineMessage) {
	if c.diskState == diskEmpty || m.To != c.saved.replicaID || m.Term < c.saved.Term {
		return
	}
	switch m.Kind {
	case local.MessageVoteRequest:
		if !c.acceptVoteRequest(from, m) {
			return
		}
	case local.MessageVote:
		c.handleVote(from, m)
		return
	case local.MessageAppend, local.MessageAppendReply:
		// An admission holds for one term.
		if c.diskState == diskUnverified || c.diskState == diskAdmitted && m.Term != c.saved.Term {
			return
		}
		if m.Term <= c.election.resignedTerm || c.conflictsWithMessage(m) {
			return
		}
	}
	c.deliverToEngine(from, m)
	if m.Kind == local.MessageAppend && c.leadership == nil {
		c.recordLeaderContact(from)
	} else if m.Kind == local.MessageAppendReply && c.leadership != nil {
		if follower := c.leadership.findPeer(from); follower != nil {
			follower.lastContactTime = c.now
		}
	}
}

// conflictsWithMessage compares the digests in an append or its reply with the log.
func (c *Core) conflictsWithMessage(m *engineMessage) bool {
	if m.Kind == local.MessageAppend {
		return c.conflictsWith(m.points[0]) || c.conflictsWith(m.points[1])
	}
	return c.leadership != nil && m.Term == c.saved.Term && c.conflictsWithFollower(m.points[0])
}

func (c *Core) deliverToEngine(from string, m *engineMessage) {
	c.sender = messageSender{from, m.From, m.campaignID}
	c.callEngine(func() {
		if err := c.engine.Receive(m.Message); err != nil {
			c.recordRefusal(from, err)
		}
	})
}

// engineHost implements local.Host.
type engineHost struct{ core *Core }

func (h engineHost) GetFirstIndex() uint64       { return h.core.log.GetFirstIndex() }
func (h engineHost) GetLastIndex() uint64        { return h.core.log.GetLastIndex() }
func (h engineHost) GetTerm(index uint64) uint64 { return h.core.getTerm(index) }

func (h engineHost) ReadEntries(start, end uint64, maxBytes int) ([]local.Entry, error) {
	stored, err := h.core.log.ReadEntries(start, end, uint64(maxBytes))
	if err != nil {
		h.core.fail(fmt.Errorf("read entries [%d, %d): %w", start, end, err))
		return nil, err
	}
	entries := make([]local.Entry, len(stored))
	for i, entry := range stored {
		entries[i] = local.Entry{
			Index: entry.Index,
			Term:  entry.Term,
			Kind:  local.EntryKind(entry.Kind),
			Data:  entry.Data,
		}
	}
	return entries, nil
}

func (h engineHost) Append(entries []local.Entry) {
	c := h.core
	if len(entries) == 0 || c.err != nil {
		return
	}
	firstIndex := entries[0].Index
	if firstIndex <= c.commitIndex {
		panic(fmt.Sprintf("engine overwrites index %d at commit index %d", firstIndex, c.commitIndex))
	}
	c.uncommittedConfigurations = slices.DeleteFunc(c.uncommittedConfigurations,
		func(entry configurationEntry) bool { return entry.index >= firstIndex })
	stored := c.entryBuffer[:0]
	digest := c.getLogPoint(firstIndex - 1).digest
	for _, entry := range entries {
		digest = computeDigest(digest, entry)
		stored = append(stored, convertToStoredEntry(entry, digest))
		if entry.Kind == local.EntryRecord && len(c.appended) < maxAppendedEntries {
			c.appended = append(c.appended, Entry{Index: entry.Index, Data: entry.Data, Digest: digest})
		}
		c.requestSync(len(entry.Data))
		if entry.Kind == local.EntryMembership {
			c.recordConfigurationEntry(entry.Index, entry.Data)
			c.syncs.requireMarker()
		}
	}
	c.fail(c.log.Append(stored))
	clear(stored)
	c.entryBuffer = stored
	c.syncs.recordTruncation(firstIndex - 1)
}

func (h engineHost) SaveHardState(state local.HardState) {
	c := h.core
	if state.Term > c.saved.Term {
		c.election.clearLeader()
		if c.diskState == diskAdmitted {
			c.diskState = diskUnverified
		}
	}
	c.saved.HardState = state
	c.saveState()
}

func (h engineHost) Send(sent local.Message) {
	c := h.core
	node := c.findNode(sent.To)
	if node == "" {
		return
	}
	wrapped := &engineMessage{Message: sent}
	switch sent.Kind {
	case local.MessageVoteRequest:
		if c.authorizeVoteRequest(wrapped) {
			c.sendMessage(node, wrapped)
		}
	case local.MessageVote:
		wrapped.campaignID, wrapped.isVerified = c.sender.campaignID, c.getReportedDiskState() == diskVerified
		c.sendAfterSync(node, wrapped)
	case local.MessageAppend:
		if follower := c.leadership.findPeer(node); follower != nil {
			follower.queue.enqueue(wrapped, c.commitIndex)
		} else if e := &c.election; c.leadership == nil && (len(e.heldAppends) > 0 || wrapped.countEntryBytes() > 0) {
			e.heldAppends = append(e.heldAppends, sent)
		} else {
			c.sendMessage(node, wrapped)
		}
	case local.MessageAppendReply:
		wrapped.points[0] = c.getLogPoint(c.commitIndex)
		c.sendAfterSync(node, wrapped)
	}
}

func (h engineHost) SendSnapshot(to local.ReplicaID) {
	c := h.core
	node := c.findNode(to)
	if node == "" {
		return
	}
	trimPoint := c.log.GetSnapshot()
	m := &snapshot{
		term: c.saved.Term, replicaID: to,
		trimPoint: c.getLogPoint(trimPoint.Index), configuration: c.saved.configuration,
	}
	if c.leadership != nil {
		m.leaderID = c.saved.replicaID
		if follower := c.leadership.findPeer(node); follower != nil {
			follower.retainedIndex = trimPoint.Index
			c.updateReplicatedIndex()
		}
	}
	c.sendMessage(node, m)
}

func (h engineHost) IsElectionQuorum(hasVoted func(local.ReplicaID) bool) bool {
	current := h.core.election.campaign
	return current != nil && h.core.hasEvidenceQuorum(func(id local.ReplicaID) diskEvidence {
		if !hasVoted(id) {
			return evidenceNone
		}
		return current.getVoteEvidence(id)
	})
}

// findNode returns the node that has replica id, or "". A lagging node also
// answers a sender that its configuration does not list yet.
func (c *Core) findNode(id local.ReplicaID) string {
	switch id {
	case c.saved.replicaID:
		return c.options.NodeName
	case c.sender.replicaID:
		return c.sender.node
	}
	return c.saved.configuration.findNode(id)
}
