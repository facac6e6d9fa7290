package companylog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

func (c *cluster) hasLeadership() bool {
	return slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.core.leadership != nil })
}

// startRebootedCenter returns five nodes whose only links are those of a rebooted node with a shorter log.
func startRebootedCenter(t *testing.T, engine local.Factory, isTrimmed bool) (c *cluster, center *testNode) {
	c = startCluster(t, engine, 5)
	c.disableSnapshots()
	for _, node := range c.nodes {
		if isTrimmed {
			node.core.options.MaxRetainedBytes = 1
		}
	}
	center = c.listFollowers()[3]
	center.cutPower()
	c.commitSealedRecords(30)
	c.runFor(time.Second)
	c.isBlocked = func(sent packet) bool { return sent.from != center.name && sent.to != center.name }
	c.runFor(3 * time.Second)
	center.start()
	return c, center
}

func TestRebootedNodeThatAloneReachesAMajorityLeadsWithAShorterLog(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, isTrimmed := range []bool{false, true} {
			c, center := startRebootedCenter(t, engine, isTrimmed)
			require.Same(t, center, c.waitForLeader())
			c.commitRecords(1)
		}
	})
}

func TestStarPartitionOfRebootedNodesElectsItsCenterWithAShorterLog(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, _ := startRebootedCenter(t, engine, false)
		for _, node := range c.nodes {
			node.cutPower()
			node.start()
		}
		c.runFor(waitTimeout)
		require.True(t, c.hasLeadership())
		c.commitRecords(1)
	})
}

// The center and two other nodes lack the record, one of them because its disk is old.
func TestStarPartitionOfRebootedNodesKeepsARecordThatOneElectorHolds(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		leader, followers := c.findLeader(), c.listFollowers()
		center, oldDisk := followers[3], followers[0].copyDisk()
		record := c.commitWithout(followers[2:]...)
		for _, node := range c.nodes {
			node.cutPower()
		}
		followers[0].disk = oldDisk
		c.isBlocked = func(sent packet) bool { return sent.from != center.name && sent.to != center.name }
		for _, node := range followers {
			node.start()
		}
		require.Same(t, center, c.waitForLeader())
		require.Contains(t, center.records, record)
		require.Nil(t, leader.core)
	})
}

func TestVouchForADamagedCommittedEntryNamesTheRestore(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		record := c.commitOnAllNodes()
		c.runFor(time.Second)
		for _, node := range c.nodes {
			node.cutPower()
			require.True(t, damageFrame(t, node.disk.fs, []byte(record), 0))
			node.start()
		}
		c.requireNoLeader(c.nodes...)
		for _, node := range c.nodes {
			require.ErrorContains(t, node.core.Vouch(), "nerova backup restore")
			require.Equal(t, diskUnverified, node.core.diskState)
		}
	})
}

// damageTermChangeOnTwoNodes cuts the power of three nodes, and damages two logs from before a change of leader on.
func damageTermChangeOnTwoNodes(t *testing.T, engine local.Factory, damage func(*testNode, uint64)) *cluster {
	c := startClusterWithOneSegment(t, engine, 3)
	c.runFor(time.Second)
	var syncCounts []uint64
	for _, node := range c.nodes {
		syncCounts = append(syncCounts, node.core.log.GetSyncCount())
	}
	c.commitOnAllNodes()
	successor := c.listFollowers()[0]
	require.NoError(t, c.applyChange(successor, Change{ChangeTransferLeadership, Member{Name: successor.name}}))
	c.commitOnAllNodes()
	for i, node := range c.nodes {
		if node.cutPower(); i > 0 {
			damage(node, syncCounts[i])
		}
		node.start()
	}
	return c
}

func TestVouchRefusesALogWhoseDamagedTailHasATermChange(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := damageTermChangeOnTwoNodes(t, engine, (*testNode).damageFramesAfter)
		c.nodes[0].kill()
		for _, node := range c.nodes[1:] {
			require.ErrorContains(t, node.core.Vouch(), "nerova backup restore")
		}
		c.requireNoLeader(c.nodes[1:]...)
	})
}

func TestDamagedTailsWithATermChangeAreRepairedWithoutAVouch(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := damageTermChangeOnTwoNodes(t, engine, (*testNode).damageFramesAfter)
		c.runFor(waitTimeout)
		require.True(t, c.hasLeadership())
		c.commitRecords(1)
		c.waitUntilHealthy()
		c.requireUnchangedReplicaIDs(3)
	})
}

func TestOneReadErrorRetiresNoLogUnderALeader(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, isFailing := startCluster(t, engine, 3), true
		followers := c.listFollowers()
		followers[0].kill()
		followers[0].failReadsOfExistingFiles(".wal", &isFailing)
		followers[0].start()
		isFailing = false
		followers[1].kill()
		c.runFor(2 * rereadInterval)
		require.False(t, followers[0].core.hasRetiredLog)
		c.commitRecords(1)
	})
}
