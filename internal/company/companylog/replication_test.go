package companylog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

func TestReplicatesAndRestarts(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, nodeCount := range []int{1, 2, 3, 4, 5, 7} {
			t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
				c := startCluster(t, engine, nodeCount)
				for _, stopNode := range []func(*testNode){(*testNode).kill, (*testNode).cutPower} {
					c.commitRecords(30)
					for _, node := range c.nodes {
						stopNode(node)
						node.start()
					}
					c.commitRecords(1)
					c.waitUntilHealthy()
				}
				for i, node := range c.nodes {
					require.EqualValues(t, i+1, node.core.saved.replicaID, "a restart keeps the replica id")
				}
			})
		}
	})
}

func TestFailoverTime(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		for round := range 20 {
			leader, followers := c.findLeader(), c.listFollowers()
			// One follower lacks the last entry, so it cannot win.
			c.partition(followers[round%4])
			c.commitRecords(1)
			c.heal()
			leader.kill()
			limit := time.Second
			if round%2 == 0 {
				limit = 100 * time.Millisecond
				for _, follower := range followers {
					follower.core.NotifyDisconnected(leader.name)
					c.settle()
				}
			}
			require.LessOrEqual(t, c.waitUntil("a node leads", func() bool { return c.findLeader() != nil }), limit)
			leader.start()
			c.waitUntilHealthy()
		}
	})
}

func TestNoNeedlessElection(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		leader, followers := c.findLeader(), c.listFollowers()
		term := leader.core.saved.Term

		followers[0].core.NotifyDisconnected(leader.name)
		c.partition(followers[1], followers[2])
		c.runFor(5 * time.Second)
		c.heal()
		c.waitUntilHealthy()
		followers[3].kill()
		followers[3].start()
		c.waitUntilHealthy()
		// The whole machine pauses, and the leader is the last to resume.
		c.now = c.now.Add(time.Minute)
		leader.isPaused = true
		c.runFor(100 * time.Millisecond)
		leader.isPaused = false
		c.runFor(5 * time.Second)

		require.Same(t, leader, c.findLeader())
		require.Equal(t, term, leader.core.saved.Term)
	})
}

func TestNewConnectionDoesNotInterruptAnElection(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		candidate, elector := c.listFollowers()[0], c.listFollowers()[1]
		c.findLeader().kill()
		clearLeader(elector)
		c.isBlocked = func(sent packet) bool { return c.isEngineMessage(sent, local.MessageVote) }
		candidate.campaignNow()
		c.settle()
		deadline := elector.core.GetDeadline()
		elector.core.NotifyConnected(candidate.name)
		require.Equal(t, candidate.core.saved.replicaID, elector.core.saved.Vote)
		require.Equal(t, deadline, elector.core.GetDeadline())
	})
}

func TestIsolatedLeaderStepsDownAndItsTailIsOverwritten(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		leader := c.findLeader()
		c.partition(leader, c.listFollowers()[0])
		lost := c.proposeRecord(leader)
		c.waitUntil("the leader steps down", func() bool { return leader.getRole() != RoleLeader })
		require.ErrorIs(t, leader.core.Propose([]byte("refused")), ErrNotLeader)
		c.commitRecords(3)
		c.heal()
		c.waitUntilHealthy()
		require.False(t, c.isCommitted(lost))
	})
}

func TestTrimsBehindDurableStateAndRetainsForLaggingFollower(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		c.disableSnapshots()
		leader, followers := c.waitForLeader(), c.listFollowers()
		followers[0].isFlushDisabled = true
		c.commitRecords(100)
		require.Greater(t, leader.core.log.GetFirstIndex(), uint64(50))
		require.EqualValues(t, 1, followers[0].core.log.GetFirstIndex())

		followers[1].kill()
		c.commitRecords(100)
		followers[1].start()
		c.waitUntilHealthy()
		require.Zero(t, followers[1].restoreCount)
	})
}

func TestDeletedStateIsRestoredUnderTheSameReplicaID(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		c.commitRecords(100)
		node := c.listFollowers()[0]
		replicaID := node.core.saved.replicaID
		node.kill()
		node.disk.durableRecords = nil
		node.start()
		c.waitUntilHealthy()
		require.Equal(t, 1, node.restoreCount)
		require.Equal(t, replicaID, node.core.saved.replicaID)
	})
}

func TestProposalLimits(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		leader := c.findLeader()
		require.ErrorContains(t, leader.core.Propose(nil), "0 bytes")
		oversized := make([]byte, MaxRecordBytes+1)
		require.ErrorContains(t, leader.core.Propose(oversized), "67108865 bytes")

		c.partition(leader)
		var err error
		for count := 0; err == nil; count++ {
			require.LessOrEqual(t, count, maxPendingBytes>>20)
			err = leader.core.Propose(oversized[:1<<20])
		}
		require.ErrorIs(t, err, ErrBusy)
	})
}
