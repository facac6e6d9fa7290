package state

import (
	"hash/maphash"
	"unsafe"
)

const (
	// prefetchGroupCount keys are prefetched together. A prefetch instruction waits for its address
	// translation, and only adjacent ones overlap their page walks (journal/apply-cost.md).
	prefetchGroupCount = 16
	// PrefetchDistance is the number of calls of Prefetch that should separate a key's call from its
	// use. A lookup takes two dependent misses to main memory, and each gets one group's time.
	PrefetchDistance = 2 * prefetchGroupCount
	cacheLineBytes   = 64
)

// prefetchGroup collects the first and last address of up to prefetchGroupCount short memory ranges.
type prefetchGroup struct {
	addresses [2 * prefetchGroupCount]unsafe.Pointer
	count     int
}

func (g *prefetchGroup) addRange(first, last unsafe.Pointer) {
	g.addresses[g.count], g.addresses[g.count+1] = first, last
	g.count += 2
}

// addRow adds the start of the first row of data.
func (g *prefetchGroup) addRow(data rowData) {
	g.addRange(unsafe.Pointer(&data[0]), unsafe.Pointer(&data[min(cacheLineBytes, len(data))-1]))
}

// addSlots adds the slots that a search for hash usually probes.
func (g *prefetchGroup) addSlots(shard *indexShard, hash uint64) {
	const typicalProbeCount = 4
	if len(shard.slots) > 0 {
		home := shard.getHomeIndex(hash)
		g.addRange(unsafe.Pointer(&shard.slots[home]),
			unsafe.Pointer(&shard.slots[min(home+typicalProbeCount, len(shard.slots))-1]))
	}
}

func (g *prefetchGroup) prefetch() {
	prefetchAddresses(g.addresses[:g.count])
	g.count = 0
}

// prefetchQueue holds the hashes of the group that is filling, and of the previous one, whose slots
// are prefetched. 0 stands for no key.
type prefetchQueue struct {
	filling, previous [prefetchGroupCount]uint64
	count             int
}

// Prefetch schedules loading the cached row of key into the CPU cache, and has no other effect. An
// empty key only advances the loads of earlier keys. It needs the write lock.
func (s *Store) Prefetch(key []byte) {
	queue := &s.cache.prefetches
	if len(key) > 0 {
		queue.filling[queue.count] = maphash.Bytes(s.cache.seed, key)
	}
	queue.count++
	if queue.count == prefetchGroupCount {
		s.cache.advancePrefetches()
	}
}

func (c *rowCache) advancePrefetches() {
	queue := &c.prefetches
	var group prefetchGroup
	for _, hash := range &queue.previous {
		if hash == 0 {
			continue
		}
		if slot := c.getShard(hash).findFirstTagMatch(hash); slot != 0 {
			group.addRow(c.getSlotRows(slot))
		}
	}
	group.prefetch()
	for _, hash := range &queue.filling {
		if hash != 0 {
			group.addSlots(c.getShard(hash), hash)
		}
	}
	group.prefetch()
	*queue = prefetchQueue{previous: queue.filling}
}

// prefetchReclaimedRows prefetches the slots of the next live rows of oldest, from reclaimOffset on.
func (c *rowCache) prefetchReclaimedRows(oldest *chunk) {
	var group prefetchGroup
	offset := c.reclaimOffset
	for group.count < len(group.addresses) && int(offset) < len(oldest.data) {
		if !oldest.data.isObsolete(offset) {
			hash := maphash.Bytes(c.seed, oldest.data.getKey(offset))
			group.addSlots(c.getShard(hash), hash)
		}
		offset = oldest.data.getNextOffset(offset)
	}
	group.prefetch()
	c.prefetchedOffset = offset
}

// findFirstTagMatch returns the first slot with the tag of hash, or 0.
func (s *indexShard) findFirstTagMatch(hash uint64) uint64 {
	if len(s.slots) == 0 {
		return 0
	}
	index := s.getHomeIndex(hash)
	for s.slots[index] != 0 && s.slots[index]>>tagShift != hash>>tagShift {
		index = s.getNextIndex(index)
	}
	return s.slots[index]
}
