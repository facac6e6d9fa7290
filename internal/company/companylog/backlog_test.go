package companylog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

const (
	backlogEntryBytes = 128 << 10
	backlogBytes      = 12 << 20
	// pacedBacklogDuration is the time that backlogBytes take with no new proposals.
	pacedBacklogDuration = backlogBytes * time.Second / backlogBytesPerSecond
)

// restartLaggingFollower returns three nodes, one of which has just restarted and lacks backlogBytes.
func restartLaggingFollower(t *testing.T, engine local.Factory) (c *cluster, lagging, current *testNode) {
	c = startCluster(t, engine, 3)
	c.disableSnapshots()
	followers := c.listFollowers()
	lagging, current = followers[0], followers[1]
	lagging.kill()
	for range backlogBytes / backlogEntryBytes {
		require.NoError(t, c.findLeader().core.Propose(make([]byte, backlogEntryBytes)))
		c.runStep()
	}
	c.waitUntilHealthy()
	lagging.start()
	recordCount := len(lagging.records)
	c.waitUntil("the backlog starts to arrive", func() bool { return len(lagging.records) > recordCount+4 })
	return c, lagging, current
}

func TestBacklogIsPacedAndDelaysNoCommit(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, lagging, _ := restartLaggingFollower(t, engine)
		record := c.proposeRecord(c.findLeader())
		c.settle()
		require.True(t, c.isCommitted(record))
		elapsed := c.waitUntil(
			"the follower catches up",
			func() bool { return len(lagging.records) == len(c.committed) },
		)
		require.InEpsilon(t, pacedBacklogDuration, elapsed, 0.4)
	})
}

func TestBacklogDrainsWhileProposalsExceedItsBaseRate(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, lagging, _ := restartLaggingFollower(t, engine)
		const stepBytes = 2 * backlogBytesPerSecond * int64(stepDuration) / int64(time.Second)
		for start := c.now; len(lagging.records) < len(c.committed)-1; c.runStep() {
			require.Less(t, c.now.Sub(start), pacedBacklogDuration)
			require.NoError(t, c.findLeader().core.Propose(make([]byte, stepBytes)))
		}
	})
}

func TestBacklogIsNotPacedWhenACommitNeedsTheFollower(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, _, current := restartLaggingFollower(t, engine)
		current.kill()
		record := c.proposeRecord(c.findLeader())
		elapsed := c.waitUntil("the record commits", func() bool { return c.isCommitted(record) })
		require.Less(t, elapsed, pacedBacklogDuration/3)
	})
}

func TestBacklogOfALearnerIsPacedWhileACommitIsLate(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		leader, learner, voter := c.findLeader(), c.listFollowers()[0], c.listFollowers()[1]
		learner.wipe()
		c.commitRecords(100)
		// A node stays a learner until it has its state.
		learner.isRestoreStalled = true
		learner.start()
		c.waitUntil("the learner restores", learner.core.isRestoring)
		c.runFor(time.Second)
		c.disableSnapshots()
		learner.kill()
		startIndex := leader.core.log.GetLastIndex()
		for range backlogBytes / backlogEntryBytes {
			require.NoError(t, leader.core.Propose(make([]byte, backlogEntryBytes)))
			c.runStep()
		}
		endIndex := leader.core.log.GetLastIndex()
		learner.start()
		c.waitUntil(
			"the backlog starts to arrive",
			func() bool { return learner.core.log.GetLastIndex() > startIndex+4 },
		)
		voter.isDiskStalled = true
		c.proposeRecord(leader)
		elapsed := c.waitUntil(
			"the backlog has arrived",
			func() bool { return learner.core.log.GetLastIndex() >= endIndex },
		)
		require.InEpsilon(t, pacedBacklogDuration, elapsed, 0.4)
	})
}
