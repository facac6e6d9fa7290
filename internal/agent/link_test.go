package agent_test

import (
	"time"

	"github.com/nerova-freight/ledger/internal/network/link"
)

const (
	packetBytes = 1400
	// bulkShareDivisor is the number of packets among which a waiting bulk packet is sent.
	bulkShareDivisor = 8
)

type queuedFrame struct {
	size, unsentBytes int
	deliver           func()
}

// testLink is one direction of a link. It sends packets of the most urgent class at a fixed rate.
type testLink struct {
	from, to *company
	// rate is in bytes per second; 0 is unlimited. delay is added to the network's.
	rate  int
	delay time.Duration

	queues      [link.ClassCount][]*queuedFrame
	status      link.Status
	isSending   bool
	packetCount int
}

func (c *company) getLink(to *company) *testLink {
	if c.links[to] == nil {
		c.links[to] = &testLink{from: c, to: to}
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

func (l *testLink) getStatus() link.Status {
	status := l.status
	status.MinRoundTrip, status.DeliveryRate = 2*l.getDelay(), float64(l.rate)
	status.IsSaturated = status.Classes[link.Control].QueuedBytes+status.Classes[link.Payload].QueuedBytes > l.rate/10
	return status
}

func (l *testLink) sendFrame(class link.Class, size int, deliver func()) {
	l.queues[class] = append(l.queues[class], &queuedFrame{size, size, deliver})
	l.status.Classes[class].QueuedBytes += size
	if !l.isSending {
		l.sendPacket()
	}
}

func (l *testLink) discardQueues() {
	for class := range l.queues {
		l.queues[class], l.status.Classes[class].QueuedBytes = nil, 0
	}
}

func (l *testLink) sendPacket() {
	l.packetCount++
	order := []link.Class{link.Control, link.Payload, link.Bulk}
	if l.packetCount%bulkShareDivisor == 0 {
		order = []link.Class{link.Control, link.Bulk, link.Payload}
	}
	l.isSending = false
	for _, class := range order {
		if len(l.queues[class]) == 0 {
			continue
		}
		frame, counts := l.queues[class][0], &l.status.Classes[class]
		size, duration := frame.unsentBytes, time.Duration(0)
		if l.rate > 0 {
			size = min(size, packetBytes)
			duration = time.Duration(size) * time.Second / time.Duration(l.rate)
			l.isSending = true
			l.from.schedule(duration, l.sendPacket)
		}
		frame.unsentBytes -= size
		counts.QueuedBytes -= size
		counts.SentBytes += uint64(size)
		if frame.unsentBytes == 0 {
			l.queues[class] = l.queues[class][1:]
			counts.InFlightBytes += frame.size
			l.from.schedule(duration+l.getDelay(), func() {
				counts.InFlightBytes -= frame.size
				frame.deliver()
			})
		}
		return
	}
}
