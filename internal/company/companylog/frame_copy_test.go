package companylog

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// zeroFrame leaves the copy of the frame that holds record intact.
func (n *testNode) zeroFrame(record string) {
	var ring []byte
	editLogFile(n.cluster.t, n.disk.fs, copyFileName, func(contents []byte) { ring = slices.Clone(contents) })
	n.damageBlocksOfFrame(record, func(_ int, block []byte) { clear(block) })
	editLogFile(n.cluster.t, n.disk.fs, copyFileName, func(contents []byte) { copy(contents, ring) })
}

// countSequentialSyncs returns how many writes in sequence a commit takes.
func (c *cluster) countSequentialSyncs(dataBytes int) int {
	const duration = 10 * stepDuration
	c.runFor(time.Second)
	for _, node := range c.nodes {
		node.syncDuration, node.copyDuration, node.markerDuration = duration, duration, duration
	}
	record := c.generateRecord() + string(make([]byte, dataBytes))
	require.NoError(c.t, c.findLeader().core.Propose([]byte(record)))
	elapsed := c.waitUntil("the record commits", func() bool { return c.isCommitted(record) })
	for _, node := range c.nodes {
		node.syncDuration, node.copyDuration, node.markerDuration = 0, 0, 0
	}
	return int(elapsed / duration)
}

func TestCommitTakesOneSyncAmongThreeOrMoreVoters(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		c := startClusterWithOneSegment(t, engine, 1)
		c.nodes[0].isConfiguredAlone = false
		requireSyncCount := func(voterCount int) {
			c.waitUntilHealthy()
			expected := 1
			if voterCount < 3 || c.usesTwoSyncs {
				expected = 2
			}
			require.Equal(t, expected, c.countSequentialSyncs(0), "%d voters", voterCount)
			require.Equal(t, 2, c.countSequentialSyncs(copySlotBytes), "a large frame among %d voters", voterCount)
		}
		for voterCount := 2; voterCount <= 4; voterCount++ {
			added := c.createNode()
			added.start()
			require.NoError(t, c.applyChange(c.nodes[0], Change{ChangeAddNode, Member{Name: added.name}}))
			requireSyncCount(voterCount)
		}
		for voterCount := 3; voterCount >= 1; voterCount-- {
			removed := c.nodes[voterCount]
			require.NoError(t, c.applyChange(c.nodes[0], Change{ChangeRemoveNode, Member{Name: removed.name}}))
			removed.kill()
			requireSyncCount(voterCount)
		}
	})
}

// Such a company has too few peers to resolve a copy that looks damaged.
func TestCompanyThatHasShrunkToTwoVotersDisregardsItsCopies(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startClusterWithOneSegment(t, engine, 3)
		removed := c.listFollowers()[0]
		require.NoError(t, c.applyChange(c.findLeader(), Change{ChangeRemoveNode, Member{Name: removed.name}}))
		removed.kill()
		c.commitRecords(1)
		for _, node := range c.nodes {
			if node != removed {
				node.cutPower()
				editLogFile(t, node.disk.fs, copyFileName, func(ring []byte) { clear(ring) })
				node.start()
				require.Zero(t, node.core.log.GetUncertainTail())
			}
		}
		c.commitRecords(1)
	})
}

func TestCopiesRestoreAWriteThatIsZeroedOnEveryNode(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startClusterWithOneSegment(t, engine, 3)
		record := c.commitBeforeTheEndMarker()
		for _, node := range c.nodes {
			node.cutPower()
			node.zeroFrame(record)
			node.start()
			require.Zero(t, node.core.GetStatus().DiscardedIndex)
		}
		c.commitRecords(1)
		c.waitUntilHealthy()
		c.requireUnchangedReplicaIDs(3)
	})
}

