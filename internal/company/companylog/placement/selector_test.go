package placement

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConstantAssessmentsNeverCauseACycle(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawDuration := func() time.Duration { return time.Duration(random.IntN(1<<random.IntN(9))) * time.Millisecond }
	for range 20_000 {
		nodes := make([]Assessment, 2+random.IntN(6))
		for i := range nodes {
			nodes[i] = Assessment{
				Node: string(rune('a' + i)), IsPreferred: random.IntN(3) == 0, Defect: Defect(random.IntN(10) / 9),
				Distance: drawDuration(), CommitDelay: drawDuration(), VoteDelay: drawDuration(),
			}
		}
		var leaders []int
		for leader := 0; leader >= 0; {
			require.NotContains(t, leaders, leader, "%+v", nodes)
			leaders = append(leaders, leader)
			selector := Selector{worseTime: confirmationTime}
			decision := selector.SelectLeader(
				time.Time{},
				nodes[leader],
				slices.Concat(nodes[:leader], nodes[leader+1:]),
			)
			leader = slices.IndexFunc(nodes, func(node Assessment) bool { return node.Node == decision.Successor })
		}
	}
}

func TestPenaltyOfAFormerLeaderIsLongerEachTime(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	monitor := NewMonitor("a", now, 1)
	monitor.SetNodes([]string{"a", "b"})
	for _, expected := range []time.Duration{minPenaltyTime, 2 * minPenaltyTime, 4 * minPenaltyTime} {
		monitor.RecordResignation(now, Decision{isForDelay: true})
		start := now
		for monitor.BuildReports(now, now, DefectNone, Progress{})[0].HasPenalty {
			now = now.Add(time.Second)
		}
		require.Equal(t, expected, now.Sub(start))
	}
}

// The liars answer the leader as late, and the other node as early, as they like.
func TestFaultyCompaniesCauseNoRouteDelay(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 10_000 {
		faultCount := 1 + random.IntN(10)
		var leader, follower Report
		leader.FaultCount = uint64(faultCount)
		for index := range 3 * faultCount {
			own := time.Duration(random.IntN(300)) * time.Millisecond
			other := own
			if index < faultCount {
				own, other = time.Duration(random.IntN(2000))*time.Millisecond, other/10
			}
			leader.Routes, follower.Routes = append(leader.Routes, Route{own, own}), append(follower.Routes, Route{other, other})
		}
		require.Zero(t, computeRouteDelay(&leader, []*Report{&follower}), "%v %v", leader.Routes, follower.Routes)
	}
}
