package companylog

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

func TestGrowFromFiveToSevenAndBack(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		c.commitRecords(50)
		for range 2 {
			node := c.createNode()
			require.NoError(
				t,
				c.applyChange(c.listFollowers()[0], Change{ChangeAddNode, Member{node.name, "host-" + node.name}}),
			)
			node.start()
			c.commitRecords(3)
		}
		c.waitUntilHealthy()
		require.Len(t, c.findLeader().core.membership.Voters, 7)
		require.Equal(t, "host-g", c.nodes[0].core.GetStatus().Members[6].Address)

		// Each removed node is the leader, and keeps running afterwards.
		var removed []*testNode
		for range 2 {
			leader := c.waitForLeader()
			require.NoError(t, c.applyChange(leader, Change{ChangeRemoveNode, Member{Name: leader.name}}))
			removed = append(removed, leader)
			c.commitRecords(3)
		}
		c.waitUntilHealthy()
		require.Len(t, c.findLeader().core.membership.Voters, 5)
		term := c.findLeader().core.saved.Term
		c.requireNoLeader(removed...)
		require.Equal(t, term, c.findLeader().core.saved.Term)
		for _, node := range removed {
			require.Contains(t, node.core.GetStatus().Reason, "removed")
			require.False(t, node.core.GetStatus().IsReady)
			require.WithinDuration(t, c.now, c.findLeader().core.GetStatus().RemovalTimes[node.name], time.Minute)
		}

		// A removed node that is added again with its old disk takes a new replica id.
		oldID := removed[0].core.saved.replicaID
		require.NoError(t, c.applyChange(c.findLeader(), Change{ChangeAddNode, Member{Name: removed[0].name}}))
		c.waitUntilHealthy()
		require.NotEqual(t, oldID, removed[0].core.saved.replicaID)
	})
}

func TestRemovalRevokesACertificateThatIsAheadOfTheLeadersClock(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		c.certificateTime = c.now.Add(time.Hour)
		name := c.listFollowers()[0].name
		require.NoError(t, c.applyChange(c.findLeader(), Change{ChangeRemoveNode, Member{Name: name}}))
		require.Greater(t, c.findLeader().core.GetStatus().RemovalTimes[name], c.certificateTime)
	})
}

func TestFollowerRemovesItself(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		node := c.listFollowers()[0]
		require.NoError(t, c.applyChange(node, Change{ChangeRemoveNode, Member{Name: node.name}}))
		require.Len(t, c.findLeader().core.membership.Voters, 2)
	})
}

func TestUnsafeChangesAreRefused(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		healthy, dead := c.listFollowers()[0], c.listFollowers()[1]
		dead.kill()
		c.runFor(2 * time.Second)
		require.ErrorContains(
			t,
			c.applyChange(healthy, Change{ChangeRemoveNode, Member{Name: healthy.name}}),
			"no majority",
		)
		require.ErrorContains(
			t,
			c.applyChange(healthy, Change{ChangeTransferLeadership, Member{Name: dead.name}}),
			"not a healthy voter",
		)
		require.ErrorContains(
			t,
			c.applyChange(healthy, Change{ChangeTransferLeadership, Member{Name: "z"}}),
			"not a member",
		)
		require.ErrorContains(t, c.applyChange(healthy, Change{Kind: ChangeAddNode}), "non-empty name")

		require.NoError(t, c.applyChange(healthy, Change{ChangeRemoveNode, Member{Name: dead.name}}))
		require.NoError(t, c.applyChange(healthy, Change{ChangeRemoveNode, Member{Name: c.findLeader().name}}))
		require.Same(t, healthy, c.waitForLeader())
		require.ErrorContains(
			t,
			c.applyChange(healthy, Change{ChangeRemoveNode, Member{Name: healthy.name}}),
			"no majority",
		)
		require.ErrorContains(t, c.applyChange(healthy, Change{Kind: ChangeTransferLeadership}), "no other voter")
	})
}

func TestChangeRightAfterACrashKeepsTheQuorum(t *testing.T) {
	// crashMinority returns the leader, a running follower and a follower that has just crashed.
	crashMinority := func(c *cluster) (leader, running, crashed *testNode) {
		followers := c.listFollowers()
		for _, follower := range followers[1:][:(len(c.nodes)-1)/2] {
			follower.kill()
		}
		return c.findLeader(), followers[0], followers[1]
	}
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, nodeCount := range []int{3, 5} {
			for _, isLeaderRemoved := range []bool{false, true} {
				c := startCluster(t, engine, nodeCount)
				caller, removed, crashed := crashMinority(c)
				if isLeaderRemoved {
					caller, removed = removed, caller
				}
				require.ErrorContains(t, c.applyChange(caller, Change{ChangeRemoveNode, Member{Name: removed.name}}),
					"no majority")
				c.commitRecords(1)
				crashed.start()
				c.runFor(2 * time.Second)
				require.Len(t, c.findLeader().core.membership.Voters, nodeCount, "a refused removal must not start later")
			}

			c := startCluster(t, engine, nodeCount)
			_, running, crashed := crashMinority(c)
			require.ErrorContains(t, c.applyChange(running, Change{ChangeTransferLeadership, Member{Name: crashed.name}}),
				"not a healthy voter")
			c.commitRecords(1)

			c = startCluster(t, engine, nodeCount)
			_, running, crashed = crashMinority(c)
			require.NoError(t, c.applyChange(running, Change{ChangeRemoveNode, Member{Name: crashed.name}}))
			c.commitRecords(1)
		}
	})
}

