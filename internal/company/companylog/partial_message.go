package companylog

import "time"

// maxUnextendedVoteCount votes in a row may time out in favour of other electors, whose links may be faster.
const maxUnextendedVoteCount = 4

// transferProgress tells a leader or its follower that byteCount bytes of its incomplete message arrived in duration.
type transferProgress struct {
	term, byteCount uint64
	duration        time.Duration
}

// voteProgress tells the members that the candidate of term is still receiving a vote.
type voteProgress struct{ term uint64 }

func (*transferProgress) getType() messageType { return typeTransferProgress }
func (*voteProgress) getType() messageType     { return typeVoteProgress }

func (m *transferProgress) visitFields(c *fieldCoder) {
	c.visitUints(&m.term, &m.byteCount)
	c.visitDurations(&m.duration)
}

func (m *voteProgress) visitFields(c *fieldCoder) { c.visitUints(&m.term) }

// NotifyPartialMessage reports that byteCount more bytes of an incomplete message from node have arrived in duration.
// The heartbeats or their replies wait behind that message, so its bytes postpone the failure detection at both ends,
// however long it takes. They confirm no heartbeat round, and therefore no read.
func (c *Core) NotifyPartialMessage(node string, byteCount int, duration time.Duration) {
	if !c.beginStep() {
		return
	}
	// The cap keeps a pause of either process from counting.
	progress := &transferProgress{c.saved.Term, uint64(byteCount), min(duration, c.options.ElectionTimeout)}
	if follower := c.leadership.findPeer(node); follower != nil {
		follower.lastContactTime = c.now
		c.sendMessage(node, progress)
	} else if node == c.election.leader {
		c.sendMessage(node, progress)
		c.recordLeaderTransfer(&c.getLeaderLink().inbound, progress)
	} else if c.isAwaitedElector(node) {
		c.extendVote()
	}
	c.finishStep()
}

func (c *Core) handleTransferProgress(from string, progress *transferProgress) {
	if progress.term != c.saved.Term {
		return
	}
	if follower := c.leadership.findPeer(from); follower != nil {
		follower.lastContactTime, follower.progressTime = c.now, c.now // It is neither silent nor stalled.
	} else if from == c.election.leader {
		c.recordLeaderTransfer(&c.getLeaderLink().outbound, progress)
	}
}

func (c *Core) recordLeaderTransfer(meter *transferMeter, progress *transferProgress) {
	c.election.lastContactTime = c.now
	c.scheduleElection(c.getLeaderTimeout() + c.getStaggerDelay(c.election.leader))
	meter.recordProgress(c.now, progress)
	c.probeLinksIfDue()
}

func (c *Core) isAwaitedElector(node string) bool {
	if current := c.election.campaign; current != nil && current.isVoting {
		for id := range current.preVotes {
			if c.saved.configuration.findNode(id) == node {
				return true
			}
		}
	}
	return false
}

// extendVote runs on a candidate while the entries of a vote arrive.
func (c *Core) extendVote() {
	current := c.election.campaign
	if !current.isExtended && current.hasSpareElector && c.timer.voteCount <= maxUnextendedVoteCount {
		return
	}
	current.isExtended = true
	for _, member := range c.saved.configuration.members {
		c.sendMessage(member.Name, &voteProgress{c.saved.Term})
	}
}

// handleVoteProgress keeps this node from starting or supporting another campaign.
func (c *Core) handleVoteProgress(progress *voteProgress) {
	if progress.term < c.saved.Term || c.leadership != nil || c.election.leader != "" {
		return
	}
	c.election.voteEndTime = c.now.Add(c.options.ElectionTimeout)
	if deadline := c.election.voteEndTime.Add(c.getStaggerDelay("")); deadline.After(c.timer.deadline) {
		c.timer.deadline = deadline
	}
}
