package companylog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestRemovalIsNotDatedByAWrongLeaderClock(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, offset := range []time.Duration{-time.Hour, 100 * 24 * time.Hour} {
			c := startCluster(t, engine, 3)
			removed := c.listFollowers()[0]
			c.runFor(2 * time.Second)
			removed.kill()
			c.runFor(2 * time.Second)
			leader := c.findLeader()
			leader.clockOffset = offset
			require.NoError(t, c.applyChange(leader, Change{ChangeRemoveNode, Member{Name: removed.name}}))
			require.WithinDuration(t, c.now, leader.core.GetStatus().RemovalTimes[removed.name], time.Minute)
		}
	})
}

func TestRemovalIsNotDatedByTheFastClockOfTheOnlyFollowerThatHasReported(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		removed := c.nodes[2]
		removed.kill()
		for _, node := range c.nodes[:2] {
			node.kill()
			node.start()
		}
		leader := c.waitForLeader()
		c.listFollowers()[0].clockOffset = 100 * 24 * time.Hour
		c.runFor(2 * time.Second)
		require.NoError(t, c.applyChange(leader, Change{ChangeRemoveNode, Member{Name: removed.name}}))
		require.WithinDuration(t, c.now, leader.core.GetStatus().RemovalTimes[removed.name], time.Minute)
	})
}

func TestRemovalOfAnUnheardNodeIsNotDatedByAWrongLeaderAmongTwoClocks(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, 100 * 24 * time.Hour} {
		c := startCluster(t, engines[0], 3)
		removed := c.nodes[2]
		removed.kill()
		for _, node := range c.nodes[:2] {
			node.kill()
			node.start()
		}
		leader := c.waitForLeader()
		leader.clockOffset = offset
		c.runFor(2 * time.Second)
		require.NoError(t, c.applyChange(leader, Change{ChangeRemoveNode, Member{Name: removed.name}}))
		removalTime := leader.core.GetStatus().RemovalTimes[removed.name]
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.WithinDuration(t, c.now, removalTime, time.Minute) })
	}
}

func TestRemovalAmongTwoNodesIsNotDatedByAFastClock(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 2)
		c.runFor(2 * time.Second)
		leader, removed := c.findLeader(), c.listFollowers()[0]
		leader.clockOffset = 100 * 24 * time.Hour
		require.NoError(t, c.applyChange(leader, Change{ChangeRemoveNode, Member{Name: removed.name}}))
		require.WithinDuration(t, c.now, leader.core.GetStatus().RemovalTimes[removed.name], time.Minute)
	})
}

func TestRemovedNodeWithASlowClockKeepsNoCertificate(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 2)
		leader, removed := c.findLeader(), c.listFollowers()[0]
		c.certificateTime, removed.clockOffset = c.now, -time.Hour
		c.runFor(2 * time.Second)
		require.NoError(t, c.applyChange(leader, Change{ChangeRemoveNode, Member{Name: removed.name}}))
		require.True(t, leader.core.GetStatus().RemovalTimes[removed.name].After(c.certificateTime))
	})
}

func TestRemovalIsNotDatedByTheSlowClockOfTheOnlyFollowerThatHasReported(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		removed := c.nodes[2]
		removed.kill()
		for _, node := range c.nodes[:2] {
			node.kill()
			node.start()
		}
		leader := c.waitForLeader()
		c.listFollowers()[0].clockOffset = -time.Hour
		c.runFor(2 * time.Second)
		require.NoError(t, c.applyChange(leader, Change{ChangeRemoveNode, Member{Name: removed.name}}))
		require.WithinDuration(t, c.now, leader.core.GetStatus().RemovalTimes[removed.name], time.Minute)
	})
}
