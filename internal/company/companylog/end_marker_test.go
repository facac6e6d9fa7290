package companylog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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
		require.True(t, damageFrame(t, followers[1].disk.fs, []byte(record), 0))
		require.Empty(t, c.runElectionWithoutRecord(record, followers...), "a leader lacks the committed record")
	})
}

func TestCompanyRestartsAfterAPowerLossWithOneDamagedLastFrame(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startClusterWithOneSegment(t, engine, 5)
		damaged := c.listFollowers()[0]
		record := c.commitBeforeTheEndMarker()
		index := c.findLeader().core.commitIndex
		for _, node := range c.nodes {
			node.cutPower()
		}
		require.True(t, damageFrame(t, damaged.disk.fs, []byte(record), 0))
		for _, node := range c.nodes {
			node.start()
		}
		c.waitUntilHealthy()
		require.Equal(t, index, damaged.core.GetStatus().DiscardedIndex)
	})
}

func TestEndMarkerCoversAFrameAfterItsDelay(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startClusterWithOneSegment(t, engine, 5)
		damaged := c.findLeader()
		c.runFor(time.Second)
		earlier := damaged.copyDisk()
		c.proposeRecord(damaged)
		index := damaged.core.log.GetLastIndex()
		c.runFor(endMarkerDelay + stepDuration)
		damaged.cutPower()
		for _, name := range []string{"00000001.wal", copyFileName} { // Nothing remains of the frame or of its copy.
			path := earlier.fs.PathJoin(logDirectory, currentDirectory, name)
			require.NoError(t, vfs.CopyAcrossFS(earlier.fs, path, damaged.disk.fs, path))
		}
		damaged.start()
		require.Equal(t, index, damaged.core.GetStatus().LostIndex)
		c.waitUntilHealthy()
	})
}

func TestElectionEndsWithSlowFramesAndEndMarkers(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, duration := range []time.Duration{300 * time.Millisecond, 2 * time.Second} {
			c := startCluster(t, engine, 3)
			for _, node := range c.listFollowers() {
				node.syncDuration, node.markerDuration = duration, duration
			}
			c.commitRecords(3)
			c.findLeader().kill()
			elapsed := c.waitUntil("a node leads", func() bool { return c.findLeader() != nil })
			require.Less(t, elapsed, time.Second+6*duration)
		}
	})
}

func TestSoleVoterWithADamagedLastFrameWaitsForAnOperator(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 1)
		node := c.nodes[0]
		record := c.commitWithout()
		node.cutPower()
		require.True(t, damageFrame(t, node.disk.fs, []byte(record), 0))
		require.Empty(t, c.runElectionWithoutRecord(record, node))
		require.NoError(t, node.core.Vouch())
		c.runFor(2 * time.Second)
		require.NotNil(t, node.core.leadership)
	})
}
