package link

import (
	"fmt"
	"time"
)

// maxOverdueScanCount limits the chunks that one search for an overdue chunk visits.
const maxOverdueScanCount = 64

// sender splits the messages of one class into numbered chunks, and keeps each until the peer has consumed it.
type sender struct {
	queue       []queuedMessage
	queuedBytes int
	// inFlight holds the chunks from sequence number acknowledged.consumedCount on.
	inFlight      []sentChunk
	inFlightBytes int
	acknowledged  acknowledgement
	// copyIndex is the first index in inFlight that can still get an early copy.
	copyIndex              int
	sentBytes, copiedBytes uint64
}

type queuedMessage struct {
	// data is the part of the message that is in no chunk yet.
	data      []byte
	queueTime time.Duration
}

type sentChunk struct {
	sequence uint64
	data     []byte
	isLast   bool
	isCopied bool
	// connection carries the first transmission.
	connection          int
	queueTime, sendTime time.Duration
}

func (s *sender) getBacklogCost() int {
	return s.queuedBytes + s.inFlightBytes + (len(s.queue)+len(s.inFlight))*itemOverheadBytes
}

// getNetworkBytes returns the bytes that were written and are not known to have arrived, copies included.
func (s *sender) getNetworkBytes() int {
	return int(s.sentBytes + s.copiedBytes - s.acknowledged.arrivedBytes)
}

// getOldestQueueTime returns when the oldest unacknowledged message was queued, or never.
func (s *sender) getOldestQueueTime() time.Duration {
	switch {
	case len(s.inFlight) > 0:
		return s.inFlight[0].queueTime
	case len(s.queue) > 0:
		return s.queue[0].queueTime
	}
	return never
}

// canCutChunk reports whether a message is queued and the peer's receive buffer can hold any chunk of it.
func (s *sender) canCutChunk() bool {
	cost := s.inFlightBytes + (len(s.inFlight)+1)*itemOverheadBytes
	return len(s.queue) > 0 && cost+maxChunkBytes <= receiveBufferBytes
}

// cutChunk moves up to maxBytes of the first queued message into a new chunk.
func (s *sender) cutChunk(now time.Duration, connection, maxBytes int) *sentChunk {
	message := &s.queue[0]
	length := min(len(message.data), maxBytes)
	chunk := sentChunk{
		sequence: s.acknowledged.consumedCount + uint64(len(s.inFlight)),
		data:     message.data[:length], isLast: length == len(message.data),
		connection: connection, queueTime: message.queueTime, sendTime: now,
	}
	message.data = message.data[length:]
	if chunk.isLast {
		s.queue = dropFirst(s.queue, 1)
	}
	s.queuedBytes -= length
	s.inFlightBytes += length
	s.sentBytes += uint64(length)
	s.inFlight = append(s.inFlight, chunk)
	return &s.inFlight[len(s.inFlight)-1]
}

// dropFirst removes count items in time proportional to count. A queue that becomes empty keeps its array.
func dropFirst[T any](items []T, count int) []T {
	clear(items[:count])
	if count == len(items) {
		return items[:0]
	}
	return items[count:]
}

// findRecentChunk returns the first chunk without a copy that was sent at minSendTime or later, or nil.
func (s *sender) findRecentChunk(minSendTime time.Duration) *sentChunk {
	for s.copyIndex < len(s.inFlight) {
		if chunk := &s.inFlight[s.copyIndex]; !chunk.isCopied && chunk.sendTime >= minSendTime {
			return chunk
		}
		s.copyIndex++
	}
	return nil
}

// findOverdueChunk returns the first chunk without a copy that was sent by maxSendTime on the connection of the oldest
// chunk, or nil. Chunks on other connections have probably arrived, and only wait for that one.
func (s *sender) findOverdueChunk(maxSendTime time.Duration) *sentChunk {
	for index := range min(len(s.inFlight), maxOverdueScanCount) {
		chunk := &s.inFlight[index]
		if chunk.sendTime > maxSendTime {
			break
		}
		if !chunk.isCopied && chunk.connection == s.inFlight[0].connection {
			return chunk
		}
	}
	return nil
}

// acknowledge takes counts in any order, because reports travel on different connections.
func (s *sender) acknowledge(counts acknowledgement) error {
	sentCount := s.acknowledged.consumedCount + uint64(len(s.inFlight))
	if counts.consumedCount > sentCount || counts.arrivedBytes > s.sentBytes+s.copiedBytes {
		return fmt.Errorf("the peer acknowledged %d chunks and %d bytes, but %d and %d were sent",
			counts.consumedCount, counts.arrivedBytes, sentCount, s.sentBytes+s.copiedBytes)
	}
	s.acknowledged.arrivedBytes = max(s.acknowledged.arrivedBytes, counts.arrivedBytes)
	if counts.consumedCount <= s.acknowledged.consumedCount {
		return nil
	}
	count := int(counts.consumedCount - s.acknowledged.consumedCount)
	for _, chunk := range s.inFlight[:count] {
		s.inFlightBytes -= len(chunk.data)
	}
	s.inFlight = dropFirst(s.inFlight, count)
	s.copyIndex = max(s.copyIndex-count, 0)
	s.acknowledged.consumedCount = counts.consumedCount
	return nil
}
