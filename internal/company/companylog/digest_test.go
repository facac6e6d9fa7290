package companylog

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

// forkCluster rolls back two of five disks, which elect a leader with two lagging nodes. It returns the stopped node
// that holds lostCount records which the others have replaced by newCount.
func forkCluster(t *testing.T, engine local.Factory, lostCount, newCount int) (*cluster, *testNode) {
	c := startCluster(t, engine, 5)
	c.disableSnapshots()
	returning, followers := c.findLeader(), c.listFollowers()
	common := slices.Clone(c.committed)
	oldDisks := []diskImage{followers[0].copyDisk(), followers[1].copyDisk()}
	followers[2].kill()
	followers[3].kill()
	c.commitRecords(lostCount)
	c.runFor(time.Second)
	returning.kill()
	for i, disk := range oldDisks {
		followers[i].cutPower()
		followers[i].disk = disk
	}
	c.committed, c.packets = common, nil
	for _, node := range followers {
		node.start()
	}
	c.commitRecords(newCount)
	return c, returning
}

func TestReturningNodeWithAConflictingLogStops(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, newCount := range []int{1, 29, 60} {
			c, returning := forkCluster(t, engine, 30, newCount)
			returning.isApplyStalled = true // The cluster's check would fail on the lost records.
			returning.start()
			lastIndex := returning.core.log.GetLastIndex()
			c.waitUntil("the node stops", func() bool {
				require.False(t, returning.core.isReady())
				return returning.core.Err() != nil
			})
			require.ErrorIs(t, returning.core.Err(), ErrLogDiverged)
			require.Equal(t, lastIndex, returning.core.log.GetLastIndex())
			require.Zero(t, c.findLeader().core.engine.GetMatchIndex(returning.core.saved.replicaID))
			returning.wipe()
			c.commitRecords(1)
		}
	})
}

// The node has trimmed the leader's commit index, so only the leader sees the conflict.
func TestReturningNodeWithATrimmedConflictingLogBlamesItsLog(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, returning := forkCluster(t, engine, 30, 1)
		returning.isApplyStalled = true
		returning.start()
		returning.core.trimTo(returning.core.getLogPoint(returning.GetDurableIndex()))
		c.waitUntil("the node stops", func() bool { return returning.core.Err() != nil })
		require.ErrorIs(t, returning.core.Err(), ErrLogDiverged)
	})
}

func TestReturningNodeWithAConflictingLogIsNotElected(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, returning := forkCluster(t, engine, 30, 5)
		c.runFor(time.Second)
		leader := c.findLeader()
		returning.isApplyStalled = true
		returning.start()
		// Its log ends in a higher term, so only the digests speak against it.
		term := leader.core.saved.Term + 1
		returning.core.adoptTerm(term)
		engineHost{returning.core}.Append([]local.Entry{{Index: returning.core.log.GetLastIndex() + 1, Term: term}})
		returning.core.restartEngine()
		leader.kill()
		c.requireNoLeader(returning)
		require.ErrorIs(t, returning.core.Err(), ErrLogDiverged)
		c.commitRecords(1)
	})
}

func TestNodeWhoseStateDiffersFromTheMajorityStops(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for nodeIndex := range 3 {
			c := startCluster(t, engine, 3)
			wrong := c.nodes[nodeIndex]
			wrong.stateError = 1
			firstWrongIndex := uint64(len(c.committed)) + 1
			c.commitRecords(1)
			elapsed := c.waitUntil("the node stops", func() bool { return wrong.core.Err() != nil })
			require.Less(t, elapsed, 300*time.Millisecond)
			require.ErrorIs(t, wrong.core.Err(), ErrStateDiverged)
			require.Less(t, wrong.core.GetConfirmedIndex(), firstWrongIndex)

			// It never becomes ready with that state, not even when it starts first.
			for _, node := range c.nodes {
				node.kill()
				node.start()
			}
			wrong.campaignNow()
			c.waitUntil("the node stops again", func() bool {
				require.False(t, wrong.core.isReady())
				return wrong.core.Err() != nil
			})
			wrong.kill()
			wrong.stateError = 0
			wrong.start()
			c.waitUntilHealthy()
		}
	})
}

func TestDisputeWithoutAMajorityStopsAnswersAndNoNode(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, usesVouch := range []bool{false, true} {
			c := startCluster(t, engine, 3)
			wrong, followers := c.findLeader(), c.listFollowers()
			right, absent := followers[0], followers[1]
			absent.kill()
			wrong.stateError = 1
			c.commitRecords(1)
			c.runFor(5 * time.Second)
			for _, node := range []*testNode{wrong, right} {
				require.NoError(t, node.core.Err())
				require.False(t, node.core.isReady())
				require.Contains(t, node.core.GetStatus().Reason, "ledgers differ")
			}
			require.ErrorIs(t, wrong.core.Propose([]byte("refused")), ErrBusy)
			if usesVouch {
				require.NoError(t, right.core.Vouch())
			} else {
				absent.start()
			}
			c.runFor(5 * time.Second)
			require.ErrorIs(t, wrong.core.Err(), ErrStateDiverged)
			require.NoError(t, right.core.Err())
		}
	})
}

func TestStateAheadOfTheCompanyStops(t *testing.T) {
	c := startCluster(t, engines[0], 3)
	node := c.listFollowers()[0]
	node.kill()
	node.disk.durableRecords = make([]string, 100)
	node.start()
	c.runFor(time.Second)
	require.ErrorIs(t, node.core.Err(), ErrStateDiverged)
}
