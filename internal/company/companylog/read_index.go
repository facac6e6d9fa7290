package companylog

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
)

// Reads are numbered. A node has one readRequest outstanding, for all its reads
// up to a sequence number. The leader answers with its commit index once a
// majority has answered a heartbeat round that started after the request arrived.
type readState struct {
	// requested >= sent >= confirmed are sequence numbers.
	requested, sent, confirmed uint64
	// highestSent never decreases, unlike sent.
	highestSent uint64
	// index is a valid read index for every read up to confirmed.
	index    uint64
	sentTerm uint64
	sentTime time.Time
	// startupSequence is the read that makes the node ready, and startupIndex its result.
	startupSequence, startupIndex uint64
}

// pendingRead is a request that waits on the leader, at most one for each member.
type pendingRead struct {
	from string
	readRequest
	round uint64
}

// RequestReadIndex starts a linearizable read and returns its sequence number.
// The request is retried until GetReadIndex covers it.
func (c *Core) RequestReadIndex() uint64 {
	c.reads.requested++
	sequence := c.reads.requested
	if c.beginStep() {
		c.finishStep()
	}
	return sequence
}

// GetReadIndex returns an index that covers every entry committed before the
// reads numbered up to sequence were requested.
func (c *Core) GetReadIndex() (sequence, index uint64) { return c.reads.confirmed, c.reads.index }

func (c *Core) requireStartupRead() {
	c.reads.requested++
	c.reads.startupSequence, c.reads.sent = c.reads.requested, c.reads.confirmed
}

// isReady reports whether the node can answer clients. A removed node cannot,
// because its state no longer advances.
func (c *Core) isReady() bool {
	return c.reads.confirmed >= c.reads.startupSequence && c.applies.appliedIndex >= c.reads.startupIndex &&
		c.saved.configuration.findMember(c.options.NodeName) >= 0
}

// advanceReads sends the next readRequest, or repeats one that may be lost.
func (c *Core) advanceReads() {
	r := &c.reads
	leader := c.election.leader
	if c.leadership != nil {
		leader = c.options.NodeName
	}
	if r.requested == r.confirmed || leader == "" || c.diskState == diskEmpty {
		return
	}
	if r.sent == r.confirmed || r.sentTerm != c.saved.Term || c.now.Sub(r.sentTime) >= c.options.HeartbeatInterval {
		r.sent, r.highestSent, r.sentTerm, r.sentTime = r.requested, r.requested, c.saved.Term, c.now
		c.sendMessage(leader, &readRequest{c.incarnation, r.sent})
	}
}

func (c *Core) handleReadReply(reply *readReply) {
	r := &c.reads
	if reply.incarnation != c.incarnation || reply.sequence <= r.confirmed || reply.sequence > r.highestSent {
		return
	}
	if r.confirmed < r.startupSequence {
		r.startupIndex = reply.index
	}
	// A repeated request for later reads may have been ignored as a duplicate.
	r.confirmed, r.sent, r.index = reply.sequence, reply.sequence, max(r.index, reply.index)
}

func (c *Core) handleReadRequest(from string, request readRequest) {
	l := c.leadership
	if l == nil || c.saved.configuration.findMember(from) < 0 ||
		slices.ContainsFunc(l.pendingReads, func(read pendingRead) bool { return read.from == from }) {
		return
	}
	l.pendingReads = append(l.pendingReads, pendingRead{from, request, l.round + 1})
}

// answerPendingReads also starts the round that the oldest waiting read needs.
func (c *Core) answerPendingReads() {
	l := c.leadership
	if len(l.pendingReads) == 0 || !c.hasCommittedInTerm() {
		return
	}
	confirmedRound := c.membership.GetQuorumIndex(func(id local.ReplicaID) uint64 {
		if round, state := c.getAnswer(id); state >= diskAdmitted {
			return round
		}
		return 0
	})
	for len(l.pendingReads) > 0 && l.pendingReads[0].round <= confirmedRound {
		read := l.pendingReads[0]
		l.pendingReads = l.pendingReads[1:]
		if follower := l.findPeer(read.from); follower != nil {
			c.sendBundle(follower)
		}
		c.sendMessage(read.from, &readReply{read.readRequest, c.commitIndex})
	}
	if len(l.pendingReads) > 0 && l.pendingReads[0].round > l.round {
		l.isRoundNeeded = true
	}
}
