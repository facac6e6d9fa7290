package companylog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
)

// An election has two phases. In the pre-vote, which changes no state, each
// elector that has no live leader and no better log returns its challenge. The
// engine then campaigns among exactly those electors. An elector changes its
// challenge whenever it hears from a leader, and refuses a vote request that
// carries an older one.

type electionState struct {
	// leader is the other node that leads the current term, or empty.
	leader              string
	isLeaderEstablished bool
	lastContactTime     time.Time
	// voteEndTime is when a candidate that has reported a voteProgress counts as failed.
	voteEndTime time.Time
	// timeout is the election timeout that the leader last announced, or zero.
	timeout time.Duration
	// unheardCount is the number of consecutive heartbeats whose sender had not heard this node.
	unheardCount int
	// handover comes from the last leader's resignation.
	handover handover
	// resignedTerm is the last term whose leader has resigned. Its delayed messages are dropped.
	resignedTerm uint64
	challenge    uint64
	campaign     *campaign
	// hasYielded and hasWaitedAfterPause each allow one postponement per campaign.
	hasYielded, hasWaitedAfterPause bool
	// cancellingNodes are the candidates for which this node has abandoned a pre-vote since it last heard a leader. One
	// that receives no replies would otherwise cancel every pre-vote.
	cancellingNodes []string
	// awaitedCandidate, unless empty, is the node for whose campaign the timer was last extended.
	awaitedCandidate string
	// postponed holds the last pre-vote request of each candidate that arrived
	// while the leader looked alive. A failure reaches each node at its own time.
	postponed []postponedPreVote
	// heldAppends are those that the engine sends in the call that makes it the leader, from the first with data on.
	// They follow the first heartbeat, because a follower reports a slow message only to a leader that it knows.
	heldAppends []local.Message
}

type postponedPreVote struct {
	from    string
	request *preVoteRequest
}

type campaign struct {
	id       uint64
	preVotes map[local.ReplicaID]*preVoteReply
	// isVoting reports that the pre-vote has succeeded.
	isVoting bool
	// hasSpareElector reports a pre-vote that was granted too late to count. isExtended is set by extendVote.
	hasSpareElector, isExtended bool
	// votes maps each elector that has voted to whether its disk is verified.
	votes map[local.ReplicaID]bool
	// heldVotes are the unverified votes that the engine must not count yet.
	heldVotes []heldVote
}

type heldVote struct {
	from string
	vote *engineMessage
}

func (e *electionState) clearLeader() { e.leader, e.isLeaderEstablished = "", false }

func (e *electionState) recordUnheard(isUnheard bool) {
	e.unheardCount++
	if !isUnheard {
		e.unheardCount = 0
	}
}

// isUnheard disregards the first heartbeat after an outage, which this node could not yet answer.
func (e *electionState) isUnheard() bool { return e.unheardCount > 1 }

func (c *Core) isPreVoting() bool { return c.election.campaign != nil && !c.election.campaign.isVoting }

func (c *Core) scheduleElection(delay time.Duration) { c.timer.deadline = c.now.Add(delay) }

// getStaggerDelay orders the members' timers, starting after formerLeader, so
// that one campaign normally ends before the next begins.
func (c *Core) getStaggerDelay(formerLeader string) time.Duration {
	configuration := c.saved.configuration.omitReadReplicas()
	count := max(len(configuration.members), 1)
	distance := configuration.findMember(c.options.NodeName) - configuration.findMember(formerLeader)
	rank := (distance - 1 + 2*count) % count
	return time.Duration(rank) * c.options.HeartbeatInterval / 5
}

// getLeaderTimeout returns the silence after which the leader counts as failed.
func (c *Core) getLeaderTimeout() time.Duration {
	return max(c.options.ElectionTimeout, c.election.timeout)
}

// estimateVoteDuration returns a round trip plus the syncs of the slowest elector.
func (c *Core) estimateVoteDuration(current *campaign) time.Duration {
	var syncDelay time.Duration
	for id := range current.preVotes {
		syncDelay = max(syncDelay, c.monitor.GetSyncDelay(c.saved.configuration.findNode(id)))
	}
	return c.monitor.EstimateReplyDelay(c.now) + syncsPerVote*syncDelay
}

