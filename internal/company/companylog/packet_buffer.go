package companylog

import (
	"slices"
	"sync"
)

// minPooledPacketBytes is the size from which reusing a packet's buffer costs less than allocating one.
const minPooledPacketBytes = 4 << 10

// packetBuffers holds *[]byte.
var packetBuffers sync.Pool

func takePacketBuffer(capacity int) []byte {
	if capacity >= minPooledPacketBytes {
		if buffer, isPooled := packetBuffers.Get().(*[]byte); isPooled {
			return slices.Grow((*buffer)[:0], capacity)
		}
	}
	return make([]byte, 0, capacity)
}

// RecyclePacket may be called with the Data of a Packet that nothing refers to any more.
func RecyclePacket(data []byte) { packetBuffers.Put(&data) }

// ClipPacket returns Data for a Packet to keep. If most of its buffer is unused, it recycles that and returns a copy.
func ClipPacket(data []byte) []byte {
	if cap(data) < 2*max(len(data), minPooledPacketBytes) {
		return data
	}
	defer RecyclePacket(data)
	return slices.Clone(data)
}
