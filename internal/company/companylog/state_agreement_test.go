package companylog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

// startWithThreeCopies returns five voters of which three have copied the state of source, and keep their markers
// because absent is down.
func startWithThreeCopies(
	t *testing.T, engine local.Factory,
) (c *cluster, source, absent *testNode, copies []*testNode) {
	c = startCluster(t, engine, 5)
	source, followers := c.findLeader(), c.listFollowers()
	for _, node := range c.nodes {
		node.core.options.MaxRetainedBytes = 1
	}
	c.commitSealedRecords(20)
	absent, copies = followers[3], followers[:3]
	absent.kill()
	source.kill()
	source.start()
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
	return c, source, absent, copies
}

func TestCopiesOutvoteANodeThatDivergesAfterTheCopy(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for wrongIndex := range 4 {
			c, source, _, copies := startWithThreeCopies(t, engine)
			running := append(copies, source)
			wrong := running[wrongIndex]
			wrong.stateError = 1
			c.proposeRecord(c.findLeader())
			c.runFor(5 * time.Second)
			require.ErrorIs(t, wrong.core.Err(), ErrStateDiverged)
			for _, node := range running {
				require.Equal(t, node != wrong, node.core.Err() == nil && node.core.isReady(), node.name)
				require.Equal(t, node != source, node.core.copyMarker.isSet, node.name)
			}
		}
	})
}

func TestCopiesOutvoteANodeThatRestartsWithAnotherContract(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, source, _, copies := startWithThreeCopies(t, engine)
		require.NoError(t, c.applyChange(source, Change{ChangeTransferLeadership, Member{Name: source.name}}))
		c.runFor(time.Second)
		c.commitSealedRecords(10) // includes a flush
		wrong := copies[0]
		wrong.kill()
		wrong.stateError = 1
		wrong.start()
		c.runFor(5 * time.Second)
		require.ErrorIs(t, wrong.core.Err(), ErrStateDiverged)
		c.commitRecords(1)
	})
}

func TestCopiesOutvoteNoNodeThatHasNeverMatchedThem(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, _, absent, _ := startWithThreeCopies(t, engine)
		absent.stateError = 1
		absent.start()
		c.runFor(5 * time.Second)
		for _, node := range c.nodes {
			require.NoError(t, node.core.Err(), node.name)
			require.False(t, node.core.isReady(), node.name)
		}
	})
}
