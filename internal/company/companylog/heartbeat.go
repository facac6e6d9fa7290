package companylog

func (l *leadership) sendHeartbeats() {
	l.round++
	l.isRoundNeeded = false
	l.updateReplicatedIndex()
	for _, follower := range l.peers {
		l.sendHeartbeat(follower, l.round)
	}
}

// sendHeartbeat first sends the queued appends that the commit index covers.
func (l *leadership) sendHeartbeat(follower *peer, round uint64) {
	l.sendAppends(follower, follower.queue.takeAppends(l.bundleBuffer, l.stored.commitIndex))
	m := &heartbeat{
		term:                l.stored.saved.Term,
		leaderID:            l.stored.saved.replicaID,
		round:               round,
		commit:              l.stored.getLogPoint(l.stored.commitIndex),
		electionTimeout:     l.electionTimeout,
		divergedIncarnation: follower.divergedIncarnation,
		areRepliesLost:      !l.isActive(follower) && l.now.Sub(l.startTime) >= l.electionTimeout/2,
		isEstablished:       l.isEstablished,
		trimIndex:           l.applies.replicatedIndex,
		appliedIndex:        l.applies.appliedIndex,
		replicaID:           follower.replicaID,
		incarnation:         follower.incarnation,
		rejoinIndex:         follower.rejoinIndex,
	}
	m.isSyncAwaited = l.transfer != nil
	if round != 0 {
		m.lastComparison = l.comparison.lastResult
		m.comparisonIndex = max(l.comparison.index, m.lastComparison.index)
	}
	if l.stored.saved.configuration.findNode(follower.replicaID) == follower.name {
		m.match.index = l.progress.GetMatchIndex(follower.replicaID)
		if m.match.index >= l.stored.log.GetFirstIndex() {
			m.match.term = l.stored.getTerm(m.match.index)
		}
	} else if follower.diskState != diskEmpty && l.hasCommittedInTerm() {
		m.isExcluded = true
	} else {
		m.rejoinIndex = 0
	}
	follower.queue.sentCommitIndex = l.stored.commitIndex
	l.sendMessage(follower.name, m)
}

func (c *Core) handleHeartbeatReply(from string, reply *heartbeatReply) {
	l := c.driver.leadership
	if l == nil || reply.term < l.term {
		return
	}
	if reply.term > l.term {
		c.driver.adoptTerm(reply.term)
		return
	}
	follower := l.findPeer(from)
	if follower == nil || reply.round == 0 || reply.round < follower.round {
		return
	}
	if c.disk.conflictsWithFollower(reply.commit) {
		follower.divergedIncarnation = reply.incarnation
		return
	}
	hasChanged := reply.incarnation != follower.incarnation || reply.diskState != follower.diskState
	if reply.incarnation != follower.incarnation {
		follower.rejoinRound, follower.rejoinIndex = l.round+1, 0
		follower.stateReport = stateReport{}
		l.isRoundNeeded = true
	}
	follower.heartbeatReply, follower.lastContactTime = *reply, c.now
	var highestAppliedIndex uint64
	for _, other := range l.peers {
		highestAppliedIndex = max(highestAppliedIndex, other.appliedIndex)
	}
	c.compareAppliedIndex(highestAppliedIndex)
	c.driver.admitUnverifiedNodes()
	if c.driver.isLeading() && c.err == nil {
		c.driver.resumeReplication(follower, hasChanged)
	}
	if c.driver.isLeading() && c.err == nil {
		c.driver.reconcileMember(follower)
	}
}

// resumeReplication probes a follower whose state has changed or whose
// acknowledgements have stopped, as after a lost message.
func (d *engineDriver) resumeReplication(follower *peer, hasChanged bool) {
	id := follower.replicaID
	if follower.diskState == diskUnverified || d.stored.saved.configuration.findNode(id) != follower.name {
		return
	}
	if follower.diskState == diskEmpty {
		engineHost{d}.SendSnapshot(id)
		return
	}
	matchIndex := d.engine.GetMatchIndex(id)
	if hasChanged {
		follower.queue.backlog = backlog{}
	}
	isStalled := matchIndex == follower.progressIndex && len(follower.queue.backlog.messages) == 0 &&
		d.now.Sub(follower.progressTime) >= d.options.HeartbeatInterval/2
	if hasChanged || isStalled || matchIndex != follower.progressIndex {
		follower.progressIndex, follower.progressTime = matchIndex, d.now
	}
	if hasChanged || isStalled {
		d.callEngine(func() { d.engine.Retransmit(id) })
	}
}
