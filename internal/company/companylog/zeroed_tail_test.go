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

// zeroFramesAfter is damageFramesAfter for damage that leaves no header.
func (n *testNode) zeroFramesAfter(number uint64) {
	editLogFile(n.cluster.t, n.disk.fs, "00000001.wal", func(contents []byte) { clear(contents[number*2*blockBytes:]) })
	damageCopies(n.cluster.t, n.disk.fs)
}

func TestVouchRefusesAZeroedLogThatEndsBeforeItsLedger(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		c := damageTermChangeOnTwoNodes(t, engine, (*testNode).zeroFramesAfter)
		c.partition(c.nodes[0])
		c.requireNoLeader(c.nodes...)
		core := c.nodes[1].core
		require.Less(t, core.log.GetLastIndex(), core.applies.appliedIndex)
		require.ErrorContains(t, core.Vouch(), "nerova backup restore")
		require.NotEqual(t, diskVerified, core.diskState)

		c.heal()
		c.commitRecords(1)
		c.waitUntilHealthy()
		c.requireUnchangedReplicaIDs(3)
	})
}

// retireTwoLogs restarts the followers of three nodes with old logs, which lack the returned record.
func retireTwoLogs(
	t *testing.T, engine local.Factory, keepsLedgers bool,
) (c *cluster, intact *testNode, record string) {
	c = startCluster(t, engine, 3)
	intact, followers := c.findLeader(), c.listFollowers()
	oldDisks := []diskImage{followers[0].copyDisk(), followers[1].copyDisk()}
	record = c.commitOnAllNodes()
	c.waitUntilHealthy()
	intact.kill()
	for i, node := range followers {
		if node.kill(); keepsLedgers {
			oldDisks[i].durableRecords = node.records
		}
		node.disk = oldDisks[i]
		node.start()
		require.True(t, node.core.hasRetiredLog)
	}
	return c, intact, record
}

func TestVouchReinstatesNoLogThatEndsBeforeItsLedger(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		c, intact, _ := retireTwoLogs(t, engine, true)
		retired := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == intact })
		for _, node := range retired {
			require.ErrorContains(t, node.core.Vouch(), "nerova backup restore")
			require.NoError(t, node.core.Err())
			require.True(t, node.core.hasRetiredLog)
		}
		c.requireNoLeader(retired...)

		intact.start()
		c.runFor(2 * time.Second)
		for _, node := range retired {
			require.NoError(t, node.core.Vouch())
		}
		c.commitRecords(1)
		c.waitUntilHealthy()
	})
}

func TestReinstatedLogsElectNoLeaderThatLacksTheRecordsOfARunningNode(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		c, intact, record := retireTwoLogs(t, engine, false)
		intact.start()
		c.runFor(10 * time.Second)
		for _, node := range c.nodes {
			require.NoError(t, node.core.Vouch())
		}
		require.Contains(t, c.waitForLeader().records, record)
		c.commitRecords(1)
		c.waitUntilHealthy()
	})
}

func TestZeroedLogKeepsItsVoteAcrossReboots(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		c := startClusterWithOneSegment(t, engine, 3)
		elector, successor := c.listFollowers()[0], c.listFollowers()[1]
		syncCount := elector.core.log.GetSyncCount()
		c.findLeader().kill()
		c.commitRecords(1)
		successor.kill()
		expected := elector.core.saved.HardState
		require.NotZero(t, expected.Vote)
		elector.cutPower()
		elector.zeroFramesAfter(syncCount)
		for range 2 { // The first process writes no frame.
			elector.start()
			require.Equal(t, expected, elector.core.saved.HardState)
			elector.cutPower()
		}
	})
}

// The only voter has lost the frames in which the company grew, and its configuration file names no peer.
func TestZeroedLogLeadsNoOutdatedMembership(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		c := startClusterWithOneSegment(t, engine, 1)
		founder := c.nodes[0]
		syncCount := founder.core.log.GetSyncCount()
		founder.isConfiguredAlone = false
		for range 2 {
			added := c.createNode()
			added.start()
			require.NoError(t, c.applyChange(founder, Change{ChangeAddNode, Member{Name: added.name}}))
			c.waitUntilHealthy()
		}
		founder.cutPower()
		founder.zeroFramesAfter(syncCount)
		founder.isConfiguredAlone = true
		c.partition(founder)
		founder.start()
		c.requireNoLeader(founder)
		c.commitRecords(1)
		c.heal()
		c.waitUntilHealthy()
	})
}

// All logs but one lose their frames from a random point of a history with changes of leader and membership, and
// restarts. The cluster checks every applied record.
func TestRandomZeroedTailsLoseNoWriteThatOneNodeHolds(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
			t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 4))
				c := startClusterWithOneSegment(t, engine, 3+2*random.IntN(2))
				voters := slices.Clone(c.nodes)
				syncCounts := map[*testNode][]uint64{}
				for range 4 {
					for _, node := range voters {
						syncCounts[node] = append(syncCounts[node], node.core.log.GetSyncCount())
					}
					c.runRandomTransition(random, voters[random.IntN(len(voters))])
					c.commitOnAllNodes()
				}
				intact := voters[random.IntN(len(voters))]
				for _, node := range voters {
					if node.kill(); random.IntN(2) == 0 {
						node.cutPower()
					}
					if node != intact {
						node.zeroFramesAfter(syncCounts[node][random.IntN(4)])
					}
					node.start()
				}
				c.commitRecords(1)
				c.waitUntilHealthy()
				c.requireUnchangedReplicaIDs(len(voters))
			})
		}
	})
}

func (c *cluster) runRandomTransition(random *rand.Rand, node *testNode) {
	switch random.IntN(3) {
	case 0:
		require.NoError(c.t, c.applyChange(node, Change{ChangeTransferLeadership, Member{Name: node.name}}))
	case 1:
		c.addReadReplica()
	default:
		node.cutPower()
		node.start()
	}
	c.waitUntilHealthy()
}
