package companylog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

// commitOnAllNodes commits a record, and returns as soon as every node has synced it.
func (c *cluster) commitOnAllNodes() string {
	c.runFor(time.Second)
	leader := c.findLeader()
	record := c.proposeRecord(leader)
	index := leader.core.log.GetLastIndex()
	c.waitUntil("all nodes have synced the record", func() bool {
		return c.isCommitted(record) &&
			!slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.core.syncs.syncedIndex < index })
	})
	return record
}

func (c *cluster) requireUnchangedReplicaIDs(voterCount int) {
	for i, node := range c.nodes[:voterCount] {
		require.EqualValues(c.t, i+1, node.core.saved.replicaID)
	}
}

func TestWriteThatIsDamagedOnEveryNodeWaitsForAnOperator(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		for _, nodeCount := range []int{1, 3, 5} {
			for _, isZeroed := range []bool{false, true} {
				c := startCluster(t, engine, nodeCount)
				record := c.commitOnAllNodes()
				for _, node := range c.nodes {
					node.cutPower()
					if isZeroed {
						node.damageBlocksOfFrame(record, func(_ int, block []byte) { clear(block) })
					} else {
						require.True(t, damageFrame(t, node.disk.fs, []byte(record), 0))
					}
				}
				for range 2 { // The evidence outlasts a reboot.
					require.Empty(t, c.runElectionWithoutRecord(record, c.nodes...))
					for _, node := range c.nodes {
						require.Contains(t, node.core.GetStatus().Reason, "may hold acknowledged writes, are damaged")
						node.cutPower()
					}
				}
				for _, node := range c.nodes {
					node.start()
				}
				for _, node := range c.nodes[:nodeCount/2+1] {
					require.NoError(t, node.core.Vouch())
				}
				c.waitUntil("a node leads", func() bool {
					return slices.ContainsFunc(c.nodes, func(node *testNode) bool { return node.core.leadership != nil })
				})
			}
		}
	})
}

func TestDamageToAWriteAndToItsEndMarkerOnEveryNodeIsDetected(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		c.commitOnAllNodes()
		leader := c.findLeader()
		record := c.proposeRecord(leader)
		c.runFor(50 * time.Millisecond)
		for _, node := range c.nodes {
			number := node.core.syncs.marker.storedNumber
			node.cutPower()
			require.True(t, damageFrame(t, node.disk.fs, []byte(record), 0))
			node.damageEndMarker(number)
			node.damageEndMarker(number) // the second copy
		}
		require.Empty(t, c.runElectionWithoutRecord(record, c.nodes...))
		require.Contains(t, leader.core.GetStatus().Reason, "may hold acknowledged writes")
	})
}

func TestDamagedLastWriteIsCopiedFromAReadReplicaThatStartsLater(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		for _, voterCount := range []int{1, 3} {
			for _, stopNode := range []func(*testNode){(*testNode).cutPower, (*testNode).kill} {
				c := startCluster(t, engine, voterCount)
				replica := c.addReadReplica()
				record := c.commitOnAllNodes()
				replica.cutPower()
				for _, voter := range c.nodes[:voterCount] {
					stopNode(voter)
					require.True(t, damageFrame(t, voter.disk.fs, []byte(record), 0))
					voter.start()
				}
				c.requireNoLeader(c.nodes[:voterCount]...)
				replica.start()
				c.commitRecords(1)
				c.waitUntilHealthy()
				c.requireUnchangedReplicaIDs(voterCount)
			}
		}
	})
}

func TestVouchKeepsThePartOfALostTailThatARunningNodeHolds(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		for _, isHolderAReplica := range []bool{false, true} {
			c := startClusterWithOneSegment(t, engine, 3)
			holder := c.listFollowers()[0]
			if isHolderAReplica {
				holder = c.addReadReplica()
			}
			c.runFor(time.Second)
			syncCounts := map[*testNode]uint64{}
			for _, node := range c.nodes {
				node.isFlushDisabled = true
				if node != holder {
					syncCounts[node] = node.core.log.GetSyncCount()
				}
			}
			first := c.commitOnAllNodes()
			keptCount := len(c.committed)
			c.commitWithout(holder)
			c.heal()
			c.committed, c.packets = c.committed[:keptCount:keptCount], nil
			for _, node := range c.nodes {
				if node.cutPower(); node != holder {
					node.zeroFramesAfter(syncCounts[node])
				}
				node.start()
			}
			c.requireNoLeader(c.nodes...)
			for _, node := range c.nodes {
				if node != holder {
					require.NoError(t, node.core.Vouch())
				}
			}
			require.Contains(t, c.waitForLeader().records, first)
			c.commitRecords(1)
			c.waitUntilHealthy()
		}
	})
}

