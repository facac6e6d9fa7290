package companylog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

func TestDamagedLastFrameAndAnOldDiskCannotElect(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		followers := c.listFollowers()
		oldDisk := followers[0].copyDisk()
		record := c.commitWithout(followers[2:]...)
		followers[0].cutPower()
		followers[0].disk = oldDisk
		followers[1].cutPower()
		require.True(t, flipByte(t, followers[1].disk.fs, []byte(record), 0))
		require.Empty(t, c.runElectionWithoutRecord(record, followers...), "a leader lacks the committed record")
	})
}

func TestCompanyRestartsAfterAPowerLossWithOneDamagedLastFrame(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		damaged := c.listFollowers()[0]
		replicaID := damaged.core.saved.replicaID
		record := c.commitWithout()
		for _, node := range c.nodes {
			node.cutPower()
		}
		require.True(t, flipByte(t, damaged.disk.fs, []byte(record), 0))
		for _, node := range c.nodes {
			node.start()
		}
		c.waitUntilHealthy()
		require.NotEqual(t, replicaID, damaged.core.saved.replicaID)
	})
}

func TestSoleVoterWithADamagedLastFrameWaitsForAnOperator(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 1)
		node := c.nodes[0]
		record := c.commitWithout()
		node.cutPower()
		require.True(t, flipByte(t, node.disk.fs, []byte(record), 0))
		require.Empty(t, c.runElectionWithoutRecord(record, node))
		require.NoError(t, node.core.Vouch())
		c.runFor(2 * time.Second)
		require.NotNil(t, node.core.leadership)
	})
}
