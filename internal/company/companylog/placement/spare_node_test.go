package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpareNodeIsTheLeastBusyHealthyNearbyFollower(t *testing.T) {
	now := time.Now()
	monitor := NewMonitor("own", now, 1)
	monitor.SetNodes([]string{"leader", "distant", "full", "spare", "busy"})
	for _, p := range monitor.peers {
		p.receiveTime, p.roundTrips = now, []time.Duration{time.Millisecond}
	}
	monitor.findPeer("distant").roundTrips[0] = 2 * maxSpareRoundTrip
	monitor.findPeer("full").report.Defect = DefectDiskFull
	monitor.findPeer("spare").report.WriteRate = 10
	monitor.findPeer("busy").report.WriteRate = 30

	monitor.SetCondition(Condition{WriteRate: 20})
	_, isFound := monitor.FindSpareNode(now, "leader")
	require.False(t, isFound, "a busier follower passes a client on first")

	monitor.SetCondition(Condition{WriteRate: 40})
	spare, _ := monitor.FindSpareNode(now, "leader")
	require.Equal(t, SpareNode{10, []string{"own", "leader", "distant", "full", "busy"}}, spare)
}
