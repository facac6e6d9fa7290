package state

// An index slot is 0 if empty, and otherwise packs these fields, from the highest bit:
//
//	tag 24 | referenced 1 | chunk id 19 | offset in chunk 20
//
// The tag is the part of the key's hash that selects the home slot, so a shard can grow and close
// gaps without reading any key. Chunk ids start at 1.
const (
	offsetBits    = 20
	chunkIDBits   = 19
	addressMask   = 1<<(offsetBits+chunkIDBits) - 1
	referencedBit = 1 << (offsetBits + chunkIDBits)
	tagShift      = offsetBits + chunkIDBits + 1

	// shardCount keeps each shard small, so that growing one does not stall the writer. More would
	// push the shards' headers out of the CPU cache.
	shardCount        = 256
	minShardSlotCount = 8
	slotBytes         = 8
)

func encodeSlot(hash uint64, chunkID, offset uint32) uint64 {
	return hash>>tagShift<<tagShift | uint64(chunkID)<<offsetBits | uint64(offset)
}

func decodeSlot(slot uint64) (chunkID, offset uint32) {
	return uint32((slot & addressMask) >> offsetBits), uint32(slot % (1 << offsetBits))
}

// indexShard is a hash table with linear probing. Its size is 0 or a power of two.
type indexShard struct {
	slots     []uint64
	usedCount int
}

// getHomeIndex returns where probing starts for a hash or a slot.
func (s *indexShard) getHomeIndex(hashOrSlot uint64) int {
	return int(hashOrSlot>>tagShift) & (len(s.slots) - 1)
}

func (s *indexShard) getNextIndex(index int) int {
	return (index + 1) & (len(s.slots) - 1)
}

// insert adds a slot for a key that is absent, and returns the number of bytes that the shard grew.
func (s *indexShard) insert(slot uint64) (grownBytes int64) {
	s.usedCount++
	if 4*s.usedCount > 3*len(s.slots) {
		oldSlots := s.slots
		s.slots = make([]uint64, max(2*len(oldSlots), minShardSlotCount))
		for _, oldSlot := range oldSlots {
			if oldSlot != 0 {
				s.storeInFreeSlot(oldSlot)
			}
		}
		grownBytes = int64(len(s.slots)-len(oldSlots)) * slotBytes
	}
	s.storeInFreeSlot(slot)
	return grownBytes
}

func (s *indexShard) storeInFreeSlot(slot uint64) {
	index := s.getHomeIndex(slot)
	for s.slots[index] != 0 {
		index = s.getNextIndex(index)
	}
	s.slots[index] = slot
}

// remove empties the slot at gap by backward-shift deletion, which leaves no tombstone.
func (s *indexShard) remove(gap int) {
	mask := len(s.slots) - 1
	for index := s.getNextIndex(gap); s.slots[index] != 0; index = s.getNextIndex(index) {
		if (index-s.getHomeIndex(s.slots[index]))&mask >= (index-gap)&mask {
			s.slots[gap], gap = s.slots[index], index
		}
	}
	s.slots[gap] = 0
	s.usedCount--
}
