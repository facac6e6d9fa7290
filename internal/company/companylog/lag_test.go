package companylog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

// runWithSlowLink lets the leader's messages to slow take four times as long to arrive as to be sent, until slow says
// that it lags. It then ends the fault, and returns the time until the notice.
func (c *cluster) runWithSlowLink(slow *testNode) time.Duration {
	leader, start := c.waitForLeader(), c.now
	c.getDelay = func(sent packet) time.Duration {
		if sent.from == leader.name && sent.to == slow.name {
			return 3 * c.now.Sub(start)
		}
		return 0
	}
	elapsed := c.waitUntil("the node says that it lags", func() bool {
		c.runUnderLoad(stepDuration)
		return slow.core.isLagging()
	})
	for range 50 {
		c.runUnderLoad(100 * time.Millisecond)
		status := slow.core.GetStatus()
		require.Equal(c.t, RoleRecovering, status.Role)
		require.Contains(c.t, status.Reason, "link to the leader")
	}
	require.Same(c.t, leader, c.findLeader())
	c.getDelay = nil
	for index := range c.packets {
		c.packets[index].arrivalTime = c.now
	}
	c.waitUntil("the node serves again", func() bool {
		c.runUnderLoad(stepDuration)
		return slow.core.isServing()
	})
	return elapsed
}

func TestFollowerBehindASlowLinkStopsServingAndMovesNoLeader(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startIdleCluster(t, engine, 3)
		slow := c.listFollowers()[0]
		slow.core.SetCondition(placement.Condition{WriteRate: 1000})
		require.Less(t, c.runWithSlowLink(slow), time.Second)
	})
}

func TestOnlyReadReplicaBehindASlowLinkStopsServing(t *testing.T) {
	c := startCluster(t, engines[0], 1)
	replica := c.addReadReplica()
	c.runUnderLoad(2 * time.Second)
	require.Less(t, c.runWithSlowLink(replica), 3*time.Second)
}
