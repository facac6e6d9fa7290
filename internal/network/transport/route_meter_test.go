package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func (n *testNode) setPath(path memoryPath) {
	host := n.options.Listener.(*memoryListener)
	host.network.mutex.Lock()
	defer host.network.mutex.Unlock()
	host.path = &path
}

// measureRouteExcess gives a leader and a follower their paths, and lets the leader send 100 kB a second. It returns
// by how much the leader's round trip exceeds the follower's limit after 1.2 s with large probes.
func measureRouteExcess(t *testing.T, leaderPath, followerPath memoryPath) (excess time.Duration) {
	virtualtime.RunTest(t, func(t *testing.T) {
		companies := newTestConsortium(t, useNetwork(newMemoryNetwork(1, memoryPath{delay: time.Millisecond})))
		leader, follower := companies.startNode(carrierIndex, "node1"), companies.startNode(carrierIndex, "node2")
		remote := companies.startNode(portIndex, "node1")
		remote.handleMessage = func(link.Class, []byte) {}
		leader.link.Activate(1, leader)
		remote.link.Activate(1, remote)
		time.Sleep(2*routeWindow + 123*time.Microsecond)
		leader.setPath(leaderPath)
		follower.setPath(followerPath)
		for step := range 75 {
			if step == 15 {
				leader.link.SetLargeProbes(true)
				follower.link.SetLargeProbes(true)
			}
			require.True(t, leader.link.Send("port1", link.Payload, make([]byte, 2000)))
			time.Sleep(20*time.Millisecond + time.Microsecond)
		}
		require.Equal(t, []string{"port1"}, leader.link.ListReachableCompanies())
		roundTrip, _ := leader.link.MeasureRoute("port1")
		_, limit := follower.link.MeasureRoute("port1")
		excess = roundTrip - limit
	})
	return excess
}

func TestProbesShowAnImpairedRouteUnlessTheFollowerHasItToo(t *testing.T) {
	healthy := memoryPath{delay: time.Millisecond}
	require.LessOrEqual(t, measureRouteExcess(t, healthy, healthy), time.Duration(0))
	for name, path := range map[string]memoryPath{
		"slow":               {delay: 150 * time.Millisecond},
		"narrow":             {delay: time.Millisecond, bytesPerSecond: 50_000},
		"large packets lost": {delay: time.Millisecond, maxWriteBytes: 1420},
	} {
		require.Greater(t, measureRouteExcess(t, path, healthy), 100*time.Millisecond, name)
		require.Less(t, measureRouteExcess(t, path, path), 50*time.Millisecond, name)
	}
}

func TestRouteLimitCoversAnUnansweredProbeAndAnOutage(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	now := time.Unix(1, 0)
	var route routeMeter
	exchangeProbe := func() {
		now = now.Add(probeInterval)
		route.recordRequest(now, false)
		route.recordAnswer(now, now.Add(roundTrip))
	}
	requireRoute := func(elapsed, expectedRoundTrip, expectedLimit time.Duration) {
		t.Helper()
		current, limit := route.measureRoute(now.Add(elapsed))
		require.Equal(t, []time.Duration{expectedRoundTrip, expectedLimit}, []time.Duration{current, limit})
	}
	requireRoute(0, maxRouteRoundTrip, maxRouteRoundTrip)
	exchangeProbe()
	requireRoute(roundTrip, roundTrip, roundTrip)
	now = now.Add(probeInterval)
	route.recordRequest(now, false)
	requireRoute(200*time.Millisecond, 200*time.Millisecond, maxRouteRoundTrip)
	exchangeProbe()
	requireRoute(roundTrip, roundTrip, maxRouteRoundTrip)
	for range routeWindow/probeInterval + 1 {
		exchangeProbe()
	}
	requireRoute(roundTrip, roundTrip, roundTrip)
}

// If the leader counted as cut off before the other nodes, an outage of other companies would move the leadership.
func TestOutageEndsTheReachabilityAtOneTimeWhicheverProbeIsLost(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		companies := newTestConsortium(t, useNetwork(newMemoryNetwork(1, memoryPath{delay: time.Millisecond})))
		early, late := companies.startNode(carrierIndex, "node1"), companies.startNode(carrierIndex, "node2")
		companies.startNode(portIndex, "node1")
		time.Sleep(2*time.Second + 123*time.Microsecond)
		early.setPath(memoryPath{delay: time.Hour})
		time.Sleep(probeInterval + time.Millisecond)
		late.setPath(memoryPath{delay: time.Hour})
		early.link.SetLargeProbes(true)
		late.link.SetLargeProbes(true)
		for _, expectedCount := range []int{1, 0} {
			time.Sleep(2*probeTimeout + time.Second + time.Millisecond)
			require.Len(t, early.link.ListReachableCompanies(), expectedCount)
			require.Len(t, late.link.ListReachableCompanies(), expectedCount)
		}
	})
}
