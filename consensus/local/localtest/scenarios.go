package localtest

import (
	"errors"
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
)

var scenarios = []struct {
	name string
	run  func(local.Factory)
}{
	{"SingleVoterCommitsOnlyAfterSync", checkSingleVoter},
	{"FollowerRefusesProposals", checkFollowerRefusesProposals},
	{"ProposalsArePipelinedWithOneRoundTrip", checkPipelining},
	{"InflightBytesAreBounded", checkInflightLimit},
	{"LearnersCountInNoQuorum", checkLearners},
	{"JointMembershipNeedsBothMajorities", checkJointMembership},
	{"RemovedLeaderStepsDown", checkRemovedLeader},
	{"NewLeaderKeepsEntriesOfCrashedLeader", checkFailover},
	{"DeposedLeaderCommitsNothing", checkDeposedLeader},
	{"FollowerBehindTrimPointCatchesUp", checkSnapshot},
	{"MalformedMessagesAreRefused", checkMalformedMessages},
	{"ExecutionsAreDeterministic", checkDeterminism},
}

// startCluster returns voterCount voters with replica 1 as their established leader.
func startCluster(factory local.Factory, voterCount int, learners ...local.ReplicaID) (*cluster, *replica) {
	membership := local.Membership{Voters: listIDs(voterCount), Learners: learners}
	c := newCluster(factory, voterCount+len(learners), membership)
	leader := c.electLeader(1)
	c.requireReplication(leader, membership.ListReplicas()...)
	return c, leader
}

// proposeRecords proposes recordCount records, delivers all that follows, and returns the last.
func (c *cluster) proposeRecords(leader *replica, recordCount int) (data string) {
	for range recordCount {
		data = c.proposeEntry(leader, local.EntryRecord)
	}
	c.deliverAll()
	return data
}

func checkSingleVoter(factory local.Factory) {
	c, leader := startCluster(factory, 1)
	data := c.proposeEntry(leader, local.EntryRecord)
	require(!c.isCommitted[data], "a single voter commits before its sync")
	c.deliverAll()
	require(c.isCommitted[data], "a single voter does not commit after its sync")
}

func checkFollowerRefusesProposals(factory local.Factory) {
	c, _ := startCluster(factory, 3)
	err := c.getReplica(2).engine.Propose(local.EntryRecord, []byte("record"))
	require(errors.Is(err, local.ErrNotLeader), "Propose on a follower returns %v, expected ErrNotLeader", err)
	require(len(c.packets) == 0, "a follower forwards a proposal")
}

func checkPipelining(factory local.Factory) {
	const recordCount, followerCount = 3, 4
	c, leader := startCluster(factory, followerCount+1)
	var data string
	for range recordCount {
		data = c.proposeEntry(leader, local.EntryRecord)
	}
	require(
		len(c.packets) == recordCount*followerCount,
		"the leader sends %d appends before its sync and any reply, expected %d",
		len(c.packets),
		recordCount*followerCount,
	)
	messageCount := 0
	c.isBlocked = func(packet) bool { messageCount++; return false }
	c.deliverAll()
	require(
		c.isCommitted[data] && messageCount <= 2*recordCount*followerCount,
		"%d records take %d messages, expected a commit with one to and from each follower for each",
		recordCount,
		messageCount,
	)
}

func checkInflightLimit(factory local.Factory) {
	c, leader := startCluster(factory, 3)
	var sentBytes, lastMessageBytes int
	c.isBlocked = func(sent packet) bool {
		if sent.To == 3 && len(sent.Entries) > 0 {
			lastMessageBytes = countDataBytes(sent.Entries)
			sentBytes += lastMessageBytes
		}
		return sent.To == 3
	}
	data := c.proposeRecords(leader, 100)
	require(c.isCommitted[data], "a silent follower delays the commit")
	require(
		sentBytes-lastMessageBytes <= maxInflightBytes,
		"a silent follower is sent %d bytes, MaxInflightBytes is %d",
		sentBytes,
		maxInflightBytes,
	)
	c.isBlocked = nil
	c.requireReplication(leader, 3)
}

func checkLearners(factory local.Factory) {
	c, leader := startCluster(factory, 3, 4, 5)
	c.isolateReplicas(1, 4, 5)
	data := c.proposeRecords(leader, 1)
	require(!c.isCommitted[data], "one of three voters commits with two learners")
	require(c.getReplica(4).GetLastIndex() == leader.GetLastIndex(), "a learner does not receive the leader's entries")
	leader.restartEngine()
	c.startCampaign(leader)
	c.deliverAll()
	require(!leader.isLeader, "one of three voters is elected with two learners")
}

