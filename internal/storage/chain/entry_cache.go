package chain

import (
	"slices"
	"sync"
)

const (
	entryCacheShardCount = 16
	// cachedEntryOverheadBytes is about what an entry takes in its generation's map.
	cachedEntryOverheadBytes = 32
)

// entryCache holds single entries that point reads have returned. Random reads use one entry of each block, so it
// holds over a hundred times as many of them as a cache of blocks would.
type entryCache struct {
	// generationBytes limits each generation of each shard.
	generationBytes int
	shards          [entryCacheShardCount]entryCacheShard
}

// entryCacheShard evicts the entries that were not used while the young generation filled.
type entryCacheShard struct {
	mutex      sync.Mutex
	young, old entryGeneration
}

type byteRange struct{ start, end uint32 }

// entryGeneration holds no pointer for each entry, so the garbage collector does not scan it.
type entryGeneration struct {
	ranges map[uint64]byteRange
	data   []byte
	// minIndex and maxIndex bound the keys of ranges.
	minIndex, maxIndex uint64
}

func (c *entryCache) setLimit(limitBytes int64) {
	c.generationBytes = int(min(limitBytes/(2*entryCacheShardCount), 1<<30))
}

// findEntry returns a copy of the entry at index.
func (c *entryCache) findEntry(index uint64) (entry []byte, found bool) {
	shard := &c.shards[index%entryCacheShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if entry, found = shard.young.findEntry(index); found {
		return entry, true
	}
	if entry, found = shard.old.findEntry(index); found {
		shard.addEntryLocked(index, entry, c.generationBytes)
	}
	return entry, found
}

func (g *entryGeneration) findEntry(index uint64) ([]byte, bool) {
	cached, found := g.ranges[index]
	return slices.Clone(g.data[cached.start:cached.end]), found
}

// addEntry calls isCurrent under the lock that removeEntries takes.
func (c *entryCache) addEntry(index uint64, entry []byte, isCurrent func() bool) {
	if len(entry)+cachedEntryOverheadBytes > c.generationBytes/4 {
		return
	}
	shard := &c.shards[index%entryCacheShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if isCurrent() {
		shard.addEntryLocked(index, entry, c.generationBytes)
	}
}

// removeEntries drops each generation that may have an entry of [start, end). Its time does not depend on the number
// of cached entries, because apply waits for it.
func (c *entryCache) removeEntries(start, end uint64) {
	for number := range c.shards {
		shard := &c.shards[number]
		shard.mutex.Lock()
		for _, generation := range []*entryGeneration{&shard.young, &shard.old} {
			if generation.minIndex < end && start <= generation.maxIndex {
				*generation = entryGeneration{}
			}
		}
		shard.mutex.Unlock()
	}
}

func (s *entryCacheShard) addEntryLocked(index uint64, entry []byte, generationBytes int) {
	young := &s.young
	if len(young.data)+len(entry)+len(young.ranges)*cachedEntryOverheadBytes > generationBytes {
		s.young, s.old = s.old, s.young
		clear(young.ranges)
		young.data = young.data[:0]
	}
	if young.ranges == nil {
		young.ranges = map[uint64]byteRange{}
	}
	if len(young.ranges) == 0 {
		young.minIndex, young.maxIndex = index, index
	}
	young.minIndex, young.maxIndex = min(young.minIndex, index), max(young.maxIndex, index)
	young.ranges[index] = byteRange{uint32(len(young.data)), uint32(len(young.data) + len(entry))}
	young.data = append(young.data, entry...)
}
