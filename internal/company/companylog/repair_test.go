package companylog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

// commitSealedRecords commits records that each have a frame of their own on every node, and returns them.
func (c *cluster) commitSealedRecords(count int) (records []string) {
	for range count {
		records = append(records, c.proposeRecord(c.waitForLeader()))
		c.runFor(300 * time.Millisecond)
	}
	return records
}

func TestBitFlipsOnAllNodesAreRepaired(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for name, isFlushed := range map[string]bool{"one flushed entry": true, "different unflushed entries": false} {
			t.Run(name, func(t *testing.T) {
				c := startCluster(t, engine, 4)
				c.disableSnapshots()
				c.nodes[3].kill() // holds back the trimming
				nodes := c.nodes[:3]
				for _, node := range nodes {
					node.isFlushDisabled = !isFlushed
				}
				records := c.commitSealedRecords(20)
				for i, node := range nodes {
					node.kill()
					if isFlushed {
						i = 0
					}
					require.True(t, damageFrame(t, node.disk.fs, []byte(records[3*i]), 0))
					node.start()
				}
				c.commitRecords(1)
				c.waitUntilHealthy()
				for i, node := range nodes {
					require.EqualValues(t, i+1, node.core.saved.replicaID)
					require.Zero(t, node.restoreCount)
				}
			})
		}
	})
}

// The nodes lose the same entry one after another, so the last one needs a repaired copy.
func TestRepairedEntrySurvivesARestart(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		for _, node := range c.nodes {
			node.isFlushDisabled = true
		}
		records := c.commitSealedRecords(5)
		for _, damaged := range c.nodes {
			for _, node := range c.nodes {
				node.kill()
			}
			require.True(t, damageFrame(t, damaged.disk.fs, []byte(records[1]), 0))
			for _, node := range c.nodes {
				node.start()
			}
			c.commitRecords(1)
			c.waitUntilHealthy()
		}
		for i, node := range c.nodes {
			require.EqualValues(t, i+1, node.core.saved.replicaID)
			require.Zero(t, node.restoreCount)
		}
	})
}

func TestDamagedEntryThatThePeersHaveTrimmedIsSkippedByARestore(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		node := c.listFollowers()[0]
		replicaID := node.core.saved.replicaID
		node.isFlushDisabled = true
		records := c.commitSealedRecords(20)
		node.kill()
		require.True(t, damageFrame(t, node.disk.fs, []byte(records[0]), 0))
		node.start()
		require.Contains(t, node.core.GetStatus().Reason, "is damaged")
		c.waitUntilHealthy()
		require.Equal(t, replicaID, node.core.saved.replicaID)
		require.Equal(t, 1, node.restoreCount)
	})
}

func TestBitFlipInTheLastEntry(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, isSealed := range []bool{false, true} {
			c := startCluster(t, engine, 3)
			node := c.listFollowers()[0]
			replicaID := node.core.saved.replicaID
			record := c.proposeRecord(c.findLeader())
			c.runFor(30 * time.Millisecond)
			if isSealed {
				c.runFor(200 * time.Millisecond)
			}
			node.kill()
			require.True(t, damageFrame(t, node.disk.fs, []byte(record), 0))
			node.start()
			require.Equal(t, isSealed, node.core.repair.isActive())
			require.Equal(t, isSealed, node.core.diskState == diskVerified)
			c.waitUntilHealthy()
			// The leader has seen the acknowledgement that an unsealed log now lacks, so that log is replaced.
			require.Equal(t, isSealed, replicaID == node.core.saved.replicaID)
			require.Contains(t, node.records, record)
		}
	})
}

func TestBitFlipFoundByTheLeader(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		leader, lagging := c.findLeader(), c.listFollowers()[0]
		replicaID, term := leader.core.saved.replicaID, leader.core.saved.Term
		c.partition(lagging)
		record := c.proposeRecord(leader)
		c.commitRecords(6) // evicts the record from the cache
		require.True(t, damageFrame(t, leader.disk.fs, []byte(record), 0))
		c.heal()
		c.waitUntilHealthy()
		require.Greater(t, leader.core.saved.Term, term, "the leader did not read the damaged entry")
		require.Equal(t, replicaID, leader.core.saved.replicaID)
	})
}

// In this schedule, the segment of a repaired entry is recycled before the entry is trimmed.
func TestRepairedEntryOutlivesTheRecyclingOfItsSegment(t *testing.T) {
	runRandomFaults(t, engines[1], growthAndDamageProfiles, 978)
}

// The only node that has flushed cannot supply its state, as if a segment were damaged.
func TestRepairKeepsIntactEntriesUntilTheStateIsCopied(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		early, late := c.nodes[0], c.nodes[1]
		early.isFlushDisabled, late.isFlushDisabled = true, true
		records := c.commitSealedRecords(20)
		for i, node := range []*testNode{early, late} {
			node.kill()
			node.isRestoreStalled = true
			require.True(t, damageFrame(t, node.disk.fs, []byte(records[2+4*i]), 0))
		}
		early.start()
		c.runFor(3 * time.Second)
		require.NotNil(t, early.core.repair.trimReply)
		require.Contains(t, early.records, records[1], "the entries before the damaged one are not applied")
		late.start()
		c.commitRecords(1)
		c.waitUntilHealthy()
	})
}

