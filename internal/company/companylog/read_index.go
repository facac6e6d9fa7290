package companylog

import (
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
)

// readTracker numbers the reads of one node.
// A node has one readRequest outstanding, for all its reads
// up to a sequence number. The leader answers with its commit index once a
// majority has answered a heartbeat round that started after the request arrived.
type readTracker struct {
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
	// startupAppliedIndex was applied when the startup read was requested.
	startupAppliedIndex uint64
}

func (r *readTracker) requireStartupRead(appliedIndex uint64) {
	r.requested++
	r.startupSequence, r.startupAppliedIndex = r.requested, appliedIndex
	r.sent = r.confirmed
}

func (r *readTracker) hasStartupIndex() bool { return r.confirmed >= r.startupSequence }

// takeRequest returns the sequence number to ask the leader of term for, or zero. It repeats a request that is
// older than retryInterval.
func (r *readTracker) takeRequest(now time.Time, term uint64, retryInterval time.Duration) uint64 {
	if r.requested == r.confirmed ||
		r.sent != r.confirmed && r.sentTerm == term && now.Sub(r.sentTime) < retryInterval {
		return 0
	}
	r.sent, r.highestSent = r.requested, r.requested
	r.sentTerm, r.sentTime = term, now
	return r.sent
}

func (r *readTracker) recordReply(sequence, index uint64) {
	if sequence <= r.confirmed || sequence > r.highestSent {
		return
	}
	if !r.hasStartupIndex() {
		r.startupIndex = index
	}
	// A repeated request for later reads may have been ignored as a duplicate.
	r.confirmed, r.sent = sequence, sequence
	r.index = max(r.index, index)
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

// isReady reports whether the node can answer clients. A removed node cannot,
// because its state no longer advances.
func (c *Core) isReady() bool {
	return c.reads.hasStartupIndex() && c.applies.appliedIndex >= c.reads.startupIndex && c.states.isConfirmed() &&
		c.saved.configuration.findMember(c.options.NodeName) >= 0
}

// advanceReads sends the next readRequest, or repeats one that may be lost.
func (c *Core) advanceReads() {
	leader := c.election.leader
	if c.leadership != nil {
		leader = c.options.NodeName
	}
	if leader == "" || c.diskState == diskEmpty {
		return
	}
	if sequence := c.reads.takeRequest(c.now, c.saved.Term, c.options.HeartbeatInterval); sequence != 0 {
		c.sendMessage(leader, &readRequest{c.incarnation, sequence})
	}
}

func (c *Core) handleReadReply(reply *readReply) {
	if reply.incarnation != c.incarnation {
		return
	}
	c.reads.recordReply(reply.sequence, reply.index)
	c.checkStartupIndex()
}

// checkStartupIndex waits for isLogAccepted, because ErrLogDiverged takes precedence.
func (c *Core) checkStartupIndex() {
	if r := &c.reads; c.isLogAccepted && r.hasStartupIndex() && r.startupAppliedIndex > r.startupIndex {
		c.fail(fmt.Errorf("%w: it has applied log index %d, but the company has committed only %d",
			ErrStateDiverged, r.startupAppliedIndex, r.startupIndex))
	}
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
		if follower := l.findPeer(read.from); follower != nil && follower.queue.sentCommitIndex < c.commitIndex {
			c.sendHeartbeat(follower, 0)
		}
		c.sendMessage(read.from, &readReply{read.readRequest, c.commitIndex})
	}
	if len(l.pendingReads) == 0 {
		l.readRoundDeadline = time.Time{}
	} else if l.pendingReads[0].round > l.round {
		c.startReadRound()
	}
}

// startReadRound asks only the eager followers while they are a recently selected quorum, because a heartbeat also
// makes the others sync and apply their queued appends. See journal/quorum-replication.md.
func (c *Core) startReadRound() {
	l, scheduler := c.leadership, &c.leadership.scheduler
	if l.isRoundNeeded || scheduler.selectionIndex != 0 || !c.now.Before(scheduler.nextSelectionTime) {
		l.isRoundNeeded = true
		return
	}
	l.round++
	l.readRoundDeadline = c.now.Add(max(minOverdueDelay, overdueFactor*scheduler.meanLatency))
	for _, follower := range l.peers {
		if follower.queue.isEager {
			c.sendHeartbeat(follower, l.round)
		}
	}
}

// checkReadRound repeats an overdue round with all followers, who also get the next ones until a selection has ended.
func (c *Core) checkReadRound() {
	if l := c.leadership; hasExpired(l.readRoundDeadline, c.now) {
		l.isRoundNeeded, l.scheduler.nextSelectionTime = true, c.now
	}
}
