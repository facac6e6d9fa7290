package companylog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

func TestElectionEndsWithSlowDisks(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, syncDuration := range []time.Duration{300 * time.Millisecond, 1300 * time.Millisecond, 4 * time.Second} {
			for slowCount := 1; slowCount <= 2; slowCount++ {
				c := startCluster(t, engine, 3)
				for _, node := range c.listFollowers()[:slowCount] {
					node.syncDuration = syncDuration
				}
				c.findLeader().kill()
				elapsed := c.waitUntil("a node leads", func() bool { return c.findLeader() != nil })
				require.Less(t, elapsed, time.Second+6*syncDuration)
				c.commitRecords(1)
			}
		}
	})
}

func TestElectionEndsAndLeaderStaysWithSlowLinks(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		c.getDelay = func(packet) time.Duration { return time.Second }
		c.findLeader().kill()
		term := c.waitForLeader().core.saved.Term
		c.commitRecords(10)
		require.Equal(t, term, c.findLeader().core.saved.Term)

		// The timeouts shrink again.
		c.getDelay = nil
		c.runFor(5 * time.Second)
		c.findLeader().kill()
		require.Less(t, c.waitUntil("a node leads", func() bool { return c.findLeader() != nil }), 700*time.Millisecond)
	})
}

func TestElectionIsPromptAfterALongPartition(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		c.isBlocked = func(packet) bool { return true }
		c.runFor(2 * time.Minute)
		c.heal()
		require.Less(
			t,
			c.waitUntil("a node leads", func() bool { return c.findLeader() != nil }),
			1500*time.Millisecond,
		)
	})
}

func TestLeaderThatReceivesNothingIsReplaced(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		c.runFor(time.Second)
		former := c.findLeader()
		c.isBlocked = func(sent packet) bool { return sent.to == former.name }
		require.LessOrEqual(t, c.waitForOtherLeader(former), 600*time.Millisecond)
	})
}

func TestFollowerThatCannotSendStopsServing(t *testing.T) {
	c := startCluster(t, engines[0], 3)
	follower := c.listFollowers()[0]
	c.isBlocked = func(sent packet) bool { return sent.from == follower.name }
	c.runFor(750 * time.Millisecond)
	require.Equal(t, RoleRecovering, follower.getRole())
	require.Contains(t, follower.core.GetStatus().Reason, "does not receive")
	c.heal()
	c.waitUntilHealthy()
}

func TestResignationThatReachesOneFollowerElectsTheSuccessor(t *testing.T) {
	c := startCluster(t, engines[0], 5)
	leader, messenger, successor := c.findLeader(), c.listFollowers()[0], c.listFollowers()[3]
	c.isBlocked = func(sent packet) bool { return sent.from == leader.name && sent.to != messenger.name }
	leader.core.beginTransfer(handover{successor: successor.name})
	c.runFor(110 * time.Millisecond)
	require.Same(t, successor, c.findLeader())
}

// startClusterThatNeedsASlowDisk kills the leader of three nodes, after a record that only a follower with a fast disk
// has received if isSlowNodeBehind.
func startClusterThatNeedsASlowDisk(
	t *testing.T, engine local.Factory, slowIndex int, syncDuration time.Duration, isSlowNodeBehind bool,
) *cluster {
	c := startCluster(t, engine, 3)
	leader, slowNode := c.findLeader(), c.listFollowers()[slowIndex]
	slowNode.syncDuration = syncDuration
	for end := c.now.Add(3 * syncDuration); c.now.Before(end); c.runFor(100 * time.Millisecond) {
		c.commitRecords(1) // The slow node reports its sync duration from the second sync on.
	}
	if isSlowNodeBehind {
		c.commitWithout(slowNode)
	}
	leader.kill()
	c.heal()
	return c
}

func TestMajorityThatNeedsASlowDiskCommitsWithoutATransfer(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, syncDuration := range []time.Duration{700 * time.Millisecond, 1300 * time.Millisecond, 3 * time.Second} {
			for variant := range 4 {
				c := startClusterThatNeedsASlowDisk(t, engine, variant%2, syncDuration, variant >= 2)
				elapsed := c.waitUntil("a node leads", func() bool { return c.findLeader() != nil })
				require.Less(t, elapsed, time.Second+4*syncDuration, "variant %d", variant)
				term := c.findLeader().core.saved.Term
				c.commitRecords(10)
				require.Equal(t, term, c.findLeader().core.saved.Term, "variant %d", variant)
			}
		}
	})
}
