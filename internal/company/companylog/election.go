package companylog

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
)

// An election has two phases. In the pre-vote, which changes no state, each
// elector that has no live leader and no better log returns its challenge. The
// engine then campaigns among exactly those electors. An elector changes its
// challenge whenever it hears from a leader, and refuses a vote request that
// carries an older one.

// elector takes part in elections while the node does not lead. It never calls the engine.
type elector struct {
	baseParts
	electionState
	timer electionTimer
}

// electionState is reset when the node begins to lead.
type electionState struct {
	// leader is the other node that leads the current term, or empty.
	leader              string
	isLeaderEstablished bool
	lastContactTime     time.Time
	// timeout is the election timeout that the leader last announced, or zero.
	timeout time.Duration
	// lostReplyCount is the number of consecutive heartbeats whose sender had not heard this node.
	lostReplyCount int
	// handover comes from the last leader's resignation.
	handover handover
	// resignedTerm is the last term whose leader has resigned. Its delayed messages are dropped.
	resignedTerm uint64
	challenge    uint64
	campaign     *campaign
	// hasYielded and hasWaitedAfterPause each allow one postponement per campaign.
	hasYielded, hasWaitedAfterPause bool
	// postponed holds the last pre-vote request of each candidate that arrived
	// while the leader looked alive. A failure reaches each node at its own time.
	postponed []postponedPreVote
}

type postponedPreVote struct {
	from        string
	request     *preVoteRequest
	receiveTime time.Time
}