// shortenElectionTimeout starts the next campaign sooner, after a change that can let it succeed.
func (c *Core) shortenElectionTimeout() {
	c.timer.preVoteCount = 0
	if deadline := c.now.Add(c.getStaggerDelay("")); deadline.Before(c.timer.deadline) {
		c.timer.deadline = deadline
	}
}

// checkAwaitedNodes ends the wait for a candidate or an elector that has fallen silent. That wait allows for its syncs,
// which may have been slow, whereas its reports depend on no sync.
func (c *Core) checkAwaitedNodes() {
	e := &c.election
	if e.leader != "" || c.now.Before(e.voteEndTime) {
		return
	}
	timeout := silenceTimeoutFactor*c.options.ElectionTimeout + c.timer.getVoteTimeout(c.monitor.EstimateReplyDelay(c.now))
	isSilent := c.monitor.GetSilence(c.now, e.awaitedCandidate) > timeout
	if e.campaign != nil && e.campaign.isVoting {
		for id := range e.campaign.preVotes {
			_, hasVoted := e.campaign.votes[id]
			isSilent = isSilent || !hasVoted && c.monitor.GetSilence(c.now, c.saved.configuration.findNode(id)) > timeout
		}
	}
	if isSilent {
		e.awaitedCandidate = ""
		c.shortenElectionTimeout()
	}
}

func (c *Core) recordLeaderContact(leader string) {
	e := &c.election
	e.leader, e.lastContactTime, e.voteEndTime = leader, c.now, time.Time{}
	e.challenge++
	c.isLossVouched = false
	e.campaign, e.handover = nil, handover{}
	e.hasYielded, e.hasWaitedAfterPause, e.cancellingNodes, e.awaitedCandidate = false, false, nil, ""
	c.timer.resetBackoff()
	c.scheduleElection(c.getLeaderTimeout() + c.getStaggerDelay(leader))
}

// handleResignation passes m on to the successor, which passes it to all, because a leader may resign for its
// lossy network.
func (c *Core) handleResignation(m *resignation) {
	c.recordDeposition(m)
	if c.election.leader == "" || m.term < c.saved.Term || m.term <= c.election.resignedTerm {
		return
	}
	c.election.resignedTerm = m.term
	for _, member := range c.saved.configuration.members {
		if m.successor == member.Name || m.successor == c.options.NodeName {
			c.sendMessage(member.Name, m)
		}
	}
	c.handleLeaderLoss(m.handover)
}

// handleLeaderLoss starts a staggered election, led by target.successor if it is not empty.
func (c *Core) handleLeaderLoss(target handover) {
	c.election.handover = target
	delay := c.getStaggerDelay(c.election.leader)
	if target.successor == c.options.NodeName {
		delay = 0
	} else if target.successor != "" {
		delay += c.options.HeartbeatInterval + 2*c.monitor.EstimateReplyDelay(c.now)
	}
	c.election.clearLeader()
	c.scheduleElection(delay)
	if c.hasOutdatedState() {
		c.scheduleElection(c.options.ElectionTimeout)
	}
	postponed := c.election.postponed
	c.election.postponed = nil
	for _, preVote := range postponed {
		c.handlePreVoteRequest(preVote.from, preVote.request)
	}
	if !c.now.Before(c.timer.deadline) {
		c.handleElectionTimeout()
	}
}

