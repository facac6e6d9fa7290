package companylog

// handleLeaderLoss starts a staggered election, led by target.successor if it is not empty.
func (c *Core) handleLeaderLoss(target handover) {
	for _, preVote := range c.election.recordLeaderLoss(target) {
		c.handlePreVoteRequest(preVote.from, preVote.request)
	}
	if !c.now.Before(c.election.timer.deadline) {
		c.election.handleElectionTimeout(c.driver.engine != nil)
	}
}

func (c *Core) handlePreVoteRequest(from string, request *preVoteRequest) {
	if c.disk.state == diskEmpty {
		return
	}
	if c.disk.conflictsWith(request.commit) {
		c.recordRefusal(from, errConflictingLogs)
		return
	}
	c.driver.adoptConfiguration(request.configuration)
	c.election.answerPreVote(from, request, c.driver.isLeading())
}

func (c *Core) handlePreVoteReply(from string, reply *preVoteReply) {
	if !c.election.acceptPreVoteReply(from, reply) {
		return
	}
	if reply.term > c.stored.saved.Term || reply.configuration.version > c.stored.saved.configuration.version {
		c.driver.adoptConfiguration(reply.configuration)
		if reply.term > c.stored.saved.Term {
			c.driver.adoptTerm(reply.term)
		}
		return
	}
	if c.election.recordPreVote(reply) {
		c.driver.startCampaign()
	}
}
