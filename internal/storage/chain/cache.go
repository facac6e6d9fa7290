package chain

import (
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
)

// Cache limits for one chain. The blocks are few enough for a linear search. An open
// segment takes a file descriptor, and 16 bytes for each block.
const (
	maxCachedBlocks     = 128
	maxCachedBlockBytes = 8 << 20
	maxOpenSegments     = 256
)

// cache holds recently used blocks, the most recently used last, and open sealed
// segments, in ascending order.
type cache struct {
	mutex      sync.Mutex
	blocks     []*block
	blockBytes int
	segments   []segmentView
	// generation counts invalidations, so that a segment opened before one is
	// not cached after it.
	generation uint64
	isClosed   bool
}

// findBlock returns the cached block that holds index, or nil.
func (c *cache) findBlock(index uint64) *block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position, candidate := range slices.Backward(c.blocks) {
		if candidate.contains(index) {
			c.blocks = append(slices.Delete(c.blocks, position, position+1), candidate)
			return candidate
		}
	}
	return nil
}

// addBlock caches a block that nobody modifies any more.
func (c *cache) addBlock(added *block) { c.addBlockIf(added, func() bool { return true }) }

// addBlockIf calls isCurrent under the lock that removeBlocks takes.
func (c *cache) addBlockIf(added *block, isCurrent func() bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !isCurrent() {
		return
	}
	c.blocks, c.blockBytes = append(c.blocks, added), c.blockBytes+cap(added.data)
	for len(c.blocks) > maxCachedBlocks || c.blockBytes > maxCachedBlockBytes {
		c.blockBytes -= cap(c.blocks[0].data)
		c.blocks = slices.Delete(c.blocks, 0, 1)
	}
}

// removeBlocks removes the blocks that start in [start, end).
func (c *cache) removeBlocks(start, end uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.blocks = slices.DeleteFunc(c.blocks, func(cached *block) bool {
		isRemoved := start <= cached.start && cached.start < end
		if isRemoved {
			c.blockBytes -= cap(cached.data)
		}
		return isRemoved
	})
}

// findSegment returns the retained segment that holds index. On a miss it
// returns the generation to pass to addSegment.
func (c *cache) findSegment(index uint64) (view segmentView, generation uint64, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	position, found := c.searchSegmentsLocked(index)
	if found {
		view = c.segments[position]
		view.handle.retain()
	}
	return view, c.generation, found
}

func (c *cache) searchSegmentsLocked(index uint64) (position int, found bool) {
	position = sort.Search(len(c.segments), func(i int) bool { return index < c.segments[i].getLast().index })
	return position, position < len(c.segments) && c.segments[position].getStart() <= index
}

// addSegment evicts a random segment if it must.
func (c *cache) addSegment(view segmentView, generation uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	position, isCached := c.searchSegmentsLocked(view.getStart())
	if c.isClosed || generation != c.generation || isCached {
		return
	}
	view.handle.retain()
	c.segments = slices.Insert(c.segments, position, view)
	if len(c.segments) > maxOpenSegments {
		evicted := rand.IntN(len(c.segments))
		c.segments[evicted].handle.release()
		c.segments = slices.Delete(c.segments, evicted, evicted+1)
	}
}

// invalidateSegment makes the next read open the segment again.
func (c *cache) invalidateSegment(number uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.generation++
	c.segments = slices.DeleteFunc(c.segments, func(view segmentView) bool {
		if view.number == number {
			view.handle.release()
		}
		return view.number == number
	})
}

func (c *cache) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, view := range c.segments {
		view.handle.release()
	}
	c.segments, c.blocks, c.blockBytes, c.isClosed = nil, nil, 0, true
}
