package companylog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

func (c *cluster) addReadReplica() *testNode {
	node := c.createNode()
	require.NoError(c.t, c.applyChange(c.nodes[0], Change{ChangeAddReadReplica, Member{Name: node.name}}))
	node.start()
	c.waitUntilHealthy()
	return node
}

func TestReadReplicasCountInNoQuorum(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		leader, followers := c.findLeader(), c.listFollowers()
		replicas := []*testNode{c.addReadReplica(), c.addReadReplica()}
		require.Empty(t, replicas[0].core.GetStatus().Reason)
		c.runFor(time.Second)
		require.Equal(t, []string{"d", "e"}, leader.core.slowNodes)

		followers[0].kill()
		c.partition(replicas...)
		c.commitRecords(3)
		c.heal()
		followers[1].kill()
		record := c.proposeRecord(leader)
		c.runFor(2 * time.Second)
		c.requireNoLeader(leader, replicas[0], replicas[1])
		require.False(t, c.isCommitted(record))
	})
}

func TestOnlyAPromotionMakesAReadReplicaVote(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		replica := c.addReadReplica()
		transfer := Change{ChangeTransferLeadership, Member{Name: replica.name}}
		require.NoError(t, c.applyChange(replica, Change{ChangeAddNode, Member{replica.name, "new-address"}}))
		oldDisk := replica.copyDisk()
		rollBack := func() {
			replica.kill()
			replica.disk = oldDisk
		}
		for _, injectFault := range []func(){replica.cutPower, replica.wipe, rollBack} {
			injectFault()
			c.commitRecords(3)
			replica.start()
			committedCount := len(c.committed)
			c.waitUntil("the replica is ready", replica.core.isReady)
			require.GreaterOrEqual(t, len(replica.records), committedCount)
			c.waitUntilHealthy()
			require.False(t, replica.core.hasRetiredLog)
			require.ErrorContains(t, c.applyChange(replica, transfer), "not a healthy voter")
		}
		require.ErrorContains(t, c.applyChange(replica, Change{ChangeAddReadReplica, Member{Name: "a"}}), "it is a voter")
		require.ErrorContains(t, c.applyChange(replica, Change{ChangePromoteNode, Member{Name: "z"}}), "not a member")

		require.NoError(t, c.applyChange(replica, Change{ChangePromoteNode, Member{Name: replica.name}}))
		c.waitUntilHealthy()
		require.NoError(t, c.applyChange(replica, transfer))
		require.EqualValues(t, formatVersion, appendConfiguration(nil, replica.core.saved.configuration)[0])
	})
}

func TestReadReplicaWithAnotherStateStops(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		replica := c.addReadReplica()
		replica.stateError = 1
		c.proposeRecord(c.findLeader())
		c.waitUntil("the replica stops", func() bool { return replica.core.Err() != nil })
		require.ErrorIs(t, replica.core.Err(), ErrStateDiverged)
	})
}

func TestSoleVoterWithAReadReplica(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 1)
		voter := c.findLeader()
		voter.isConfiguredAlone = false
		require.ErrorContains(t, c.applyChange(voter, Change{ChangeAddReadReplica, Member{Name: "b"}}), "after a reboot")
		voter.isConfiguredAlone = true
		replica := c.addReadReplica()
		voter.cutPower()
		voter.start()
		c.waitUntilHealthy()

		// Neither the replica's distance nor its faster state machine affects the voter.
		c.getDelay = func(packet) time.Duration { return 100 * time.Millisecond }
		electionTimeout := voter.core.leadership.electionTimeout
		voter.isApplyStalled = true
		record := c.proposeRecord(voter)
		c.runFor(5 * time.Second)
		require.Contains(t, replica.records, record)
		require.True(t, voter.core.isServing())
		require.Less(t, voter.core.leadership.electionTimeout, electionTimeout+200*time.Millisecond)
		voter.isApplyStalled, c.getDelay = false, nil

		promotion := Change{ChangePromoteNode, Member{Name: replica.name}}
		require.ErrorContains(t, c.applyChange(voter, promotion), "first add it to the peers")
		voter.isConfiguredAlone = false
		require.NoError(t, c.applyChange(voter, promotion))
		c.waitUntilHealthy()
		require.Len(t, voter.core.membership.Voters, 2)
	})
}

func TestRandomFaultsWithReadReplicas(t *testing.T) {
	profiles := []faultProfile{
		{nodeCount: 3, allowsReboots: true, spareCount: 2, allowsReadReplicas: true},
		{nodeCount: 5, maxLostDisks: 1, allowsReboots: true, spareCount: 2, allowsReadReplicas: true},
	}
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/10); seed++ {
			t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
				t.Parallel()
				runRandomFaults(t, engine, profiles, seed)
			})
		}
	})
}
