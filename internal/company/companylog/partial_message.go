package companylog

import (
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
)

// messageTimeoutFactor times Options.ElectionTimeout is the initial limit on the transfer of one message.
const messageTimeoutFactor = 10

// retentionFactor times the message timeout is how long that timeout is kept for the slow messages of another node.
const retentionFactor = 5

// NotifyPartialMessage reports that more bytes of an incomplete message from node have arrived. The heartbeats or
// their replies wait behind that message, so its bytes postpone the failure detection at both ends. They confirm
// no heartbeat round, and therefore no read.
//
// Either end gives up the other if a message exceeds a timeout, because another leader may have faster links. That
// timeout doubles each time, so that a large message is eventually delivered if all links are slow.
func (c *Core) NotifyPartialMessage(node string) {
	if !c.beginStep() {
		return
	}
	c.recordSlowTransfer(node)
	if follower := c.leadership.findPeer(node); follower != nil {
		c.extendFollowerContact(follower)
	}
	e := &c.election
	if node != e.leader {
		return
	}
	// The cap keeps a pause of this process from counting.
	e.partialMessageDuration += min(c.now.Sub(e.lastContactTime), c.getLeaderTimeout())
	timeout := c.getMessageTimeout()
	if e.partialMessageDuration > timeout {
		c.logger.Warn("a message from the leader is arriving too slowly", "leader", node, "timeout", timeout)
		c.doubleMessageTimeout(node)
		c.handleLeaderLoss(handover{})
	} else {
		e.lastContactTime = c.now
		c.scheduleElection(c.getLeaderTimeout() + c.getStaggerDelay(node))
		c.sendMessage(node, &heartbeatReply{term: c.saved.Term})
	}
	c.finishStep()
}

func (c *Core) getMessageTimeout() time.Duration {
	return messageTimeoutFactor * c.options.ElectionTimeout << c.timer.messageTimeoutCount
}

func (c *Core) doubleMessageTimeout(sender string) {
	t := &c.timer
	if t.messageTimeoutCount == 0 {
		t.onlySlowNode = sender
	} else if sender != t.onlySlowNode {
		t.onlySlowNode = ""
	}
	t.messageTimeoutCount++
}

// recordSlowTransfer restores the initial message timeout if no message has been slow for a while. That interval
// exceeds the last transfer's duration, because a resent request first crosses a link that this node does not observe.
// It is longer if sender is not the only node that has timed out: replacing a leader has then not helped, and the
// message may be a client's retry.
func (c *Core) recordSlowTransfer(sender string) {
	t, timeout := &c.timer, c.getMessageTimeout()
	idleDuration, transferDuration := c.now.Sub(t.transferEndTime), t.transferEndTime.Sub(t.transferStartTime)
	retention := retentionFactor * timeout
	if sender == t.onlySlowNode {
		retention = min(max(timeout, transferDuration*3/2), 4*timeout)
	}
	if idleDuration > retention {
		t.messageTimeoutCount = 0
	}
	if idleDuration > c.options.ElectionTimeout {
		t.transferStartTime = c.now
	}
	t.transferEndTime = c.now
}

// extendFollowerContact counts an incomplete message as contact with follower, until the message timeout expires.
func (c *Core) extendFollowerContact(follower *peer) {
	if follower.partialMessageTimeout == 0 {
		follower.partialMessageStartTime, follower.partialMessageTimeout = c.now, c.getMessageTimeout()
	}
	if c.now.Sub(follower.partialMessageStartTime) <= follower.partialMessageTimeout {
		follower.lastContactTime = c.now
	} else if follower.partialMessageTimeout == c.getMessageTimeout() {
		c.logger.Warn("a message from a follower is arriving too slowly",
			"follower", follower.name, "timeout", follower.partialMessageTimeout)
		c.doubleMessageTimeout(follower.name)
	}
}

// isQuorumDelayedByTransfers reports whether no quorum has sent a complete reply within the election timeout.
func (c *Core) isQuorumDelayedByTransfers() bool {
	return !c.hasRecoveryQuorum(func(id local.ReplicaID) (bool, bool) {
		follower := c.findPeerByID(id)
		return follower == nil || c.now.Sub(follower.lastReplyTime) < c.leadership.electionTimeout, true
	})
}

// penalizeSlowLinks runs when a leadership ends. A slow link shows only under a leader's load, so without a penalty
// a preferred node would take the role back.
func (c *Core) penalizeSlowLinks() {
	if c.now.Sub(c.leadership.slowQuorumTime) < c.getMessageTimeout() {
		c.monitor.StartPenalty(c.now, c.options.ElectionTimeout)
	}
}
