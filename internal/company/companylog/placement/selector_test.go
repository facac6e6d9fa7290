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
				Distance: drawDuration(), DiskDelay: drawDuration(),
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

func TestProcessorDelayOfAFormerLeaderIsReportedLongerEachTime(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	monitor := NewMonitor("a", now, 1)
	monitor.SetNodes([]string{"a", "b"})
	for _, expected := range []time.Duration{time.Minute, 2 * time.Minute, 4 * time.Minute} {
		monitor.SetCondition(Condition{ProcessorDelay: 50 * time.Millisecond})
		monitor.BuildReports(now, now, DefectNone)
		monitor.RecordResignation(now)
		monitor.SetCondition(Condition{})
		start := now
		for monitor.BuildReports(now, now, DefectNone)[0].LeaderProcessorDelay != 0 {
			now = now.Add(time.Second)
		}
		require.Equal(t, expected, now.Sub(start))
	}
}