// The planted bug reports each copy as finished before it is written.
func TestReplyBeforeTheCopyWouldLoseADamagedWrite(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, isPlanted := range []bool{false, true} {
			c := startClusterWithOneSegment(t, engine, 3)
			c.runFor(time.Second)
			for _, node := range c.nodes {
				node.copyDuration, node.markerDuration = time.Hour, time.Hour
			}
			record := c.proposeRecord(c.findLeader())
			for range 10 {
				c.runStep()
				for _, node := range c.nodes {
					node.writes = slices.DeleteFunc(node.writes, func(write startedWrite) bool {
						if isPlanted && write.frameCopy != nil {
							node.core.FinishWrite(write.Write)
						}
						return write.frameCopy != nil
					})
				}
			}
			if require.Equal(t, isPlanted, c.isCommitted(record)); !isPlanted {
				continue
			}
			for _, node := range c.nodes {
				node.cutPower()
				node.zeroFrame(record)
				node.copyDuration, node.markerDuration = 0, 0
			}
			require.NotEmpty(t, c.runElectionWithoutRecord(record, c.nodes...))
		}
	})
}

func TestWriteThatIsErasedWithItsCopyWaitsForAnOperatorAndKeepsAReplicasRecord(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startClusterWithOneSegment(t, engine, 3)
		voters, replica := c.nodes[:3:3], c.addReadReplica()
		for _, node := range c.nodes {
			node.isFlushDisabled = true
		}
		record := c.commitBeforeTheEndMarker()
		replica.cutPower()
		for _, node := range voters {
			node.cutPower()
			node.zeroFrame(record)
			editLogFile(t, node.disk.fs, copyFileName, func(ring []byte) { clear(ring) })
			node.start()
			require.Equal(t, wal.UnknownEnd.Index, node.core.GetStatus().LostIndex)
		}
		replica.start()
		c.requireNoLeader(voters...)
		for _, node := range voters {
			require.Contains(t, node.core.GetStatus().Reason, "up to an unknown index, which may hold acknowledged writes")
			require.NoError(t, node.core.Vouch())
		}
		require.Contains(t, c.waitForLeader().records, record)
		c.commitRecords(1)
		c.waitUntilHealthy()
	})
}

func TestLeaderVerifiesANodeWhoseCopiesAreErased(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startClusterWithOneSegment(t, engine, 3)
		node := c.listFollowers()[0]
		node.cutPower()
		editLogFile(t, node.disk.fs, copyFileName, func(ring []byte) { clear(ring) })
		node.start()
		require.NotZero(t, node.core.GetStatus().LostIndex)
		c.commitRecords(1)
		c.waitUntilHealthy()
		c.requireUnchangedReplicaIDs(3)
		node.cutPower()
		node.start()
		require.Zero(t, node.core.GetStatus().LostIndex)
	})
}

// Some of the seals start a segment, and so have no copy.
func TestWriteIsNeverLostWithTheSealBeforeIt(t *testing.T) {
	c := startCluster(t, engines[0], 3)
	node, uncopiedSealCount := c.findLeader(), 0
	for recordCount := range 12 {
		c.commitRecords(recordCount % 2)
		c.runFor(time.Second)
		if node.core.syncs.markedState == (markedState{}) {
			uncopiedSealCount++
		}
		sealNumber, record := node.core.log.GetSyncCount(), c.commitWithout()
		image := node.copyDisk()
		for _, name := range listSegments(t, image.fs) {
			editLogFile(t, image.fs, name, func(contents []byte) {
				for frame := range slices.Chunk(contents, 2*blockBytes) {
					if binary.LittleEndian.Uint64(frame[numberOffset:]) >= sealNumber {
						clear(frame)
					}
				}
			})
		}
		damageCopies(t, image.fs)
		log, _, err := store{image.fs, logDirectory}.salvageLog(wal.Options{})
		require.NoError(t, err)
		require.True(t, c.isCommitted(record))
		require.Equal(t, node.core.log.GetLastIndex(), log.GetLostTail().Index)
		require.NoError(t, log.Close())
	}
	require.NotZero(t, uncopiedSealCount)
}

func TestSyncIsObservedFromItsStartToItsReplies(t *testing.T) {
	c := startClusterWithOneSegment(t, engines[0], 3)
	c.runFor(time.Second)
	var durations []time.Duration
	leader := c.findLeader()
	leader.core.options.ObserveSync = func(duration time.Duration) { durations = append(durations, duration) }
	leader.syncDuration, leader.copyDuration = 2*stepDuration, 3*stepDuration
	c.proposeRecord(leader)
	c.settle()
	c.runFor(4 * stepDuration)
	require.Equal(t, []time.Duration{3 * stepDuration}, durations)
}
