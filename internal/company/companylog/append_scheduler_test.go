package companylog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

// startSteadyCluster returns five nodes just after a selection and a heartbeat.
func startSteadyCluster(t *testing.T, engine local.Factory) (c *cluster, leader *testNode, eager, bundled []*testNode) {
	c = startCluster(t, engine, 5)
	c.runFor(2 * time.Second)
	c.commitRecords(1)
	c.waitUntilHealthy()
	leader = c.findLeader()
	round := leader.core.leadership.round
	c.waitUntil("a heartbeat is sent", func() bool { return leader.core.leadership.round > round })
	for _, follower := range c.listFollowers() {
		if leader.core.leadership.findPeer(follower.name).queue.isEager {
			eager = append(eager, follower)
		} else {
			bundled = append(bundled, follower)
		}
	}
	require.Len(t, eager, 2)
	return c, leader, eager, bundled
}

func TestOnlyAQuorumSyncsEachEntry(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, leader, eager, bundled := startSteadyCluster(t, engine)
		eagerSyncCount, bundledSyncCount := eager[0].core.log.GetSyncCount(), bundled[0].core.log.GetSyncCount()
		messageCount := 0
		c.isBlocked = func(packet) bool {
			messageCount++
			return false
		}
		const entryCount = 20
		for range entryCount {
			record := c.proposeRecord(leader)
			c.settle()
			require.True(t, c.isCommitted(record))
		}
		require.Equal(t, entryCount*2*len(eager), messageCount)
		require.Equal(t, leader.core.commitIndex-1, eager[0].core.commitIndex, "each append carries a commit index")
		require.Len(t, eager[0].records, len(c.committed)-entryCount, "a follower without clients applied an append")

		messageCount = 0
		c.runFor(20 * time.Millisecond)
		for _, node := range c.nodes {
			require.Len(t, node.records, len(c.committed))
		}
		c.runFor(25 * time.Millisecond)
		require.Equal(t, len(eager)+2*len(bundled), messageCount, "expected a commit index, or a bundle and its reply")
		require.EqualValues(t, entryCount, eager[0].core.log.GetSyncCount()-eagerSyncCount)
		require.EqualValues(t, 1, bundled[0].core.log.GetSyncCount()-bundledSyncCount)
	})
}

func TestFollowerWithClientsWaitsForNoTimer(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, leader, _, bundled := startSteadyCluster(t, engine)
		c.proposeRecord(leader)
		c.settle()
		sequence := bundled[1].core.RequestReadIndex()
		c.settle()
		confirmed, _ := bundled[1].core.GetReadIndex()
		require.Equal(t, sequence, confirmed)
		require.Len(t, bundled[1].records, len(c.committed))

		leader.core.NotifyClientActivity(bundled[0].name)
		c.proposeRecord(leader)
		c.settle()
		require.Len(t, bundled[0].records, len(c.committed))
	})
}

func TestEagerFollowerWithClientsAppliesEachCommit(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, leader, eager, _ := startSteadyCluster(t, engine)
		leader.core.NotifyClientActivity(eager[0].name)
		for range 5 {
			c.proposeRecord(leader)
			c.proposeRecord(leader)
			c.settle()
			require.Len(t, eager[0].records, len(c.committed))
		}
	})
}

func TestFollowerAppliesDeferredEntriesWhenItLosesTheLeader(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, leader, eager, _ := startSteadyCluster(t, engine)
		for range 2 {
			c.proposeRecord(leader)
			c.settle()
		}
		require.False(t, eager[0].core.HasApply())
		eager[0].core.NotifyDisconnected(leader.name)
		require.True(t, eager[0].core.HasApply())
	})
}

func TestSlowMemberOfTheQuorumIsReplacedAfterOneLateCommit(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, isLeaderSlow := range []bool{false, true} {
			c, leader, eager, _ := startSteadyCluster(t, engine)
			eager[0].isDiskStalled, leader.isDiskStalled = !isLeaderSlow, isLeaderSlow
			record := c.proposeRecord(leader)
			c.settle()
			require.False(t, c.isCommitted(record))
			require.Equal(t, minOverdueDelay, leader.core.GetDeadline().Sub(c.now))
			c.runStep()
			require.True(t, c.isCommitted(record))

			record = c.proposeRecord(leader)
			c.settle()
			require.True(t, c.isCommitted(record), "the next commit waited for a timer")
		}
	})
}

func TestDisconnectedEagerFollowerDelaysNoCommit(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, leader, eager, _ := startSteadyCluster(t, engine)
		eager[0].kill()
		records := []string{c.proposeRecord(leader)}
		leader.core.NotifyDisconnected(eager[0].name)
		for range 3 {
			c.settle()
			records = append(records, c.proposeRecord(leader))
		}
		c.settle()
		require.False(t, slices.ContainsFunc(records, func(record string) bool { return !c.isCommitted(record) }))
	})
}

func TestFollowerWithClientsCostsOneMessageAndNoSyncPerEntry(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, leader, _, bundled := startSteadyCluster(t, engine)
		follower := bundled[0]
		leader.core.NotifyClientActivity(follower.name)
		syncCount, messageCount := follower.core.log.GetSyncCount(), 0
		c.isBlocked = func(sent packet) bool {
			if sent.to == follower.name || sent.from == follower.name {
				messageCount++
			}
			return false
		}
		const entryCount = 20
		for range entryCount {
			c.proposeRecord(leader)
			c.settle()
			require.Len(t, follower.records, len(c.committed))
		}
		require.Equal(t, entryCount, messageCount)
		c.runFor(25 * time.Millisecond)
		require.Equal(t, syncCount+1, follower.core.log.GetSyncCount())
		require.Equal(t, leader.core.commitIndex, leader.core.engine.GetMatchIndex(follower.core.saved.replicaID))
	})
}
