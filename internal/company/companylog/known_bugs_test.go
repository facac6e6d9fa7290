package companylog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// runElectionWithoutRecord starts nodes, none of which has record any more, in a partition of their own, and returns
// the leaders that they elect. No node applies, because the cluster's own check would end the test.
func (c *cluster) runElectionWithoutRecord(record string, nodes ...*testNode) (electedNames []string) {
	require.True(c.t, c.isCommitted(record))
	c.partition(nodes...)
	for _, node := range nodes {
		if node.isApplyStalled = true; node.core == nil {
			node.start()
		}
	}
	for end := c.now.Add(10 * time.Second); c.now.Before(end) && electedNames == nil; c.runStep() {
		for _, node := range nodes {
			if node.core.leadership != nil && node.core.hasCommittedInTerm() {
				electedNames = append(electedNames, node.name)
			}
		}
	}
	return electedNames
}

func (c *cluster) expectElectionWithoutRecord(record string, nodes ...*testNode) {
	electedNames := c.runElectionWithoutRecord(record, nodes...)
	knownbug.ExpectFailure(c.t, func(t require.TestingT) {
		require.Empty(t, electedNames, "a leader lacks the committed record")
	})
}

// commitWithout commits a record that the nodes in excluded do not receive.
func (c *cluster) commitWithout(excluded ...*testNode) (record string) {
	c.partition(excluded...)
	record = c.proposeRecord(c.findLeader())
	c.runFor(30 * time.Millisecond)
	return record
}

func TestTwoOldDisksCannotElect(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		followers := c.listFollowers()
		oldDisks := []diskImage{followers[0].copyDisk(), followers[1].copyDisk()}
		record := c.commitWithout(followers[2:]...)
		for index, oldDisk := range oldDisks {
			followers[index].cutPower()
			followers[index].disk = oldDisk
		}
		c.expectElectionWithoutRecord(record, followers...)
	})
}

func TestDiskRestoredWithItsSyncCounterCannotElect(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		followers := c.listFollowers()
		oldDisk, oldCounter := followers[0].copyDisk(), *followers[0].counter
		record := c.commitWithout(followers[1])
		followers[0].kill()
		followers[0].disk, followers[0].counter = oldDisk, &oldCounter
		c.expectElectionWithoutRecord(record, followers...)
	})
}

func TestCompanyWhoseDisksAreAllRolledBackElectsNoLeader(t *testing.T) {
	c := startCluster(t, engines[0], 3)
	var oldDisks []diskImage
	for _, node := range c.nodes {
		oldDisks = append(oldDisks, node.copyDisk())
	}
	c.commitRecords(1)
	for index, node := range c.nodes {
		node.cutPower()
		node.disk, node.isApplyStalled = oldDisks[index], true
		node.start()
	}
	c.runFor(5 * time.Second)
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		for _, node := range c.nodes {
			require.Nil(t, node.core.leadership)
		}
	})
}

func TestRebootedBareMajorityElectsALeader(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		for _, node := range c.nodes {
			node.cutPower()
		}
		for _, node := range c.nodes[:3] {
			node.start()
		}
		c.runFor(10 * time.Second)
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotNil(t, c.findLeader()) })
	})
}

// The source's state lacks a block, which only the entries after the damaged one determine.
func TestDamagedLogAndDamagedLedgerRepairEachOtherWithoutAThirdNode(t *testing.T) {
	c := startCluster(t, engines[0], 3)
	damaged := c.nodes[0]
	damaged.isFlushDisabled, damaged.isRestoreStalled = true, true
	records := c.commitSealedRecords(20)
	damaged.kill()
	c.nodes[2].kill()
	require.True(t, damageFrame(t, damaged.disk.fs, []byte(records[0]), 0))
	damaged.start()
	c.runFor(waitTimeout)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, damaged.records, records[19]) })
}

func TestLogRepairObtainsALedgerCopyIfTheElectionNeedsItsVote(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startLogRepairWithoutALeader(t, engine, false)
		hasCommitted := c.tryCommitAfterLogRepair()
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.True(t, hasCommitted) })
		c.nodes[2].start()
		require.True(t, c.tryCommitAfterLogRepair())
		c.nodes[0].isRestoreStalled = false
		c.waitUntilHealthy()
	})
}

// The other running node is behind the trim point, so nothing can be compared with the wrong state.
func TestOnlyCurrentLedgerAnswersNoClientIfItIsWrong(t *testing.T) {
	_, wrong, _, _ := startWithCopyOfUnopposedState(t, engines[0], 1)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.False(t, wrong.core.isReady()) })
}

// The leader cannot tell its torn entry from an acknowledged one that has been damaged since.
func TestCompanyElectsALeaderAfterAPowerLossHasGarbledAFrameAndItsCopy(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startClusterWithOneSegment(t, engine, 3)
		leader := c.findLeader()
		record := c.commitBeforeTheEndMarker(c.listFollowers()...)
		require.False(t, c.isCommitted(record))
		for _, node := range c.nodes {
			node.cutPower()
		}
		require.True(t, damageFrame(t, leader.disk.fs, []byte(record), 0))
		c.heal()
		for _, node := range c.nodes {
			node.start()
		}
		c.runFor(10 * time.Second)
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotNil(t, c.findLeader()) })
		require.NoError(t, leader.core.Vouch())
		c.commitRecords(1)
	})
}
