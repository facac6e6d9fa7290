package companylog

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// runUnderLoad proposes a record every 20 ms.
func (c *cluster) runUnderLoad(duration time.Duration) {
	for end := c.now.Add(duration); c.now.Before(end); c.runFor(20 * time.Millisecond) {
		if leader := c.findLeader(); leader != nil {
			c.proposeRecord(leader)
		}
	}
}

// waitForOtherLeader runs under load, and returns the time until a node other than former leads.
func (c *cluster) waitForOtherLeader(former *testNode) time.Duration {
	c.t.Helper()
	return c.waitUntil("another node leads", func() bool {
		c.runUnderLoad(stepDuration)
		return c.findLeader() != nil && c.findLeader() != former
	})
}

func (c *cluster) requireStableLeader() {
	c.t.Helper()
	term := c.waitForLeader().core.saved.Term
	c.runUnderLoad(10 * time.Second)
	require.Equal(c.t, term, c.waitForLeader().core.saved.Term)
}

// delayPackets adds the result of getDelay to what nodes send.
func (c *cluster) delayPackets(nodes []*testNode, getDelay func() time.Duration) {
	c.getDelay = func(sent packet) time.Duration {
		if slices.Contains(nodes, c.getNode(sent.from)) {
			return getDelay()
		}
		return 0
	}
}

func modifyNodes(modify func(*testNode)) func(*cluster, []*testNode) {
	return func(_ *cluster, nodes []*testNode) {
		for _, node := range nodes {
			modify(node)
		}
	}
}

func setConditions(condition placement.Condition) func(*cluster, []*testNode) {
	return modifyNodes(func(node *testNode) { node.core.SetCondition(condition) })
}

// impairments maps the expected reason to a function that impairs nodes.
var impairments = map[string]func(*cluster, []*testNode){
	"slow disk":       modifyNodes(func(node *testNode) { node.syncDuration = 60 * time.Millisecond }),
	"clock":           modifyNodes(func(node *testNode) { node.clockOffset = -time.Hour }),
	"route":           setConditions(newRouteCondition(300, 300, 300)),
	"other companies": setConditions(placement.Condition{Defect: placement.DefectCutOff}),
	"full disk":       setConditions(placement.Condition{Defect: placement.DefectDiskFull}),
	"lacks a link":    setConditions(placement.Condition{HasMissingLink: true}),
	"congested": func(c *cluster, nodes []*testNode) {
		c.delayPackets(nodes, func() time.Duration { return 60 * time.Millisecond })
	},
	"lossy": func(c *cluster, nodes []*testNode) {
		// A retransmission delays a fifth of the messages.
		c.delayPackets(
			nodes,
			func() time.Duration { return time.Duration(c.random.IntN(5)/4) * 200 * time.Millisecond },
		)
	},
}

func TestLeadershipLeavesAnImpairedNodeUnlessAllAreImpaired(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for reason, impair := range impairments {
			t.Run(reason, func(t *testing.T) {
				c := startCluster(t, engine, 5)
				setConditions(newRouteCondition(20, 20, 20))(c, c.nodes)
				c.runUnderLoad(2 * time.Second)
				former := c.findLeader()
				impair(c, []*testNode{former})
				elapsed := c.waitUntil("the status names the cause", func() bool {
					c.runUnderLoad(stepDuration)
					return strings.Contains(former.core.GetStatus().LeaderDisadvantage, reason)
				})
				require.Less(t, elapsed+c.waitForOtherLeader(former), 3*time.Second)
				c.requireStableLeader()
				impair(c, c.nodes)
				c.runUnderLoad(3 * time.Second)
				c.requireStableLeader()
			})
		}
	})
}

func TestNodeWithAMissingLinkReplacesOnlyALeaderThatIsCutOff(t *testing.T) {
	c := startCluster(t, engines[0], 3)
	leader := c.findLeader()
	for _, node := range c.nodes {
		node.core.SetCondition(placement.Condition{HasMissingLink: node != leader, IsPreferred: node != leader})
	}
	c.runUnderLoad(10 * time.Second)
	require.Same(t, leader, c.findLeader())
	leader.core.SetCondition(placement.Condition{HasMissingLink: true, Defect: placement.DefectCutOff})
	require.Less(t, c.waitForOtherLeader(leader), 3*time.Second)
}

func TestDelayThatFollowsTheLeaderCausesFewTransfers(t *testing.T) {
	c := startCluster(t, engines[0], 5)
	term := c.findLeader().core.saved.Term
	for range 600 {
		for _, node := range c.nodes {
			node.syncDuration = 0
		}
		c.waitForLeader().syncDuration = 100 * time.Millisecond
		c.runUnderLoad(100 * time.Millisecond)
	}
	require.LessOrEqual(t, c.findLeader().core.saved.Term-term, uint64(3))
}