// A learner is promoted on its own heartbeat reply, so it adds a running voter with each vote that the quorum gains.
func TestPromotionRightAfterACrashKeepsTheQuorum(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		leader, followers, added := c.findLeader(), c.listFollowers(), c.createNode()
		followers[0].kill()
		require.NoError(t, c.applyChange(leader, Change{ChangeAddNode, Member{Name: added.name, Address: added.name}}))
		added.start()
		c.waitUntil("the added node votes", func() bool { return added.getRole() == RoleFollower })
		c.commitRecords(1)

		c = startCluster(t, engine, 5)
		followers = c.listFollowers()
		followers[0].wipe()
		followers[0].start()
		followers[1].kill()
		c.waitUntil("the replaced node votes", func() bool { return followers[0].getRole() == RoleFollower })
		c.commitRecords(1)
	})
}

func TestTransferAwayFromANodeIsNotPassedToItsSuccessor(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		former, change := c.findLeader(), Change{Kind: ChangeTransferLeadership}
		require.NoError(t, c.applyChange(former, change))
		c.waitUntilHealthy()
		successor := c.findLeader()
		term := successor.core.saved.Term

		// The former leader has heard of its successor, but not yet that it is established.
		former.core.election.isLeaderEstablished = false
		isDone, err := former.core.RequestChange(change)
		require.NoError(t, err)
		require.False(t, isDone)
		c.runFor(time.Second)
		require.Same(t, successor, c.findLeader())
		require.Equal(t, term, successor.core.saved.Term)
	})
}

func TestRollingRestartLosesNoProposal(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		for _, node := range c.nodes {
			require.NoError(t, c.applyChange(c.nodes[0], Change{ChangeTransferLeadership, Member{Name: node.name}}))
			require.Same(t, node, c.findLeader())
			record := c.proposeRecord(node)
			start := c.now
			require.NoError(t, c.applyChange(node, Change{Kind: ChangeTransferLeadership}))
			require.Less(t, c.now.Sub(start), 20*time.Millisecond, "the transfer waited for a timer")
			node.kill()
			c.commitRecords(1)
			require.True(t, c.isCommitted(record))
			node.start()
			c.waitUntilHealthy()
		}
	})
}

func TestLeadershipIsTransferredWhileAllDisksAreSlow(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, duration := range []time.Duration{400 * time.Millisecond, 2 * time.Second} {
			for _, isLoaded := range []bool{false, true} {
				c := startCluster(t, engine, 3)
				for _, node := range c.nodes {
					node.syncDuration, node.markerDuration = duration, duration
				}
				c.commitRecords(1)
				leader, successor := c.findLeader(), c.listFollowers()[0]
				for range 30 {
					if c.runFor(duration / 5); isLoaded {
						c.proposeRecord(leader)
					}
				}
				require.NoError(t, c.applyChange(leader, Change{ChangeTransferLeadership, Member{Name: successor.name}}))
			}
		}
	})
}

func TestOnlyOneOfTwoRemovalsThatKeepEachOthersNodeTakesEffect(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, callerNames := range []string{"aa", "ad", "de"} {
			c := startCluster(t, engine, 5)
			names, errs, isDone := []string{"b", "c"}, make([]error, 2), make([]bool, 2)
			var readSequences []uint64
			for _, name := range callerNames {
				readSequences = append(readSequences, c.getNode(string(name)).core.RequestReadIndex())
			}
			c.waitUntil("both removals have ended", func() bool {
				for index, name := range callerNames {
					if !isDone[index] && errs[index] == nil {
						isDone[index], errs[index] = c.getNode(string(name)).core.RequestRemoval(
							names[index], names[1-index], readSequences[index])
					}
				}
				return (isDone[0] || errs[0] != nil) && (isDone[1] || errs[1] != nil)
			})
			c.runFor(5 * time.Second)
			require.NotEqual(t, isDone[0], isDone[1])
			require.ErrorContains(t, errors.Join(errs...), "is being removed too")
			require.Len(t, c.findLeader().core.GetStatus().Members, 4)
		}
	})
}
