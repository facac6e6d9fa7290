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
		for _, isRebooted := range []bool{false, true} {
			c := startLogRepairWithoutALeader(t, engine, isRebooted)
			damaged, source, third := c.nodes[0], c.nodes[1], c.nodes[2]
			tryCommit := func() bool {
				for end := c.now.Add(waitTimeout); c.now.Before(end); c.runStep() {
					damaged.isRestoreStalled = !source.isStateOffered() // A real source refuses the copy.
					if leader := c.findLeader(); leader != nil && leader.core.isReady() {
						c.commitRecords(1)
						return true
					}
				}
				return false
			}
			if isRebooted {
				third.start()
			}
			hasCommitted := tryCommit()
			knownbug.ExpectFailure(t, func(t require.TestingT) { require.True(t, hasCommitted) })
			if isRebooted {
				require.NoError(t, source.core.Vouch())
				require.NoError(t, third.core.Vouch())
			} else {
				third.start()
			}
			require.True(t, tryCommit())
			damaged.isRestoreStalled = false
			c.waitUntilHealthy()
		}
	})
}

// Three voters of five have copied the leader's state, and keep their markers because the fifth is down.
func TestCopiesOutvoteANodeThatDivergesAfterTheCopy(t *testing.T) {
	c := startCluster(t, engines[0], 5)
	source, followers := c.findLeader(), c.listFollowers()
	for _, node := range c.nodes {
		node.core.options.MaxRetainedBytes = 1
	}
	c.commitSealedRecords(20)
	followers[3].kill()
	source.kill()
	source.start()
	copies := followers[:3]
	for _, node := range copies {
		node.kill()
		node.disk.durableRecords = nil
		node.start()
	}
	c.commitRecords(1)
	c.waitUntilHealthy()
	for _, node := range copies {
		require.True(t, node.core.copyMarker.isSet, node.name)
	}
	copies[0].stateError = 1
	c.proposeRecord(c.findLeader())
	c.runFor(5 * time.Second)
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.ErrorIs(t, copies[0].core.Err(), ErrStateDiverged)
		require.True(t, source.core.isReady())
	})
}

// The other running node is behind the trim point, so nothing can be compared with the wrong state.
func TestOnlyCurrentLedgerAnswersNoClientIfItIsWrong(t *testing.T) {
	_, wrong, _, _ := startWithCopyOfUnopposedState(t, engines[0], 1)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.False(t, wrong.core.isReady()) })
}