func TestLaggingFollowerAppliesItsEntriesBeforeItResetsItsLog(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		node := c.listFollowers()[0]
		node.isFlushDisabled = true
		records := c.commitSealedRecords(3)
		node.kill()
		for _, other := range c.nodes {
			if other != node {
				other.core.options.MaxRetainedBytes = 1
			}
		}
		c.commitSealedRecords(20)
		node.isApplyStalled, node.isRestoreStalled = true, true
		node.start()
		c.runFor(time.Second)
		node.isApplyStalled = false
		c.waitUntil("the log is reset", node.core.isRestoring)
		require.Contains(t, node.records, records[2])
		node.isRestoreStalled = false
		c.waitUntilHealthy()
	})
}

func TestDamagedEntryIsTakenFromANodeThatMissedItsCommit(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, laterCount := range []int{0, 3} {
			c := startCluster(t, engine, 3)
			c.disableSnapshots()
			leader, followers := c.findLeader(), c.listFollowers()
			lagging := followers[0]
			leader.isFlushDisabled = true
			c.commitSealedRecords(1)
			record := c.proposeRecord(leader)
			index := leader.core.log.GetLastIndex()
			c.waitUntil("the follower has the entry", func() bool { return lagging.core.syncs.syncedIndex >= index })
			lagging.kill()
			c.runFor(300 * time.Millisecond)
			c.commitSealedRecords(laterCount)
			followers[1].kill()
			leader.kill()
			require.True(t, damageFrame(t, leader.disk.fs, []byte(record), 0))
			leader.start()
			lagging.start()
			require.Less(t, lagging.core.commitIndex, index)

			other := local.Entry{Index: index, Term: leader.core.saved.Term, Kind: local.EntryRecord, Data: []byte("other")}
			leader.core.handleEntryReply("", &entryReply{entries: []local.Entry{other}})
			require.True(t, leader.core.repair.isDamaged(index), "an entry that was never committed is accepted")
			c.commitRecords(1)
			c.waitUntilHealthy()
		}
	})
}

func TestLogStartsWithOneAttemptToCopyTheStateAtCopyIndex(t *testing.T) {
	for _, isRestoreStalled := range []bool{false, true} {
		c := startCluster(t, engines[0], 3)
		c.disableSnapshots()
		node := c.listFollowers()[0]
		node.kill()
		c.commitRecords(3)
		node.isRestoreStalled = isRestoreStalled
		node.start()
		node.core.applies.copyIndex = uint64(len(c.committed))
		c.waitUntilHealthy()
		require.Equal(t, !isRestoreStalled, node.restoreCount == 1)
	}
}

// isStateOffered reports whether the node would serve a snapshot of its state.
func (n *testNode) isStateOffered() bool {
	return n.core != nil && (n.core.GetConfirmedIndex() >= n.GetAppliedIndex() || n.core.HasOnlyState())
}

// startLogRepairWithoutALeader restarts the first two nodes of three, and not the third. The first has a damaged
// entry that the others have trimmed, and its restores are stalled. With isRebooted, all have lost their sync counters.
func startLogRepairWithoutALeader(t *testing.T, engine local.Factory, isRebooted bool) *cluster {
	c := startCluster(t, engine, 3)
	damaged := c.nodes[0]
	damaged.isFlushDisabled, damaged.isRestoreStalled = true, true
	records := c.commitSealedRecords(20)
	for _, node := range c.nodes {
		if isRebooted {
			node.cutPower()
		} else {
			node.kill()
		}
	}
	require.True(t, damageFrame(t, damaged.disk.fs, []byte(records[0]), 0))
	damaged.start()
	c.nodes[1].start()
	c.runFor(3 * time.Second)
	require.NotNil(t, damaged.core.repair.trimReply)
	return c
}

// A copy of an uncompared state would be a second vote for that state in the next comparison.
func TestStateIsOfferedForALogRepairOnlyAfterAComparison(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, isRebooted := range []bool{false, true} {
			c := startLogRepairWithoutALeader(t, engine, isRebooted)
			damaged, source, third := c.nodes[0], c.nodes[1], c.nodes[2]
			require.False(t, source.isStateOffered())
			if isRebooted {
				third.stateError = 1
				third.start()
				c.runFor(5 * time.Second)
				require.False(t, source.isStateOffered())
				require.False(t, third.isStateOffered())
				third.kill()
				third.stateError = 0
			}
			third.start()
			c.waitUntil("the source has passed a comparison", source.isStateOffered)
			require.NotZero(t, source.core.GetConfirmedIndex())
			damaged.isRestoreStalled = false
			c.commitRecords(1)
			c.waitUntilHealthy()
		}
	})
}

// tryCommitAfterLogRepair reports whether the result of startLogRepairWithoutALeader commits a record.
func (c *cluster) tryCommitAfterLogRepair() bool {
	damaged, source := c.nodes[0], c.nodes[1]
	for end := c.now.Add(waitTimeout); c.now.Before(end); c.runStep() {
		damaged.isRestoreStalled = !source.isStateOffered() // A real source refuses the copy.
		if leader := c.findLeader(); leader != nil && leader.core.isReady() {
			c.commitRecords(1)
			return true
		}
	}
	return false
}

func TestLogRepairObtainsALedgerCopyAfterARebootWithoutAVouch(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startLogRepairWithoutALeader(t, engine, true)
		c.requireNoLeader(c.nodes[:2]...)
		c.nodes[2].start()
		require.True(t, c.tryCommitAfterLogRepair())
		c.nodes[0].isRestoreStalled = false
		c.waitUntilHealthy()
		c.requireUnchangedReplicaIDs(3)
	})
}
