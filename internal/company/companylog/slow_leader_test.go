package companylog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// maxReplacementTime is the time within which a slow leader must be replaced.
const maxReplacementTime = 2 * time.Second

// idleCondition is that of a node with spare processors.
var idleCondition = placement.Condition{UsedMillicores: 200, AvailableMillicores: 4000}

// newRouteCondition takes the round trips to the three other companies of four, in milliseconds.
func newRouteCondition(milliseconds ...time.Duration) placement.Condition {
	condition := placement.Condition{FaultCount: 1}
	for _, roundTrip := range milliseconds {
		roundTrip *= time.Millisecond
		condition.Routes = append(condition.Routes, placement.Route{RoundTrip: roundTrip, Limit: roundTrip})
	}
	return condition
}

// runWithPauses proposes a record in each step in which the leader runs. It returns when each new term was first seen.
func (c *cluster) runWithPauses(
	duration time.Duration, isPaused func(node *testNode, elapsed time.Duration) bool,
) (changeTimes []time.Duration) {
	start, term := c.now, c.waitForLeader().core.saved.Term
	for ; c.now.Sub(start) < duration; c.runStep() {
		for _, node := range c.nodes {
			node.isPaused = isPaused(node, c.now.Sub(start))
		}
		if leader := c.findLeader(); leader != nil {
			if c.now.Sub(start)%(4*stepDuration) == 0 {
				c.proposeRecord(leader)
			}
			if leader.core.saved.Term != term {
				term, changeTimes = leader.core.saved.Term, append(changeTimes, c.now.Sub(start))
			}
		}
	}
	for _, node := range c.nodes {
		node.isPaused = false
	}
	return changeTimes
}

func startIdleCluster(t *testing.T, engine local.Factory, nodeCount int) *cluster {
	c := startCluster(t, engine, nodeCount)
	setConditions(idleCondition)(c, c.nodes)
	c.runUnderLoad(2 * time.Second)
	return c
}

func TestLeaderWithRepeatedPausesIsReplacedOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	pausesAndPeriods := [][2]time.Duration{{300, 350}, {450, 500}, {80, 100}, {75, 115}, {150, 330}, {400, 1000}}
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, nodeCount := range []int{3, 5} {
			for _, milliseconds := range pausesAndPeriods {
				pause, period := milliseconds[0]*time.Millisecond, milliseconds[1]*time.Millisecond
				c := startIdleCluster(t, engine, nodeCount)
				slow := c.findLeader()
				changeTimes := c.runWithPauses(12*time.Second, func(node *testNode, elapsed time.Duration) bool {
					return node == slow && elapsed%period < pause
				})
				description := fmt.Sprintf("%d nodes, %s of each %s", nodeCount, pause, period)
				require.Len(t, changeTimes, 1, description)
				require.Less(t, changeTimes[0], maxReplacementTime, description)
				require.NotSame(t, slow, c.waitForLeader(), description)
			}
		}
	})
}

func TestRarePausesAndASlowFollowerCauseNoTransfer(t *testing.T) {
	c := startIdleCluster(t, engines[0], 3)
	leader, slow := c.findLeader(), c.listFollowers()[0]
	require.Empty(t, c.runWithPauses(30*time.Second, func(node *testNode, elapsed time.Duration) bool {
		return node == leader && elapsed%(5*time.Second) < 350*time.Millisecond
	}))
	require.Empty(t, c.runWithPauses(10*time.Second, func(node *testNode, elapsed time.Duration) bool {
		return node == slow && elapsed%(350*time.Millisecond) < 300*time.Millisecond
	}))
	require.Equal(t, []string{slow.name}, leader.core.slowNodes)
}

// Each node has spare processors, and is paused at random times, independently of the others.
func TestEquallyFrequentPausesCauseNoTransfer(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, meanGap := range []time.Duration{50 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		for _, nodeCount := range []int{3, 5} {
			c := startIdleCluster(t, engines[0], nodeCount)
			random, resumeTimes := rand.New(rand.NewPCG(1, 2)), map[*testNode]time.Duration{}
			require.Empty(t, c.runWithPauses(time.Minute, func(node *testNode, elapsed time.Duration) bool {
				if elapsed > resumeTimes[node] && random.Int64N(int64(meanGap)) < int64(stepDuration) {
					resumeTimes[node] = elapsed + time.Duration(random.Int64N(int64(150*time.Millisecond)))
				}
				return elapsed < resumeTimes[node]
			}), "%d nodes, gaps of %s", nodeCount, meanGap)
		}
	}
}

func TestLeaderWhoseLoadWouldSaturateAnyNodeStays(t *testing.T) {
	c := startIdleCluster(t, engines[0], 5)
	leader := c.findLeader()
	leader.core.SetCondition(placement.Condition{UsedMillicores: 3800, AvailableMillicores: 4000})
	isPaused := func(node *testNode, elapsed time.Duration) bool {
		return node == leader && elapsed%(115*time.Millisecond) < 110*time.Millisecond
	}
	require.Empty(t, c.runWithPauses(20*time.Second, isPaused))
	leader.core.SetCondition(placement.Condition{UsedMillicores: 1000, AvailableMillicores: 1000})
	require.Len(t, c.runWithPauses(maxReplacementTime, isPaused), 1, "another node has four times its processors")
}

func TestSlowRouteCountsOnlyIfTheFastestQuorumWaits(t *testing.T) {
	c := startCluster(t, engines[0], 3)
	leader := c.findLeader()
	setConditions(newRouteCondition(20, 20, 160))(c, c.nodes)
	for _, condition := range []placement.Condition{newRouteCondition(2000, 20, 160), newRouteCondition(60, 60, 200)} {
		leader.core.SetCondition(condition)
		c.requireStableLeader()
	}
	setConditions(newRouteCondition(20, 20, 2000))(c, c.nodes)
	leader.core.SetCondition(newRouteCondition(20, 200, 2000))
	require.Less(t, c.waitForOtherLeader(leader), maxReplacementTime, "the third company is down")
}

// More than f companies delay whichever node leads, and pause between their attempts.
func TestRoutesThatFollowTheLeaderCauseEverRarerTransfers(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := startCluster(t, engines[0], 3)
	var lastChangeTime time.Duration
	term := c.findLeader().core.saved.Term
	changeTimes := c.runWithPauses(5*time.Minute, func(node *testNode, elapsed time.Duration) bool {
		if node.core.saved.Term > term {
			term, lastChangeTime = node.core.saved.Term, elapsed
		}
		if node.core.leadership != nil && elapsed-lastChangeTime > 3*time.Second {
			node.core.SetCondition(newRouteCondition(500, 500, 20))
		} else {
			node.core.SetCondition(newRouteCondition(20, 20, 20))
		}
		return false
	})
	require.NotEmpty(t, changeTimes)
	require.LessOrEqual(t, len(changeTimes), 5*len(c.nodes), "each node's penalties are 15, 30, 60, 120 and 240 s")
}
