package link

import (
	"slices"
	"time"
)

const (
	maxChunkBytes = 128 << 10
	// maxLongChunkBytes fits in four packets of 1,500 bytes, so a large message spreads over all connections.
	maxLongChunkBytes = 5600
	// minChunkBytes keeps a nearly full window from cutting tiny chunks. It is the most that the window is exceeded by.
	minChunkBytes = 1350
	// delaySampleInterval is the longest time between control packets while the window needs their delays.
	delaySampleInterval = 50 * time.Millisecond
)

// Packet is a header followed by data. Header is valid until the next call of TakePacket.
type Packet struct{ Header, Data []byte }

// HasPacket reports whether class has a packet for some connection.
func (s *Session) HasPacket(now time.Duration, class Class) bool {
	return s.canCutChunk(class) || s.findChunkToCopy(now, class) != nil ||
		class == Control && now >= s.getControlDeadline()
}

// GetDeadline returns when HasPacket can next become true without any other call.
func (s *Session) GetDeadline() time.Duration {
	deadline := s.getControlDeadline()
	if s.IsLong() {
		for class := range s.senders {
			if chunk := s.senders[class].findOverdueChunk(never); chunk != nil {
				deadline = min(deadline, chunk.sendTime+s.getOverdueDelay())
			}
		}
	}
	return deadline
}

// TakePacket returns the next packet of class for a connection that can send freeBytes of data without waiting.
// The caller must write it to that connection. connection is any number that identifies it in the session.
func (s *Session) TakePacket(now time.Duration, class Class, connection, freeBytes int) (Packet, bool) {
	if freeBytes <= 0 {
		return Packet{}, false
	}
	var next packet
	if chunk := s.takeChunk(now, class, connection, freeBytes); chunk != nil {
		next = packet{flags: flagChunk, sequence: chunk.sequence, data: chunk.data}
		if chunk.isLast {
			next.flags |= flagLastChunk
		}
		isWindowFilling := class != Control && s.window.isLimiting(s.getNetworkBytes())
		isReportCostly := s.IsThin(now) && s.IsLong()
		if isWindowFilling && !isReportCostly || s.senders[class].inFlightBytes > receiveBufferBytes/2 {
			next.flags |= flagReportRequest
		}
	} else if class != Control || now < s.getControlDeadline() {
		return Packet{}, false
	}
	if class == Control {
		s.fillControlHeader(now, &next)
	}
	return Packet{Header: next.appendHeader(s.header[:0], class), Data: next.data}, true
}

// takeChunk prefers new data, so copies use only the capacity that it leaves.
func (s *Session) takeChunk(now time.Duration, class Class, connection, freeBytes int) *sentChunk {
	sender := &s.senders[class]
	if s.canCutChunk(class) {
		maxBytes := min(freeBytes, maxChunkBytes, max(s.getFreeWindowBytes(class), minChunkBytes))
		if class != Control {
			// The peer reports only whole chunks, so one that fills the window would make every later write a burst.
			maxBytes = min(maxBytes, max(s.window.limitBytes/4, minChunkBytes))
		}
		if s.IsLong() {
			maxBytes = min(maxBytes, maxLongChunkBytes)
		}
		return sender.cutChunk(now, connection, maxBytes)
	}
	chunk := s.findChunkToCopy(now, class)
	if chunk == nil || chunk.connection == connection || len(chunk.data) > freeBytes {
		return nil
	}
	chunk.isCopied = true
	sender.copiedBytes += uint64(len(chunk.data))
	return chunk
}

func (s *Session) canCutChunk(class Class) bool {
	return s.senders[class].canCutChunk() && s.getFreeWindowBytes(class) > 0
}

// getFreeWindowBytes divides the window. A class whose receiver has stopped reading cannot hold the other's share.
func (s *Session) getFreeWindowBytes(class Class) int {
	payloadBytes, bulkBytes := s.senders[Payload].getNetworkBytes(), s.senders[Bulk].getNetworkBytes()
	bulkShare := s.window.limitBytes / BulkShareDivisor
	switch {
	case class == Control:
		return maxChunkBytes
	case class == Payload:
		return s.window.limitBytes - min(bulkBytes, bulkShare) - payloadBytes
	case s.senders[Payload].canCutChunk():
		return bulkShare - bulkBytes
	}
	return max(s.window.limitBytes-payloadBytes, bulkShare) - bulkBytes
}

// findChunkToCopy returns a chunk that should go on a second connection, or nil. A chunk is copied at once while
// bandwidth is plentiful and the path may lose packets, and otherwise only when its acknowledgement is overdue.
func (s *Session) findChunkToCopy(now time.Duration, class Class) *sentChunk {
	if !s.IsLong() {
		return nil
	}
	sender := &s.senders[class]
	if s.hasBandwidthForCopies(now, class) && !s.window.loss.isLossless() {
		if chunk := sender.findRecentChunk(now - s.roundTrip.minimum/4); chunk != nil {
			return chunk
		}
	}
	if s.getFreeWindowBytes(class) <= -minChunkBytes || s.IsThin(now) && class != Control {
		return nil
	}
	return sender.findOverdueChunk(now - s.getOverdueDelay())
}

func (s *Session) hasBandwidthForCopies(now time.Duration, class Class) bool {
	if class == Control {
		// Control gives up its copies only when the window has no more to give up.
		return !s.IsThin(now)
	}
	return class == Payload && !s.window.isNearCapacity(now) && s.getFreeWindowBytes(Payload) > 0
}

func (s *Session) getOverdueDelay() time.Duration { return s.roundTrip.median*5/4 + maxReportDelay }

// getControlDeadline returns when a control packet is due even without a chunk.
func (s *Session) getControlDeadline() time.Duration {
	if s.isEchoDue {
		return 0
	}
	deadline := min(s.reportDeadline, s.roundTrip.nextProbeTime)
	if networkBytes := s.getNetworkBytes(); networkBytes > 0 && (s.IsLong() || s.window.isLimiting(networkBytes)) {
		deadline = min(deadline, s.lastControlTime+delaySampleInterval)
	}
	return deadline
}

func (s *Session) fillControlHeader(now time.Duration, next *packet) {
	next.sendTime = now
	for class := range next.report {
		next.report[class] = s.receivers[class].counts
	}
	s.lastControlTime, s.reportDeadline = now, never
	if len(s.delays) > 0 {
		next.flags |= flagDelay
		next.delay = slices.Min(s.delays)
	}
	if s.isEchoDue {
		next.flags |= flagEcho
		next.echo = s.echo
		s.isEchoDue = false
	}
	if now >= s.roundTrip.nextProbeTime {
		next.flags |= flagProbe
		next.probe = s.newNonce()
		s.roundTrip.startProbe(now, next.probe)
	}
}
