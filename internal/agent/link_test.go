package agent_test

import (
	"time"

	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/network/link/linktest"
)

// testLink is one direction of a link.
type testLink struct {
	linktest.Model
	from, to *company
	// delay is added to the network's.
	delay time.Duration
	// hasNoRate makes it report a DeliveryRate of 0, as a real link does that is new or was idle.
	hasNoRate              bool
	packetCount, wireBytes int
}

func (l *testLink) GetStatus() link.Status {
	status := l.Model.GetStatus()
	if l.hasNoRate {
		status.DeliveryRate = 0
	}
	return status
}

func (c *company) getLink(to *company) *testLink {
	if c.links[to] == nil {
		l := &testLink{from: c, to: to}
		l.Model = linktest.Model{GetDelay: l.getDelay, Schedule: c.schedule}
		l.GetTime = func() time.Duration { return c.now }
		c.links[to] = l
	}
	return c.links[to]
}

func (n *network) visitLinks(visit func(*testLink)) {
	for _, from := range n.companies {
		for _, to := range n.companies {
			if from != to {
				visit(from.getLink(to))
			}
		}
	}
}

func (l *testLink) getDelay() time.Duration {
	return l.from.delay + l.from.linkDelay + l.to.linkDelay + l.delay
}

func (l *testLink) sendFrame(class link.Class, size int, deliver func()) {
	l.countPackets(class, size)
	l.Send(class, size, func(arrivalDelay time.Duration) { l.from.schedule(arrivalDelay, deliver) })
}

// countPackets adds what a real link sends for a frame of size bytes: packets of 1,500 bytes with the headers of IP,
// TCP, TLS and the link, and a second copy on a long link. It omits TCP's acknowledgements and the link's own packets.
func (l *testLink) countPackets(class link.Class, size int) {
	const headerBytes, dataBytes = 100, 1400
	copyCount, packetCount := 1, (size+dataBytes-1)/dataBytes
	if class != link.Bulk && 2*l.getDelay() >= 20*time.Millisecond {
		copyCount = 2
	}
	l.packetCount += copyCount * packetCount
	l.wireBytes += copyCount * (size + packetCount*headerBytes)
}
