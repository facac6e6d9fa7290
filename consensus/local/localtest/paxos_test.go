package localtest

import (
	"testing"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/consensus/local/paxos"
)

// These executions are possible only under Paxos. They are here because they script the suite's host.

func runScenario(t *testing.T, run func()) {
	t.Helper()
	if err := catchViolation(run); err != nil {
		t.Fatal(err)
	}
}

func TestPaxosIsSafeWithAnyCandidate(t *testing.T) {
	t.Parallel()
	for seed := range DefaultSeedCount + *extraSeedCount {
		execution := newRandomExecution(paxos.Factory, seed)
		execution.allowsAnyCandidate = true
		if err := catchViolation(func() { execution.runSteps() }); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// interruptNewLeader commits 6 records on replicas 1 and 2 of 3 without telling replica 2. Replica 2
// then wins, proposes them again, and crashes after replica 3 has accepted only the first message.
// Replica 3 now has the highest (term, index) and lacks most of the committed records.
func interruptNewLeader() *cluster {
	c, leader := startCluster(paxos.Factory, 3)
	c.isolateReplicas(1, 2)
	for range 6 {
		c.proposeEntry(leader, local.EntryRecord)
	}
	c.deliverAll()
	leader.restartEngine()
	appendCount := 0
	c.isBlocked = func(sent packet) bool {
		if sent.To == 3 && sent.Kind == local.MessageAppend {
			appendCount++
		}
		return sent.To == 1 || appendCount > 1
	}
	c.startCampaign(c.getReplica(2))
	c.deliverAll()
	require(
		c.getReplica(2).isLeader && c.getReplica(3).GetLastIndex() < leader.commitIndex-1,
		"replica 3 holds too many of the committed records",
	)
	c.getReplica(2).crash()
	c.isBlocked = nil
	return c
}

func TestPaxosCandidateLearnsChosenValuesFromPromises(t *testing.T) {
	runScenario(t, func() {
		c := interruptNewLeader()
		c.requireReplication(c.electLeader(3), 1, 3)
	})
}

func TestPaxosCandidateBehindTrimPointGetsSnapshot(t *testing.T) {
	runScenario(t, func() {
		c := interruptNewLeader()
		c.getReplica(1).trimLog(c.getReplica(1).commitIndex)
		c.startCampaign(c.getReplica(3))
		c.deliverAll()
		c.requireReplication(c.electLeader(3), 1, 3)
	})
}

func TestPaxosMergesEveryPromiseOfAnExtendedQuorum(t *testing.T) {
	runScenario(t, func() {
		c, leader := startCluster(paxos.Factory, 3)
		staleDisk := c.getReplica(1).durable
		c.isolateReplicas(1, 3)
		c.proposeRecords(leader, 20)
		leader.durable = staleDisk
		leader.crash()
		leader.restartEngine()
		c.isBlocked, c.allowsAnyCandidate, c.electionMargin = nil, true, 1
		// Replicas 1 and 2 are a majority that lacks the records. Only replica 3 reports them.
		c.requireReplication(c.electLeader(2), 1, 2, 3)
	})
}

func TestPaxosChoosesRecordAfterItsPredecessorBecameNoop(t *testing.T) {
	runScenario(t, func() {
		c, first := startCluster(paxos.Factory, 3)
		c.isolateReplicas(1)
		seventh, eighth := c.proposeRecords(first, 1), c.proposeRecords(first, 1)
		first.restartEngine()
		c.isolateReplicas(2, 3)
		c.electLeader(2).crash()
		c.isBlocked = nil
		c.electLeader(3)
		require(
			!c.isCommitted[seventh] && c.isCommitted[eighth],
			"expected only the later of two pipelined records to be chosen",
		)
	})
}

// startWithFollowerAhead returns a new leader that proposes again what replica 3 has committed under
// an older ballot. Replica 3 has not saved that commit index, and has got none of the new accepts,
// which are returned.
func startWithFollowerAhead() (c *cluster, leader, follower *replica, accepts []packet) {
	c, leader = startCluster(paxos.Factory, 3)
	c.isolateReplicas(1, 3)
	c.proposeRecords(leader, 4)
	c.requireReplication(leader, 3)
	leader.crash()
	leader.restartEngine()
	c.isBlocked = func(sent packet) bool {
		if sent.To == 3 && sent.Kind == local.MessageAppend {
			accepts = append(accepts, sent)
		}
		return sent.To == 3
	}
	c.proposeRecords(c.electLeader(1), 1)
	c.isBlocked = nil
	return c, leader, c.getReplica(3), accepts
}

func TestPaxosMatchIndexSkipsSlotsCommittedUnderOlderBallot(t *testing.T) {
	runScenario(t, func() {
		c, leader, follower, accepts := startWithFollowerAhead()
		c.packets = append(c.packets, accepts[0])
		c.deliverAll()
		follower.crash()
		follower.restartEngine()
		c.requireReplication(leader, follower.id)
	})
}

func TestPaxosDuplicateAcceptAfterRestartKeepsLaterSlots(t *testing.T) {
	runScenario(t, func() {
		c, leader, follower, accepts := startWithFollowerAhead()
		c.packets = append(c.packets, accepts...)
		c.deliverAll()
		follower.crash()
		follower.restartEngine()
		for _, duplicate := range accepts {
			follower.receivePacket(duplicate)
			require(follower.GetLastIndex() == leader.GetLastIndex(), "a duplicate accept removes acknowledged slots")
		}
	})
}