// Each process gets the processor only after a random wait, the leader after a longer one.
func TestOverloadedProcessorsCauseNoElection(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		leader := c.findLeader()
		term, start := leader.core.saved.Term, c.now
		resumeTimes := map[*testNode]time.Time{}
		for c.now.Sub(start) < time.Minute {
			for _, node := range c.nodes {
				node.isPaused = c.now.Before(resumeTimes[node])
				if maxWait := min(stepDuration+c.now.Sub(start)/10, time.Second); !node.isPaused {
					if node != leader {
						maxWait /= 3
					}
					resumeTimes[node] = c.now.Add(time.Duration(c.random.Int64N(int64(maxWait))))
				}
			}
			if !leader.isPaused {
				c.proposeRecord(leader)
			}
			c.runStep()
		}
		require.Equal(t, term, leader.core.saved.Term)
	})
}

var oneWayMilliseconds = [3][3]time.Duration{{0, 5, 15}, {5, 0, 15}, {15, 15, 0}}

func TestLeaderMovesToTheRegionOfTheClients(t *testing.T) {
	// Node a, the first leader, is in the distant region.
	for _, regions := range [][]int{{2, 2, 2, 1, 1, 0, 0}, {2, 2, 1, 1, 1, 0, 0}, {2, 2, 1, 1, 0, 0, 0}} {
		c := startCluster(t, engines[0], 7)
		getRegion := func(name string) int { return regions[name[0]-'a'] }
		c.getDelay = func(sent packet) time.Duration {
			return oneWayMilliseconds[getRegion(sent.from)][getRegion(sent.to)] * time.Millisecond
		}
		for clientRegion, entryNode := range []*testNode{c.nodes[6], c.nodes[3]} {
			setConditions(placement.Condition{})(c, c.nodes)
			entryNode.core.SetCondition(placement.Condition{WriteRate: 1000})
			c.runUnderLoad(25 * time.Second)
			require.Equal(t, clientRegion, getRegion(c.waitForLeader().name))
			c.requireStableLeader()
		}
	}
}

func TestPreferredNodeLeadsWhileItIsHealthy(t *testing.T) {
	c := startCluster(t, engines[0], 3)
	first, preferred := c.findLeader(), c.listFollowers()[1]
	preferred.core.SetCondition(placement.Condition{IsPreferred: true})
	c.waitForOtherLeader(first)
	c.requireStableLeader()
	require.Same(t, preferred, c.findLeader())

	preferred.syncDuration = 60 * time.Millisecond
	c.waitForOtherLeader(preferred)
	c.requireStableLeader()
	preferred.syncDuration = 0
	c.waitForOtherLeader(c.findLeader())
	require.Same(t, preferred, c.findLeader())

	// An operator's choice is not undone.
	require.NoError(t, c.applyChange(first, Change{ChangeTransferLeadership, Member{Name: first.name}}))
	c.requireStableLeader()
}

func TestEveryNodeListsASlowFollowerUnlessAllAreSlow(t *testing.T) {
	c := startCluster(t, engines[0], 5)
	slow := c.listFollowers()[0]
	impairments["slow disk"](c, []*testNode{slow})
	c.runUnderLoad(1500 * time.Millisecond)
	for _, node := range c.nodes {
		require.Equal(t, []string{slow.name}, node.core.slowNodes)
	}
	impairments["slow disk"](c, c.nodes)
	c.runUnderLoad(1500 * time.Millisecond)
	require.Empty(t, slow.core.slowNodes)
}

func TestTransferAcrossRegionsEndsAtTheSuccessor(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 7)
		regions := []int{2, 2, 2, 0, 0, 1, 1}
		c.getDelay = func(sent packet) time.Duration {
			return oneWayMilliseconds[regions[sent.from[0]-'a']][regions[sent.to[0]-'a']] * time.Millisecond
		}
		for range 20 {
			for _, node := range c.nodes {
				node.syncDuration = time.Duration(c.random.IntN(15)) * time.Millisecond
			}
			c.runUnderLoad(time.Duration(500+c.random.IntN(200)) * time.Millisecond)
			former, successor := c.findLeader(), c.listFollowers()[c.random.IntN(6)]
			former.core.beginTransfer(handover{successor: successor.name, isNamed: true})
			require.Less(t, c.waitForOtherLeader(former), 300*time.Millisecond)
			require.Equal(t, successor.name, c.findLeader().name)
		}
	})
}

func TestNamedLeaderStaysAlthoughAnotherNodeIsPreferred(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		preferred, named := c.findLeader(), c.listFollowers()[0]
		preferred.core.SetCondition(placement.Condition{IsPreferred: true})
		c.runUnderLoad(2 * time.Second)
		require.NoError(t, c.applyChange(preferred, Change{ChangeTransferLeadership, Member{Name: named.name}}))
		c.requireStableLeader()
		require.Equal(t, named.name, c.findLeader().name)
	})
}