func (c *Core) handleElectionTimeout() {
	e := &c.election
	if c.now.Sub(c.timer.deadline) > c.options.HeartbeatInterval && !e.hasWaitedAfterPause {
		// The timer is late, so this process was not running. The leader's
		// messages may be waiting in the socket, or the leader was paused too.
		e.hasWaitedAfterPause = true
		c.scheduleElection(2 * c.options.HeartbeatInterval)
		return
	}
	c.repeatDeposition()
	campaignID := c.generateNonce()
	if c.isPreVoting() {
		campaignID = e.campaign.id // A reply waits for its elector's sync, which can outlast several attempts.
	}
	e.clearLeader()
	e.campaign, e.hasYielded, e.awaitedCandidate = nil, false, ""
	c.timer.waitForPreVote(c.now, c.monitor.EstimateReplyDelay(c.now))
	c.timer.preVoteCount++
	if c.engine == nil || c.repair.isActive() || !c.membership.IsVoter(c.saved.replicaID) {
		return
	}
	e.campaign = &campaign{id: campaignID, preVotes: map[local.ReplicaID]*preVoteReply{}}
	request := &preVoteRequest{
		term: c.saved.Term, campaignID: e.campaign.id, position: c.getLogPosition(),
		commit: c.getLogPoint(c.commitIndex), configuration: c.saved.configuration,
	}
	for _, member := range c.saved.configuration.members {
		c.sendMessage(member.Name, request)
	}
}

// getLogPosition returns the highest (term, index) in the log. That is its last
// entry unless the engine keeps a suffix from an older term.
func (c *Core) getLogPosition() position {
	var highest position
	for index, lastIndex := c.commitIndex, c.log.GetLastIndex(); index <= lastIndex; index++ {
		if term := c.getTerm(index); term >= highest.term {
			highest = position{term, index}
		}
	}
	return highest
}

func (c *Core) handlePreVoteRequest(from string, request *preVoteRequest) {
	if c.diskState == diskEmpty {
		return
	}
	if c.conflictsWith(request.commit) {
		c.recordRefusal(from, errConflictingLogs)
		return
	}
	c.adoptConfiguration(request.configuration)
	e := &c.election
	reply := &preVoteReply{
		term: c.saved.Term, campaignID: request.campaignID, replicaID: c.saved.replicaID,
		isVerified: c.getReportedDiskState() == diskVerified, commit: c.getCommitPoint(),
		configuration: c.saved.configuration,
	}
	if c.recordConflict(from, request.configuration) {
		c.sendMessage(from, reply)
		return
	}
	if c.leadership != nil || c.now.Before(e.voteEndTime) ||
		e.leader != "" && c.now.Sub(e.lastContactTime) < c.getLeaderTimeout()*2/3 {
		e.postponed = slices.DeleteFunc(
			e.postponed,
			func(preVote postponedPreVote) bool { return preVote.from == from },
		)
		if len(e.postponed) < MaxMembers {
			e.postponed = append(e.postponed, postponedPreVote{from, request})
		}
		c.sendMessage(from, reply)
		return
	}
	if c.lacksLostTail(request) || c.wouldLoseKnownEntries(request) {
		c.sendMessage(from, reply)
		return
	}
	ownPosition := c.getLogPosition()
	if request.term < c.saved.Term || request.position.isBefore(ownPosition) && !c.acceptsShorterLog() {
		c.sendMessage(from, reply)
		if e.leader == "" && c.timer.preVoteCount == 0 && !e.hasYielded && !c.hasOutdatedState() {
			c.scheduleElection(0) // the candidate ahead in the stagger cannot win
		}
		return
	}
	// The reply waits for up to two syncs. This node's own pre-vote would end at the same time, and split the vote.
	syncDelay := c.monitor.GetSyncDelay(c.options.NodeName)
	isBetter := ownPosition.isBefore(request.position) || from < c.options.NodeName ||
		syncDelay > c.monitor.GetSyncDelay(from)+c.options.HeartbeatInterval
	isBetter = isBetter && !slices.Contains(e.cancellingNodes, from)
	if from != c.options.NodeName && !e.hasYielded && (e.campaign == nil || c.isPreVoting() && isBetter) {
		if e.campaign != nil {
			e.cancellingNodes = append(e.cancellingNodes, from)
		}
		e.campaign, e.hasYielded, e.awaitedCandidate = nil, true, from
		c.timer.waitForPreVote(c.now, c.monitor.EstimateReplyDelay(c.now)+2*syncDelay)
	}
	// Waiting for the disk keeps a node with a stuck sync out of the electorate.
	reply.challenge, reply.uncertainTail = e.challenge, getUncertainTail(c.log)
	c.sendAfterSync(from, reply)
}

