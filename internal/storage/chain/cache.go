package chain

import (
	"slices"
	"sync"
)

// Cache limits for one chain. They are small enough for a linear search.
const (
	maxCachedBlocks     = 128
	maxCachedBlockBytes = 8 << 20
	maxOpenSegments     = 32
)

// cache holds recently used blocks and open sealed segments, the most recently
// used last.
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

// findAndPromote moves the last match to the end of items.
func findAndPromote[T any](items []T, matches func(*T) bool) (item T, found bool) {
	for position := len(items) - 1; position >= 0; position-- {
		if matches(&items[position]) {
			item = items[position]
			copy(items[position:], items[position+1:])
			items[len(items)-1] = item
			return item, true
		}
	}
	return item, false
}

// findBlock returns the cached block that holds index, or nil.
func (c *cache) findBlock(index uint64) *block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found, _ := findAndPromote(c.blocks, func(candidate **block) bool { return (*candidate).contains(index) })
	return found
}

// addBlock caches a block that nobody modifies any more.
func (c *cache) addBlock(added *block) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.blocks, c.blockBytes = append(c.blocks, added), c.blockBytes+cap(added.data)
	for len(c.blocks) > maxCachedBlocks || c.blockBytes > maxCachedBlockBytes {
		c.blockBytes -= cap(c.blocks[0].data)
		c.blocks = slices.Delete(c.blocks, 0, 1)
	}
}

// findSegment returns the retained segment that holds index. On a miss it
// returns the generation to pass to addSegment.
func (c *cache) findSegment(index uint64) (view segmentView, generation uint64, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view, found = findAndPromote(c.segments, func(candidate *segmentView) bool {
		return candidate.getStart() <= index && index < candidate.getLast().index
	})
	if found {
		view.handle.retain()
	}
	return view, c.generation, found
}

func (c *cache) addSegment(view segmentView, generation uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || generation != c.generation {
		return
	}
	view.handle.retain()
	if c.segments = append(c.segments, view); len(c.segments) > maxOpenSegments {
		c.segments[0].handle.release()
		c.segments = slices.Delete(c.segments, 0, 1)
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
