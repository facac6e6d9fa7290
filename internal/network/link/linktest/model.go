// Package linktest models one direction of a link on a simulated clock.
package linktest

import (
	"cmp"
	"time"

	"github.com/nerova-freight/ledger/internal/network/link"
)

const (
	packetBytes = 1400
	// unlimitedBytesPerSecond is the delivery rate that a Model without a limit reports.
	unlimitedBytesPerSecond = 1e9
)

// Model sends packets of the most urgent class at a fixed rate. Its fields may change between calls.
type Model struct {
	// BytesPerSecond is unlimited if it is 0.
	BytesPerSecond int
	// GetDelay returns the one-way delay.
	GetDelay func() time.Duration
	// Schedule calls run after delay, and GetTime reads its clock.
	Schedule func(delay time.Duration, run func())
	GetTime  func() time.Duration

	queues      [link.ClassCount][]*message
	classes     [link.ClassCount]link.ClassStatus
	isSending   bool
	packetCount int
}

type message struct {
	size, unsentBytes int
	queueTime         time.Duration
	handleSent        func(arrivalDelay time.Duration)
}

// Send queues a message of size bytes. When its last packet starts, handleSent gets the time until it has arrived.
func (m *Model) Send(class link.Class, size int, handleSent func(arrivalDelay time.Duration)) {
	m.queues[class] = append(m.queues[class], &message{size, size, m.GetTime(), handleSent})
	m.classes[class].QueuedBytes += size
	if !m.isSending {
		m.sendPackets()
	}
}

// DiscardQueues drops the queued messages, as the end of a session does.
func (m *Model) DiscardQueues() {
	for class := range m.queues {
		m.queues[class], m.classes[class].QueuedBytes = nil, 0
	}
}

// GetStatus returns what a real link would report.
func (m *Model) GetStatus() link.Status {
	roundTrip := 2 * m.GetDelay()
	status := link.Status{
		ConnectionCount: link.ClassCount, RoundTrip: roundTrip, MinRoundTrip: roundTrip,
		DeliveryRate: float64(cmp.Or(m.BytesPerSecond, unlimitedBytesPerSecond)), Classes: m.classes,
	}
	for _, queue := range m.queues[:link.Bulk] {
		if len(queue) > 0 && m.GetTime()-queue[0].queueTime > link.SaturationDelay {
			status.IsSaturated = true
		}
	}
	return status
}

// sendPackets sends packets until one takes time, or none is queued.
func (m *Model) sendPackets() {
	m.isSending = false
	for !m.isSending {
		class, isQueued := m.selectClass()
		if !isQueued {
			return
		}
		m.sendPacket(class)
	}
}

func (m *Model) selectClass() (link.Class, bool) {
	order := [...]link.Class{link.Control, link.Payload, link.Bulk}
	if m.packetCount%link.BulkShareDivisor == 0 {
		order = [...]link.Class{link.Control, link.Bulk, link.Payload}
	}
	for _, class := range order {
		if len(m.queues[class]) > 0 {
			return class, true
		}
	}
	return 0, false
}

func (m *Model) sendPacket(class link.Class) {
	m.packetCount++
	next, counts := m.queues[class][0], &m.classes[class]
	size, duration := next.unsentBytes, time.Duration(0)
	if m.BytesPerSecond > 0 {
		size = min(size, packetBytes)
		duration = time.Duration(size) * time.Second / time.Duration(m.BytesPerSecond)
		m.isSending = true
		m.Schedule(duration, m.sendPackets)
	}
	next.unsentBytes -= size
	counts.QueuedBytes -= size
	counts.SentBytes += uint64(size)
	if next.unsentBytes == 0 {
		m.queues[class] = m.queues[class][1:]
		counts.InFlightBytes += next.size
		m.Schedule(duration+2*m.GetDelay(), func() { counts.InFlightBytes -= next.size })
		next.handleSent(duration + m.GetDelay())
	}
}
