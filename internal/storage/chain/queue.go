package chain

import "slices"

const (
	// backgroundWriteBytes of full blocks start the background writer, which
	// writes them in one system call.
	backgroundWriteBytes = 1 << 20
	// maxQueueBytes of full blocks make Append wait until they are written.
	maxQueueBytes = 16 << 20
	// maxSpareBlockCount limits the buffers that are kept for reuse.
	maxSpareBlockCount = 128
)

// queuedBlock is a full block that waits to be written.
type queuedBlock struct {
	block
	source storedSource
	// isShared reports that a reader has seen the block's buffers.
	isShared bool
	// sealingTree is the tree at the block's end if the block ends its segment.
	sealingTree *frontier
}

// getQueueWeight counts the capacity of the buffer, so that the limits on the
// queue bound its memory even if the blocks are small.
func (q *queuedBlock) getQueueWeight() int { return cap(q.data) + len(q.ends) }

// queueTailLocked moves the tail to the queue and starts a new one.
func (c *Chain) queueTailLocked(source storedSource) {
	c.updateTreeLocked()
	queued := &queuedBlock{block: c.tail, source: source, isShared: c.isTailShared}
	// A source can end a block of any size, and a segment has at most maxSegmentBlocks.
	minWeight := (c.options.SegmentBytes + maxSegmentBlocks - 1) / maxSegmentBlocks
	if c.activeWeight += max(int64(queued.getWeight()), minWeight); c.activeWeight >= c.options.SegmentBytes {
		queued.sealingTree, c.activeWeight, c.hasSealingBlock = new(c.tree), 0, true
	}
	c.queue, c.queueWeight = append(c.queue, queued), c.queueWeight+queued.getQueueWeight()
	if last := len(c.spareBlocks) - 1; last >= 0 {
		c.tail = c.spareBlocks[last] // Delete zeroes the element, so this is a statement of its own.
		c.spareBlocks = slices.Delete(c.spareBlocks, last, last+1)
	} else {
		c.tail = block{data: make([]byte, 0, c.options.BlockBytes*9/8), ends: make([]int, 0, len(queued.ends)*9/8)}
	}
	c.tail.start, c.isTailShared = c.tree.size, false
}

// finishAppend releases mutex, and writes the queue if that is due.
func (c *Chain) finishAppend() {
	mustWrite := c.scheduleWriteLocked()
	c.mutex.Unlock()
	if mustWrite {
		c.writeQueue()
	}
}

// scheduleWriteLocked starts the background writer if it is due, and reports
// whether the caller must write the queue itself.
func (c *Chain) scheduleWriteLocked() bool {
	if len(c.queue) == 0 || c.err != nil {
		return false
	}
	if !c.options.WritesInBackground || c.queueWeight >= maxQueueBytes {
		return true
	}
	// A segment is sealed at once, because another node may ask for it while this one is idle.
	if !c.hasWriter && (c.queueWeight >= backgroundWriteBytes || c.hasSealingBlock) {
		c.hasWriter = true
		go c.writeQueue()
	}
	return false
}

// writeQueue returns once the queue is empty or the chain has failed.
func (c *Chain) writeQueue() {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	for blocks := c.peekQueue(); len(blocks) > 0; blocks = c.peekQueue() {
		c.recordError(c.writeBlocks(blocks))
	}
}

// peekQueue returns the blocks of the next write, which lie in one segment. An
// empty result ends the writer.
func (c *Chain) peekQueue() []*queuedBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.queue) == 0 || c.err != nil {
		c.hasWriter, c.hasSealingBlock = false, false
		return nil
	}
	count, weight := 1, c.queue[0].getWeight()
	for count < len(c.queue) && weight < 2*backgroundWriteBytes && c.queue[count-1].sealingTree == nil {
		count, weight = count+1, weight+c.queue[count].getWeight()
	}
	return slices.Clone(c.queue[:count])
}

// dequeueLocked removes the first count blocks, which have been written.
func (c *Chain) dequeueLocked(count int) {
	for _, written := range c.queue[:count] {
		c.queueWeight -= written.getQueueWeight()
		if written.isShared {
			// A reader that follows the end of the chain needs this block next.
			c.cache.addBlock(new(written.block))
		} else if len(c.spareBlocks) < maxSpareBlockCount && cap(written.data) <= 3*c.options.BlockBytes {
			c.spareBlocks = append(c.spareBlocks, block{data: written.data[:0], ends: written.ends[:0],
				spanning: written.spanning[:0]})
		}
	}
	c.queue = slices.Delete(c.queue, 0, count)
}

func (c *Chain) findInQueueLocked(index uint64) *block {
	for _, queued := range c.queue {
		if queued.contains(index) {
			queued.isShared = true
			return &queued.block
		}
	}
	return nil
}
