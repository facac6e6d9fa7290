package link

import (
	"fmt"
	"slices"
)

const (
	// receiveBufferBytes limits the cost of one class's chunks that are sent and not consumed.
	receiveBufferBytes = 8 << 20
	// itemOverheadBytes is charged for each buffered chunk or message, so that empty ones are bounded too.
	itemOverheadBytes = 128
)

// receiver puts the chunks of one class in order, drops their copies, and joins them into messages.
type receiver struct {
	counts acknowledgement
	// buffer holds the chunks from sequence number counts.consumedCount on that have arrived.
	buffer     map[uint64]receivedChunk
	bufferCost int
	// prefix holds the consumed chunks of the incomplete message.
	prefix        []byte
	receivedBytes uint64
}

type receivedChunk struct {
	data   []byte
	isLast bool
}

func (r *receiver) addChunk(sequence uint64, chunk receivedChunk) error {
	r.counts.arrivedBytes += uint64(len(chunk.data))
	if _, isCopy := r.buffer[sequence]; isCopy || sequence < r.counts.consumedCount {
		return nil
	}
	r.bufferCost += len(chunk.data) + itemOverheadBytes
	if r.bufferCost > receiveBufferBytes {
		return fmt.Errorf("unacknowledged chunks exceed the receive buffer of %d bytes", receiveBufferBytes)
	}
	r.buffer[sequence] = chunk
	r.receivedBytes += uint64(len(chunk.data))
	return nil
}

func (r *receiver) takeMessage(maxBytes int) (message []byte, isComplete bool, err error) {
	for {
		chunk, hasArrived := r.buffer[r.counts.consumedCount]
		if !hasArrived {
			return nil, false, nil
		}
		delete(r.buffer, r.counts.consumedCount)
		r.counts.consumedCount++
		r.bufferCost -= len(chunk.data) + itemOverheadBytes
		length := len(r.prefix) + len(chunk.data)
		if length > maxBytes {
			return nil, false, fmt.Errorf("message exceeds the limit of %d bytes", maxBytes)
		}
		if chunk.isLast && r.prefix == nil {
			return chunk.data, true, nil
		}
		if length > cap(r.prefix) {
			r.prefix = slices.Grow(r.prefix, min(2*length, maxBytes)-len(r.prefix))
		}
		r.prefix = append(r.prefix, chunk.data...)
		if chunk.isLast {
			message, r.prefix = r.prefix, nil
			return message, true, nil
		}
	}
}