// recordConflict reports whether the configuration of node from conflicts with this node's.
func (c *Core) recordConflict(from string, received configuration) bool {
	if !c.saved.configuration.conflictsWith(received) {
		return false
	}
	c.conflictingNode, c.conflicting = from, received
	c.recordRefusal(from, errors.New(c.describeConflict()))
	return true
}

func (c *Core) describeConflict() string {
	return fmt.Sprintf(
		"this node was bootstrapped or restored with the peers %s, and node %s with %s; they must be equal",
		c.saved.configuration.joinNames(),
		c.conflictingNode,
		c.conflicting.joinNames(),
	)
}

func (c *Core) handlePreVoteReply(from string, reply *preVoteReply) {
	current := c.election.campaign
	if c.recordConflict(from, reply.configuration) || current == nil || reply.campaignID != current.id {
		return
	}
	if current.isVoting {
		current.hasSpareElector = current.hasSpareElector || reply.challenge != 0 && current.preVotes[reply.replicaID] == nil
		return
	}
	if c.conflictsWith(reply.commit) {
		c.recordRefusal(from, errConflictingLogs)
		return
	}
	if reply.term > c.saved.Term || reply.configuration.version > c.saved.configuration.version {
		c.adoptConfiguration(reply.configuration)
		if reply.term > c.saved.Term {
			c.adoptTerm(reply.term)
		}
		return
	}
	if reply.challenge == 0 {
		if from != c.options.NodeName && c.needsLongerLog() {
			c.sendMessage(from, &entryRequest{c.commitIndex + 1})
		}
		return
	}
	if !c.lacksEntry(reply.uncertainTail) {
		reply.uncertainTail = position{}
	}
	current.preVotes[reply.replicaID] = reply
	if c.hasEvidenceQuorum(current.getPreVoteEvidence) && current.preVotes[c.saved.replicaID] != nil {
		current.isVoting, current.votes = true, map[local.ReplicaID]bool{}
		c.logger.Info("campaigning for leadership", "previous_term", c.saved.Term)
		c.timer.waitForVote(c.now, c.estimateVoteDuration(current))
		c.sender = messageSender{campaignID: current.id}
		c.callEngine(c.engine.Campaign)
	}
}

// authorizeVoteRequest completes a request to an elector of the pre-vote, and
// returns false for any other node.
func (c *Core) authorizeVoteRequest(request *engineMessage) bool {
	current := c.election.campaign
	if current == nil || current.preVotes[request.To] == nil {
		return false
	}
	request.campaignID, request.challenge = current.id, current.preVotes[request.To].challenge
	return true
}

func (c *Core) acceptVoteRequest(from string, request *engineMessage) bool {
	if request.challenge != c.election.challenge || c.leadership != nil {
		return false
	}
	if from != c.options.NodeName && request.Term > c.saved.Term {
		c.election.campaign, c.election.hasYielded, c.election.awaitedCandidate = nil, true, from
		syncDelay := max(c.monitor.GetSyncDelay(from), c.monitor.GetSyncDelay(c.options.NodeName))
		c.timer.waitForVote(c.now, c.monitor.EstimateReplyDelay(c.now)+syncsPerVote*syncDelay)
	}
	return true
}

// handleVote passes a verified vote to the engine at once, and an unverified one
// only when a majority plus one has voted.
func (c *Core) handleVote(from string, vote *engineMessage) {
	current := c.election.campaign
	if current == nil || !current.isVoting || vote.campaignID != current.id {
		return
	}
	if len(vote.Entries) > 0 {
		c.extendVote() // Further pages may follow.
	}
	current.votes[vote.From] = vote.isVerified
	if vote.isVerified {
		c.deliverToEngine(from, vote)
	} else if len(current.heldVotes) < maxHeldMessages {
		current.heldVotes = append(current.heldVotes, heldVote{from, vote})
	}
	if c.hasEvidenceQuorum(current.getVoteEvidence) {
		heldVotes := current.heldVotes
		current.heldVotes = nil
		for _, held := range heldVotes {
			c.deliverToEngine(held.from, held.vote)
		}
	}
}
