package server

import (
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

const (
	// A stream's write rate is measured over loadInterval.
	loadInterval = time.Second
	// Clients below minMovedWriteRate are so many, or so light, that their random choice of a node is good enough.
	minMovedWriteRate = 5000
	// moveInterval lets the nodes' reported rates reflect one move before the next.
	moveInterval = 3 * time.Second
)

// balancer spreads busy clients over the followers. It reports all nodes but one as slow to a single client, which
// then moves to that one. See journal/client-placement.md.
type balancer struct {
	findSpareNode func() (placement.SpareNode, bool)

	mutex    sync.Mutex
	moveTime time.Time
}

// streamLoad is the balancer's state for one stream. Only the stream's sender uses it.
type streamLoad struct {
	// writeCount counts the stream's answered transactions since startTime, when the node had taken startNodeCount.
	startTime                  time.Time
	writeCount, startNodeCount uint64
	avoidedNodes               []string
}

// listAvoidedNodes returns nil unless the stream's client should move. nodeCount counts the node's transactions.
func (b *balancer) listAvoidedNodes(now time.Time, load *streamLoad, nodeCount uint64) []string {
	elapsed := now.Sub(load.startTime)
	if elapsed < loadInterval {
		return load.avoidedNodes
	}
	streamRate := float64(load.writeCount) / elapsed.Seconds()
	nodeRate := float64(nodeCount-load.startNodeCount) / elapsed.Seconds()
	*load = streamLoad{startTime: now, startNodeCount: nodeCount}
	if streamRate < minMovedWriteRate || b.findSpareNode == nil {
		return nil
	}
	spare, isFound := b.findSpareNode()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// A smaller difference than streamRate would only be reversed. The rest is a margin.
	if isFound && nodeRate-float64(spare.WriteRate) > 1.5*streamRate && now.Sub(b.moveTime) >= moveInterval {
		b.moveTime, load.avoidedNodes = now, spare.OtherNodes
	}
	return load.avoidedNodes
}