// The deposed leader comes first among the members, and its uncommitted tail is the longest.
func TestVouchPrefersAReplicasRecordToTheTailOfADeposedLeader(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		c := startClusterWithOneSegment(t, engine, 3)
		deposed, damaged, replica := c.findLeader(), c.listFollowers(), c.addReadReplica()
		c.runFor(time.Second)
		syncCounts := []uint64{damaged[0].core.log.GetSyncCount(), damaged[1].core.log.GetSyncCount()}
		for _, node := range c.nodes {
			node.isFlushDisabled = true
		}
		c.partition(deposed)
		for range 6 {
			c.proposeRecord(deposed)
		}
		c.runFor(2 * time.Second)
		first := c.proposeRecord(c.waitForLeader())
		c.runFor(time.Second)
		keptCount := len(c.committed)
		replica.cutPower()
		c.commitRecords(10)
		c.heal()
		c.committed, c.packets = c.committed[:keptCount:keptCount], nil
		for _, node := range c.nodes {
			node.cutPower()
		}
		for i, node := range damaged {
			node.zeroFramesAfter(syncCounts[i])
		}
		for _, node := range c.nodes {
			node.start()
		}
		c.requireNoLeader(c.nodes...)
		for _, node := range damaged {
			require.NoError(t, node.core.Vouch())
		}
		require.Contains(t, c.waitForLeader().records, first)
	})
}

func TestFourOfFiveNodesElectALeaderAfterATornEntry(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		for _, isFifthWiped := range []bool{false, true} {
			c := startClusterWithOneSegment(t, engine, 5)
			leader, followers := c.findLeader(), c.listFollowers()
			c.runFor(time.Second)
			leader.copyDuration, leader.markerDuration = time.Hour, time.Hour
			record := c.commitWithout(followers...)
			require.False(t, c.isCommitted(record))
			for _, node := range c.nodes {
				node.cutPower()
			}
			require.True(t, damageFrame(t, leader.disk.fs, []byte(record), 0))
			leader.copyDuration, leader.markerDuration = 0, 0
			c.heal()
			if isFifthWiped {
				followers[0].wipe()
				followers[0].start()
			}
			for _, node := range append(followers[1:], leader) {
				node.start()
			}
			require.Zero(t, leader.core.GetStatus().DiscardedIndex)
			c.commitRecords(1)
			c.waitUntilHealthy()
		}
	})
}

// Each node loses any subset of the blocks of a recent write, and one node, which may be a read replica, at most one.
// The cluster checks every applied record.
func TestRandomBlockDamageLosesNoWriteThatOneNodeHolds(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 3))
				voterCount := 1 + 2*random.IntN(3)
				c := startCluster(t, engine, voterCount)
				for range random.IntN(3) {
					c.addReadReplica()
				}
				c.commitRecords(random.IntN(40))
				c.runFor(time.Second)
				leader, record := c.findLeader(), c.generateRecord()
				require.NoError(t, leader.core.Propose(append([]byte(record), make([]byte, random.IntN(3*blockBytes))...)))
				index := leader.core.log.GetLastIndex()
				for range random.IntN(3) {
					c.settle()
					c.proposeRecord(leader)
				}
				c.waitUntil("all nodes have synced the record", func() bool {
					return !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
						return node.core.syncs.syncedIndex < leader.core.log.GetLastIndex()
					})
				})
				c.runFor(time.Duration(random.IntN(3)) * 100 * time.Millisecond)
				holder := c.nodes[random.IntN(len(c.nodes))]
				for _, node := range c.nodes {
					node.cutPower()
					damagedBlocks := random.Uint()
					if node == holder {
						damagedBlocks = 1 << random.IntN(5)
					}
					node.damageBlocksOfFrame(record, func(blockIndex int, block []byte) {
						if damagedBlocks>>blockIndex&1 == 1 {
							clear(block)
						}
					})
					node.start()
				}
				c.commitRecords(1)
				c.waitUntilHealthy()
				require.Contains(t, c.committed[index-1], record)
			})
		}
	})
}
