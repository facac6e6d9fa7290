package companylog

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// commitAndCutPower commits a record that directly follows a seal, and passes each stopped node to damageLog with the
// number of its end marker.
func (c *cluster) commitAndCutPower(damageLog func(node *testNode, record string, markerNumber uint64)) string {
	record := c.commitOnAllNodes()
	for _, node := range c.nodes {
		number := node.core.syncs.marker.storedNumber
		node.cutPower()
		damageLog(node, record, number)
	}
	return record
}

func TestDamageToAWriteAfterASealAndToItsEndMarkerIsDetected(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		record := c.commitAndCutPower(func(node *testNode, record string, markerNumber uint64) {
			require.True(t, damageFrame(t, node.disk.fs, []byte(record), 0))
			node.damageEndMarker(markerNumber)
			node.damageEndMarker(markerNumber) // the second copy
		})
		require.Empty(t, c.runElectionWithoutRecord(record, c.nodes...))
		require.Contains(t, c.nodes[0].core.GetStatus().Reason, "may hold acknowledged writes")
	})
}

func TestTornEndMarkerAndTornNextFrameAreNoLoss(t *testing.T) {
	runWithTwoSyncs(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		c.runFor(time.Second)
		leader := c.findLeader()
		c.commitWithout()
		number := leader.core.syncs.marker.storedNumber
		leader.markerDuration = time.Hour
		record := c.commitWithout(c.listFollowers()...)
		leader.cutPower()
		require.True(t, damageFrame(t, leader.disk.fs, []byte(record), 0))
		leader.damageEndMarker(number)
		leader.start()
		require.Zero(t, leader.core.log.GetLostTail())
	})
}

func TestWriteThatIsErasedWithAnyBlockOfTheEndMarkerOnEveryNodeIsDetected(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		for blockIndex := range int64(3) {
			c := startCluster(t, engine, 3)
			record := c.commitAndCutPower(func(node *testNode, record string, _ uint64) {
				node.damageBlocksOfFrame(record, func(_ int, block []byte) { clear(block) })
				path := node.disk.fs.PathJoin(logDirectory, currentDirectory, "end-marker")
				file, err := node.disk.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.WriteAt(make([]byte, blockBytes), blockIndex*blockBytes)
				require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
			})
			require.Empty(t, c.runElectionWithoutRecord(record, c.nodes...))
			require.NotZero(t, c.nodes[0].core.GetStatus().LostIndex)
		}
	})
}

func TestWriteThatIsErasedWithBothCopiesOfItsEndMarkerIsDetected(t *testing.T) {
	runWithTwoSyncs(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		record := c.commitAndCutPower(func(node *testNode, record string, markerNumber uint64) {
			node.damageBlocksOfFrame(record, func(_ int, block []byte) { clear(block) })
			node.damageEndMarker(markerNumber)
			node.damageEndMarker(markerNumber)
		})
		electedNames := c.runElectionWithoutRecord(record, c.nodes...)
		knownbug.ExpectFailure(t, func(t require.TestingT) {
			require.Empty(t, electedNames)
			require.NotZero(t, c.nodes[0].core.GetStatus().LostIndex)
		})
	})
}