func checkJointMembership(factory local.Factory) {
	for _, group := range [][]local.ReplicaID{{1, 2, 3}, {1, 4, 5}} {
		c, leader := startCluster(factory, 3, 4, 5)
		c.proposeMembership(leader, local.Membership{Voters: []local.ReplicaID{1, 4, 5}, OutgoingVoters: listIDs(3)})
		c.requireReplication(leader, listIDs(5)...)
		c.isolateReplicas(group...)
		require(!c.isCommitted[c.proposeRecords(leader, 1)], "voters %v commit without the other voter set", group)
		leader.restartEngine()
		c.startCampaign(leader)
		c.deliverAll()
		require(!leader.isLeader, "voters %v elect a leader without the other voter set", group)
		c.isolateReplicas(1, 2, 4)
		c.requireReplication(c.electLeader(1), 1, 2, 4)
	}
}

func checkRemovedLeader(factory local.Factory) {
	c, leader := startCluster(factory, 3)
	remaining := []local.ReplicaID{2, 3}
	c.proposeMembership(leader, local.Membership{Voters: remaining, OutgoingVoters: listIDs(3)})
	c.deliverAll()
	c.proposeMembership(leader, local.Membership{Voters: remaining})
	c.deliverAll()
	require(!leader.isLeader, "a leader that is no longer a voter keeps leading")
	c.requireReplication(c.electLeader(2), remaining...)
}

func checkFailover(factory local.Factory) {
	c, leader := startCluster(factory, 5)
	c.isolateReplicas(1, 2, 3)
	data := c.proposeRecords(leader, 20)
	require(c.isCommitted[data], "three of five voters do not commit")
	leader.crash()
	c.getReplica(2).crash()
	c.getReplica(3).crash()
	c.getReplica(3).restartEngine()
	c.isBlocked = nil
	c.requireReplication(c.electLeader(3), 3, 4, 5)
}

func checkDeposedLeader(factory local.Factory) {
	c, deposed := startCluster(factory, 3)
	c.isolateReplicas(2, 3)
	successor := c.electLeader(2)
	c.proposeRecords(successor, 2)
	c.isBlocked = nil
	data := c.proposeRecords(deposed, 10)
	c.requireReplication(successor, 1, 2, 3)
	require(!deposed.isLeader && !c.isCommitted[data], "a deposed leader keeps leading or commits")
	require(
		deposed.GetLastIndex() == successor.GetLastIndex(),
		"a follower keeps a deposed leader's entries above its successor's",
	)
}

func checkSnapshot(factory local.Factory) {
	c, leader := startCluster(factory, 3)
	c.isolateReplicas(1, 2)
	c.proposeRecords(leader, 30)
	leader.trimLog(leader.commitIndex - 5)
	c.isBlocked = nil
	c.requireReplication(leader, 3)
	require(
		c.getReplica(3).GetFirstIndex() == leader.GetFirstIndex(),
		"a follower catches up on trimmed entries without a snapshot",
	)
}

// checkMalformedMessages delivers every message of an election and a commit with a truncated
// header and with an unknown kind, before the message itself.
func checkMalformedMessages(factory local.Factory) {
	c := newCluster(factory, 3, local.Membership{Voters: listIDs(3)})
	c.isBlocked = func(sent packet) bool {
		if sent.kind != packetEngine {
			return false
		}
		receiver := c.getReplica(sent.To)
		for length := range len(sent.Header) + 1 {
			malformed := sent.Message
			malformed.Header = slices.Clone(sent.Header[:length])
			if length == len(sent.Header) {
				malformed.Kind = local.MessageAppendReply + 1
			}
			receiver.callEngine(func() {
				require(receiver.engine.Receive(malformed) != nil,
					"Receive accepts kind %d with %d of %d header bytes", malformed.Kind, length, len(sent.Header))
			})
		}
		return false
	}
	require(c.isCommitted[c.proposeRecords(c.electLeader(1), 3)], "malformed messages prevent a commit")
}

func checkDeterminism(factory local.Factory) {
	for seed := range uint64(10) {
		first, second := newRandomExecution(factory, seed).runSteps(), newRandomExecution(factory, seed).runSteps()
		require(first == second, "two executions of seed %d send different messages", seed)
	}
}
