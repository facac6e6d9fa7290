package companylog

import (
	"github.com/nerova-freight/ledger/consensus/local"
)

// engineHost implements local.Host.
type engineHost struct{ driver *engineDriver }

func (h engineHost) GetFirstIndex() uint64       { return h.driver.stored.log.GetFirstIndex() }
func (h engineHost) GetLastIndex() uint64        { return h.driver.stored.log.GetLastIndex() }
func (h engineHost) GetTerm(index uint64) uint64 { return h.driver.stored.getTerm(index) }

func (h engineHost) ReadEntries(start, end uint64, maxBytes int) ([]local.Entry, error) {
	return h.driver.stored.readEntries(start, end, maxBytes)
}

func (h engineHost) Append(entries []local.Entry) {
	d := h.driver
	if len(entries) > 0 && d.err == nil {
		d.membership.recordEntries(entries)
		d.stored.appendEntries(entries)
	}
}

func (h engineHost) SaveHardState(state local.HardState) {
	d := h.driver
	if state.Term > d.stored.saved.Term {
		d.election.clearLeader()
		if d.disk.state == diskAdmitted {
			d.disk.state = diskUnverified
		}
	}
	d.stored.saved.HardState = state
	d.stored.saveState()
}

func (h engineHost) Send(sent local.Message) {
	d := h.driver
	node := d.findNode(sent.To)
	if node == "" {
		return
	}
	wrapped := &engineMessage{Message: sent}
	switch sent.Kind {
	case local.MessageVoteRequest:
		if d.election.authorizeVoteRequest(wrapped) {
			d.sendMessage(node, wrapped)
		}
	case local.MessageVote:
		wrapped.campaignID, wrapped.isVerified = d.sender.campaignID, d.disk.state == diskVerified
		d.syncs.sendAfterSync(node, wrapped)
	case local.MessageAppend:
		if follower := d.leadership.findPeer(node); follower != nil {
			follower.queue.enqueue(wrapped, d.stored.commitIndex)
		} else {
			d.sendMessage(node, wrapped)
		}
	case local.MessageAppendReply:
		wrapped.points[0] = d.stored.getLogPoint(d.stored.commitIndex)
		d.syncs.sendAfterSync(node, wrapped)
	}
}

func (h engineHost) SendSnapshot(to local.ReplicaID) {
	d := h.driver
	node := d.findNode(to)
	if node == "" {
		return
	}
	trimPoint := d.stored.log.GetSnapshot()
	m := &snapshot{
		term: d.stored.saved.Term, replicaID: to,
		trimPoint: d.stored.getLogPoint(trimPoint.Index), configuration: d.stored.saved.configuration,
	}
	if d.isLeading() {
		m.leaderID = d.stored.saved.replicaID
		if follower := d.leadership.findPeer(node); follower != nil {
			follower.retainedIndex = trimPoint.Index
			d.leadership.updateReplicatedIndex()
		}
	}
	d.sendMessage(node, m)
}

func (h engineHost) IsElectionQuorum(hasVoted func(local.ReplicaID) bool) bool {
	current := h.driver.election.campaign
	return current != nil && h.driver.membership.hasRecoveryQuorum(func(id local.ReplicaID) (bool, bool) {
		return hasVoted(id), current.votes[id]
	})
}
