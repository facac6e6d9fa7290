package client

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// The time between two probes doubles from minProbeInterval to maxProbeInterval.
	minProbeInterval = 10 * time.Millisecond
	maxProbeInterval = time.Second
	// roundTripLifetime is how long the lowest measurement of a node hides higher ones.
	roundTripLifetime = time.Minute
	// A node is near if its round trip is within nearMargin of the lowest one, plus a quarter of that.
	nearMargin       = 2 * time.Millisecond
	maxTopologyCount = 256
	// standbyDialsPerSecond keeps the Clients of an overloaded process, whose calls are all late, from adding handshakes.
	standbyDialsPerSecond = 10
)

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// topology is what the Clients of one process know about a list of nodes. Sharing it keeps thousands of
// them from probing each node, and from connecting to the leader only to leave it.
type topology struct {
	nodes        []Node
	leaderName   atomic.Pointer[string]
	standbyDials *rate.Limiter

	// mutex is held during a probe.
	mutex         sync.Mutex
	roundTrips    []roundTrip
	probeInterval time.Duration
	nextProbeTime time.Time
}

type roundTrip struct {
	duration   time.Duration
	expiryTime time.Time
}

var topologies struct {
	sync.Mutex
	known []*topology
}

func getTopology(nodes []Node) *topology {
	topologies.Lock()
	defer topologies.Unlock()
	for _, known := range topologies.known {
		if slices.Equal(known.nodes, nodes) {
			return known
		}
	}
	added := &topology{nodes: slices.Clone(nodes), roundTrips: make([]roundTrip, len(nodes))}
	added.standbyDials = rate.NewLimiter(standbyDialsPerSecond, standbyDialsPerSecond)
	topologies.known = append(topologies.known[max(0, len(topologies.known)-maxTopologyCount):], added)
	return added
}

func (t *topology) isLeader(index int) bool {
	name := t.leaderName.Load()
	return name != nil && *name == t.nodes[index].Name
}

// findNearNodes reports for each node whether it is near. All are if none has answered a probe.
func (t *topology) findNearNodes(ctx context.Context, dial dialFunc) (isNear []bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Now().After(t.nextProbeTime) {
		t.probeNodes(ctx, dial)
		t.probeInterval = min(max(2*t.probeInterval, minProbeInterval), maxProbeInterval)
		t.nextProbeTime = time.Now().Add(t.probeInterval)
	}
	durations := slices.Repeat([]time.Duration{time.Hour}, len(t.nodes))
	for index, measured := range t.roundTrips {
		if measured.expiryTime.After(time.Now()) {
			durations[index] = measured.duration
		}
	}
	for _, duration := range durations {
		isNear = append(isNear, duration <= getNearLimit(slices.Min(durations)))
	}
	return isNear
}

func getNearLimit(lowest time.Duration) time.Duration { return lowest + lowest/4 + nearMargin }

// probeNodes opens a TCP connection to each node, which costs far less than a TLS handshake. It waits for the near
// ones, and for at most dialStagger.
func (t *topology) probeNodes(ctx context.Context, dial dialFunc) {
	ctx, cancel := context.WithTimeout(ctx, dialStagger)
	defer cancel()
	var probes sync.WaitGroup
	for index, node := range t.nodes {
		probes.Go(func() {
			startTime := time.Now()
			socket, err := dial(ctx, "tcp", node.GRPCAddress)
			if err != nil {
				return
			}
			duration := time.Since(startTime)
			time.AfterFunc(getNearLimit(duration)-duration, cancel)
			if known := &t.roundTrips[index]; !startTime.Before(known.expiryTime) {
				*known = roundTrip{duration, startTime.Add(roundTripLifetime)}
			} else if duration <= getNearLimit(known.duration) {
				*known = roundTrip{min(duration, known.duration), startTime.Add(roundTripLifetime)}
			}
			_ = socket.Close() // Nothing was written.
		})
	}
	probes.Wait()
}
