package companylog

// messageTimeoutFactor times Options.ElectionTimeout is the initial limit on the transfer of one message from a leader.
const messageTimeoutFactor = 10

// NotifyPartialMessage reports that more bytes of an incomplete message from node have arrived. The heartbeats or
// their replies wait behind that message, so its bytes postpone the failure detection at both ends. They confirm
// no heartbeat round, and therefore no read.
//
// A follower gives up a leader whose message exceeds a timeout, because another node may have faster links. That
// timeout doubles each time, so a message of any size is eventually delivered if all links are slow.
func (c *Core) NotifyPartialMessage(node string) {
	if !c.beginStep() {
		return
	}
	if follower := c.leadership.findPeer(node); follower != nil {
		follower.lastContactTime = c.now
	}
	e := &c.election
	if node != e.leader {
		return
	}
	// The cap keeps a pause of this process from counting.
	e.partialMessageDuration += min(c.now.Sub(e.lastContactTime), c.getLeaderTimeout())
	timeout := messageTimeoutFactor * c.options.ElectionTimeout << c.timer.messageTimeoutCount
	if e.partialMessageDuration > timeout {
		c.logger.Warn("a message from the leader is arriving too slowly", "leader", node, "timeout", timeout)
		c.timer.messageTimeoutCount++
		c.handleLeaderLoss(handover{})
	} else {
		e.lastContactTime = c.now
		c.scheduleElection(c.getLeaderTimeout() + c.getStaggerDelay(node))
		c.sendMessage(node, &heartbeatReply{term: c.saved.Term})
	}
	c.finishStep()
}