type campaign struct {
	id       uint64
	preVotes map[local.ReplicaID]*preVoteReply
	// isVoting reports that the pre-vote has succeeded.
	isVoting bool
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

func (e *electionState) recordReplyLoss(areRepliesLost bool) {
	e.lostReplyCount++
	if !areRepliesLost {
		e.lostReplyCount = 0
	}
}

// areRepliesLost disregards the first heartbeat after an outage, which this node could not yet answer.
func (e *electionState) areRepliesLost() bool { return e.lostReplyCount > 1 }

func (e *elector) isPreVoting() bool { return e.campaign != nil && !e.campaign.isVoting }

// isWaitingForPeers reports whether a new connection can let an election succeed.
func (e *elector) isWaitingForPeers() bool {
	return e.leader == "" && e.campaign == nil && !e.hasYielded || e.isPreVoting()
}

func (e *elector) scheduleElection(delay time.Duration) { e.timer.deadline = e.now.Add(delay) }

// getStaggerDelay orders the members' timers, starting after formerLeader, so
// that one campaign normally ends before the next begins.
func (e *elector) getStaggerDelay(formerLeader string) time.Duration {
	configuration := e.stored.saved.configuration
	count := max(len(configuration.members), 1)
	distance := configuration.findMember(e.options.NodeName) - configuration.findMember(formerLeader)
	rank := (distance - 1 + 2*count) % count
	return time.Duration(rank) * e.options.HeartbeatInterval / 5
}

// getLeaderTimeout returns the silence after which the leader counts as failed.
func (e *elector) getLeaderTimeout() time.Duration {
	return max(e.options.ElectionTimeout, e.timeout)
}

// estimateVoteDuration returns a round trip plus the slowest sync among the electors.
func (e *elector) estimateVoteDuration(current *campaign) time.Duration {
	var syncDelay time.Duration
	for id := range current.preVotes {
		syncDelay = max(syncDelay, e.monitor.GetSyncDelay(e.stored.saved.configuration.findNode(id)))
	}
	return e.monitor.EstimateReplyDelay(e.now) + syncDelay
}

// shortenElectionTimeout starts the next campaign sooner, after a change that can let it succeed.
func (e *elector) shortenElectionTimeout() {
	e.timer.preVoteCount = 0
	if deadline := e.now.Add(e.getStaggerDelay("")); deadline.Before(e.timer.deadline) {
		e.timer.deadline = deadline
	}
}

func (e *elector) recordLeaderContact(leader string) {
	e.leader, e.lastContactTime = leader, e.now
	e.challenge++
	e.campaign, e.handover = nil, handover{}
	e.hasYielded, e.hasWaitedAfterPause = false, false
	e.timer.resetBackoff()
	e.scheduleElection(e.getLeaderTimeout() + e.getStaggerDelay(leader))
}

// acceptResignation reports whether m is new. If so it passes m on to the successor, which passes it to all, because
// a leader may resign for its lossy network.
func (e *elector) acceptResignation(m *resignation) bool {
	if e.leader == "" || m.term < e.stored.saved.Term || m.term <= e.resignedTerm {
		return false
	}
	e.resignedTerm = m.term
	for _, member := range e.stored.saved.configuration.members {
		if m.successor == member.Name || m.successor == e.options.NodeName {
			e.sendMessage(member.Name, m)
		}
	}
	return true
}

// recordLeaderLoss schedules an election, and returns the pre-vote requests that can now be granted.
func (e *elector) recordLeaderLoss(target handover) []postponedPreVote {
	e.handover = target
	delay := e.getStaggerDelay(e.leader)
	if target.successor == e.options.NodeName {
		delay = 0
	} else if target.successor != "" {
		delay += e.options.HeartbeatInterval + 2*e.monitor.EstimateReplyDelay(e.now)
	}
	e.clearLeader()
	e.scheduleElection(delay)
	if e.applies.hasOutdatedState() {
		e.scheduleElection(e.options.ElectionTimeout)
	}
	// An old request would look like a candidate that cannot win, and start this node's campaign out of turn.
	postponed := slices.DeleteFunc(e.postponed, func(preVote postponedPreVote) bool {
		return e.now.Sub(preVote.receiveTime) > e.getLeaderTimeout()
	})
	e.postponed = nil
	return postponed
}

func (e *elector) handleElectionTimeout(hasEngine bool) {
	if e.now.Sub(e.timer.deadline) > e.options.HeartbeatInterval && !e.hasWaitedAfterPause {
		// The timer is late, so this process was not running. The leader's
		// messages may be waiting in the socket, or the leader was paused too.
		e.hasWaitedAfterPause = true
		e.scheduleElection(2 * e.options.HeartbeatInterval)
		return
	}
	e.clearLeader()
	e.campaign, e.hasYielded = nil, false
	e.timer.waitForPreVote(e.now, e.monitor.EstimateReplyDelay(e.now))
	e.timer.preVoteCount++
	if !hasEngine || !e.membership.IsVoter(e.stored.saved.replicaID) {
		return
	}
	e.campaign = &campaign{id: e.generateNonce(), preVotes: map[local.ReplicaID]*preVoteReply{}}
	request := &preVoteRequest{
		term: e.stored.saved.Term, campaignID: e.campaign.id, position: e.stored.getLogPosition(),
		commit: e.stored.getLogPoint(e.stored.commitIndex), configuration: e.stored.saved.configuration,
	}
	for _, member := range e.stored.saved.configuration.members {
		e.sendMessage(member.Name, request)
	}
}

func (e *elector) answerPreVote(from string, request *preVoteRequest, isLeading bool) {
	reply := &preVoteReply{
		term: e.stored.saved.Term, campaignID: request.campaignID, replicaID: e.stored.saved.replicaID,
		isVerified: e.disk.state == diskVerified, commit: e.stored.getLogPoint(e.stored.commitIndex),
		configuration: e.stored.saved.configuration,
	}
	if e.membership.recordConflict(from, request.configuration) {
		e.sendMessage(from, reply)
		return
	}
	if isLeading || e.leader != "" && e.now.Sub(e.lastContactTime) < e.getLeaderTimeout()*2/3 {
		e.postponed = slices.DeleteFunc(
			e.postponed,
			func(preVote postponedPreVote) bool { return preVote.from == from },
		)
		if len(e.postponed) < MaxMembers {
			e.postponed = append(e.postponed, postponedPreVote{from, request, e.now})
		}
		e.sendMessage(from, reply)
		return
	}
	ownPosition := e.stored.getLogPosition()
	if request.term < e.stored.saved.Term || request.position.isBefore(ownPosition) {
		e.sendMessage(from, reply)
		if e.leader == "" && e.timer.preVoteCount == 0 && !e.hasYielded && !e.applies.hasOutdatedState() {
			e.scheduleElection(0) // the candidate ahead in the stagger cannot win
		}
		return
	}
	isBetter := ownPosition.isBefore(request.position) || from < e.options.NodeName
	if from != e.options.NodeName && !e.hasYielded && (e.campaign == nil || e.isPreVoting() && isBetter) {
		e.campaign, e.hasYielded = nil, true
		e.timer.waitForPreVote(e.now, e.monitor.EstimateReplyDelay(e.now))
	}
	// Waiting for the disk keeps a node with a stuck sync out of the electorate.
	reply.challenge = e.challenge
	e.syncs.sendAfterSync(from, reply)
}

// acceptPreVoteReply reports whether reply belongs to the running pre-vote and its sender's log is compatible.
func (e *elector) acceptPreVoteReply(from string, reply *preVoteReply) bool {
	if e.membership.recordConflict(from, reply.configuration) || !e.isPreVoting() || reply.campaignID != e.campaign.id {
		return false
	}
	if e.disk.conflictsWith(reply.commit) {
		e.recordRefusal(from, errConflictingLogs)
		return false
	}
	return true
}

// recordPreVote reports whether reply completes the pre-vote, so that the engine must campaign.
func (e *elector) recordPreVote(reply *preVoteReply) bool {
	if reply.challenge == 0 {
		return false
	}
	current := e.campaign
	current.preVotes[reply.replicaID] = reply
	hasQuorum := e.membership.hasRecoveryQuorum(func(id local.ReplicaID) (bool, bool) {
		preVote := current.preVotes[id]
		return preVote != nil, preVote != nil && preVote.isVerified
	})
	if !hasQuorum || current.preVotes[e.stored.saved.replicaID] == nil {
		return false
	}
	current.isVoting, current.votes = true, map[local.ReplicaID]bool{}
	e.logger.Info("campaigning for leadership", "previous_term", e.stored.saved.Term)
	e.timer.waitForVote(e.now, e.estimateVoteDuration(current))
	return true
}

// authorizeVoteRequest completes a request to an elector of the pre-vote, and
// returns false for any other node.
func (e *elector) authorizeVoteRequest(request *engineMessage) bool {
	current := e.campaign
	if current == nil || current.preVotes[request.To] == nil {
		return false
	}
	request.campaignID, request.challenge = current.id, current.preVotes[request.To].challenge
	return true
}

func (e *elector) acceptVoteRequest(from string, request *engineMessage) bool {
	if request.challenge != e.challenge {
		return false
	}
	if from != e.options.NodeName && request.Term > e.stored.saved.Term {
		e.campaign, e.hasYielded = nil, true
		syncDelay := max(e.monitor.GetSyncDelay(from), e.monitor.GetSyncDelay(e.options.NodeName))
		e.timer.waitForVote(e.now, e.monitor.EstimateReplyDelay(e.now)+syncDelay)
	}
	return true
}

// releaseHeldVotes removes and returns the unverified votes of current, once the voters form a recovery quorum.
func (e *elector) releaseHeldVotes(current *campaign) []heldVote {
	hasQuorum := e.membership.hasRecoveryQuorum(func(id local.ReplicaID) (bool, bool) {
		isVerified, hasVoted := current.votes[id]
		return hasVoted, isVerified
	})
	if !hasQuorum {
		return nil
	}
	heldVotes := current.heldVotes
	current.heldVotes = nil
	return heldVotes
}
