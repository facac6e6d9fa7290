package companylog

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

// nodeFaults put a node that does not lead into each state in which it cannot replace a voter.
var nodeFaults = map[string]func(*testNode){
	"down":      (*testNode).kill,
	"paused":    func(node *testNode) { node.isPaused = true },
	"cut off":   func(node *testNode) { node.cluster.partition(node) },
	"hung disk": func(node *testNode) { node.isDiskStalled = true },
	"no ledger": func(node *testNode) {
		node.kill()
		node.disk.durableRecords, node.isRestoreStalled = nil, true
		node.start()
	},
	"empty disk": func(node *testNode) {
		node.wipe()
		node.isRestoreStalled = true
		node.start()
	},
}

// startTrimmedCluster returns voters and one read replica, whose logs no longer determine their state.
func startTrimmedCluster(t *testing.T, engine local.Factory, voterCount int, seed uint64) (*cluster, *testNode) {
	c := newCluster(t, engine, voterCount, seed)
	c.waitUntilHealthy()
	replica := c.addReadReplica()
	for slices.ContainsFunc(c.nodes, func(node *testNode) bool {
		return node.core.log.GetFirstIndex() == 1
	}) {
		c.commitRecords(8)
		c.runFor(200 * time.Millisecond)
	}
	c.waitUntilHealthy()
	return c, replica
}

// tryChange reports whether node confirms change within 5 s, and then lets any later effect of it occur.
func (c *cluster) tryChange(node *testNode, change Change) (isDone bool, err error) {
	readSequence := node.core.RequestReadIndex()
	for end := c.now.Add(5 * time.Second); c.now.Before(end) && !isDone && err == nil; c.runStep() {
		isDone, err = node.core.RequestConfirmedChange(change, readSequence)
	}
	c.runFor(2 * time.Second)
	return isDone, err
}

// Each change either succeeds or is refused, and the company then still commits and holds its ledger on a majority.
func TestEveryChangeKeepsAQuorumInEveryStateOfANode(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, faultName := range slices.Sorted(maps.Keys(nodeFaults)) {
			for changeIndex := range 8 {
				t.Run(fmt.Sprint(faultName, "/", changeIndex), func(t *testing.T) {
					t.Parallel()
					checkChangeWithFaultyNode(t, engine, nodeFaults[faultName], changeIndex)
				})
			}
		}
	})
}

func checkChangeWithFaultyNode(t *testing.T, engine local.Factory, injectFault func(*testNode), changeIndex int) {
	random := rand.New(rand.NewPCG(*firstSeed, uint64(changeIndex)))
	c, replica := startTrimmedCluster(t, engine, 3, random.Uint64())
	leader := c.findLeader()
	followers := slices.DeleteFunc(c.listFollowers(), func(node *testNode) bool { return node == replica })
	healthy, faulty, added := followers[0], followers[1], c.createNode()
	test := []struct {
		kind           ChangeKind
		target, faulty *testNode
		isDoneExpected bool
	}{
		{ChangeRemoveNode, healthy, faulty, false},
		{ChangeRemoveNode, leader, faulty, false},
		{ChangeRemoveNode, faulty, faulty, true},
		{ChangeRemoveNode, replica, replica, true},
		{ChangeTransferLeadership, faulty, faulty, false},
		{ChangeAddNode, added, faulty, true},
		{ChangePromoteNode, replica, faulty, true},
		{ChangePromoteNode, replica, replica, true},
	}[changeIndex]
	added.start()
	injectFault(test.faulty)
	if test.faulty == replica {
		faulty.kill()
	}
	c.runFor(time.Duration(random.IntN(3)) * 500 * time.Millisecond)

	caller := []*testNode{leader, healthy}[random.IntN(2)]
	isDone, err := c.tryChange(caller, Change{test.kind, Member{Name: test.target.name}})
	require.Equal(t, test.isDoneExpected, isDone, "%v", err)
	require.Equal(t, !test.isDoneExpected, err != nil)
	if isDone && test.kind == ChangeRemoveNode && test.target.core != nil {
		test.target.kill()
	}
	c.commitRecords(1)
	c.runFor(200 * time.Millisecond)
	core := c.findLeader().core
	require.True(t, core.membership.HasQuorum(func(id local.ReplicaID) bool {
		return len(c.getNode(core.saved.configuration.findNode(id)).records) == len(c.committed)
	}))
	if test.kind != ChangeTransferLeadership && test.kind != ChangeRemoveNode {
		member := core.saved.configuration.members[core.saved.configuration.findMember(test.target.name)]
		require.Equal(t, test.target != test.faulty, member.voterID != 0)
	}
}

func TestFollowerThatIsCutOffConfirmsNoChange(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		replica := c.addReadReplica()
		leader, stale, added := c.findLeader(), c.listFollowers()[0], c.createNode()
		c.partition(stale)
		require.NoError(t, c.applyChange(leader, Change{ChangeAddNode, Member{Name: added.name}}))
		require.NoError(t, c.applyChange(leader, Change{ChangeRemoveNode, Member{Name: replica.name}}))
		for _, change := range []Change{
			{ChangeTransferLeadership, Member{Name: leader.name}},
			{ChangeRemoveNode, Member{Name: added.name}},
			{ChangeAddNode, Member{Name: replica.name}},
		} {
			isDone, _ := c.tryChange(stale, change)
			require.False(t, isDone, "%+v", change)
		}
	})
}

func TestConfirmedRemovalOutlastsAnImmediateCrashOfAllNodes(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, nodeCount := range []int{2, 4} {
			for _, isLeaderRemoved := range []bool{false, true} {
				c := startCluster(t, engine, nodeCount)
				caller, removed := c.findLeader(), c.listFollowers()[0]
				if isLeaderRemoved {
					caller, removed = removed, caller
				}
				for _, node := range c.nodes {
					node.syncDuration = 50 * time.Millisecond
				}
				require.NoError(t, c.applyChange(caller, Change{ChangeRemoveNode, Member{Name: removed.name}}))
				for _, node := range c.nodes {
					node.isConfiguredAlone = nodeCount == 2
					node.cutPower()
				}
				c.packets = nil
				for _, node := range c.nodes {
					if node != removed {
						node.start()
					}
				}
				c.commitRecords(1)
				c.waitUntil("the node is no member", func() bool {
					return caller.core.saved.configuration.findMember(removed.name) < 0
				})
			}
		}
	})
}

func TestLearnerWithASlowDiskBecomesAVoter(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		replica := c.addReadReplica()
		replica.syncDuration, replica.markerDuration = time.Second, time.Second
		require.NoError(t, c.applyChange(replica, Change{ChangePromoteNode, Member{Name: replica.name}}))
		c.waitUntil("the node votes", func() bool { return replica.getRole() == RoleFollower })
	})
}
