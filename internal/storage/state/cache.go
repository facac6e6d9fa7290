package state

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"sync/atomic"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

const (
	minChunkBytes = 1 << 10
	maxChunkBytes = 512 << 10
	// minChunkCount is the number of chunks that a small cache is divided into.
	minChunkCount = 64

	// reclaimRatio is the number of bytes examined for eviction for each byte appended.
	reclaimRatio = 4
	// Clean rows may use one part in minCleanDivisor of the limit, however many are unflushed. Otherwise a
	// loaded row is evicted before its use, and each one allocates a chunk.
	minCleanDivisor = 4
)

// rowCache is a log-structured write-back cache: a hash index over rows in append-only chunks.
//
// Writes go to dirty chunks. A row is overwritten in place unless it outgrows its space or a flush or
// an iterator can see it; then a new row is appended and the old one becomes obsolete. Once flushed, a
// dirty chunk joins the queue of clean chunks. Each append also reclaims a few rows from the oldest
// clean chunk: a live row is copied to the end of the queue if there is room or it was read since
// it was appended, and is evicted otherwise.
type rowCache struct {
	limitBytes int64
	// reducedLimitBytes, unless 0, replaces limitBytes for eviction.
	reducedLimitBytes atomic.Int64

	chunkBytes int
	seed       maphash.Seed
	shards     [shardCount]indexShard
	indexBytes int64

	// chunks is indexed by chunk id.
	chunks       []chunkReference
	freeChunkIDs []uint32

	dirty, clean chunkQueue
	lastSequence uint64
	// retiredSequence is the highest sequence of a chunk that moved from dirty to clean.
	retiredSequence uint64
	// reclaimedSequence is the highest sequence of a chunk from which a row may have been evicted.
	reclaimedSequence uint64
	bytesSinceSeal    int64
	// reclaimOffset is the next row to reclaim in clean.chunks[0], and prefetchedOffset the first
	// whose slot has not been prefetched.
	reclaimOffset, prefetchedOffset uint32
	// hasRoom reports that no live row is evicted soon, so reads need not set referenced bits.
	hasRoom    bool
	prefetches prefetchQueue

	// frozenPosition is the position (see getPosition) below which rows are immutable.
	frozenPosition atomic.Uint64
	// flushedSequence is the highest sequence of a chunk whose rows are stored.
	flushedSequence atomic.Uint64
}

// chunkReference repeats the fields of a chunk that a search needs, which saves it a cache miss.
type chunkReference struct {
	// data extends to the chunk's capacity.
	data     rowData
	sequence uint64
	chunk    *chunk
}

// chunkQueue is a list of chunks, oldest first.
type chunkQueue struct {
	chunks []*chunk
	// open is the chunk that receives rows, or nil.
	open           *chunk
	allocatedBytes int64
	liveBytes      int64
}

func (q *chunkQueue) push(pushed *chunk) {
	q.chunks = append(q.chunks, pushed)
	q.allocatedBytes += int64(cap(pushed.data))
	q.liveBytes += pushed.liveBytes
}

func (q *chunkQueue) pop() *chunk {
	popped := q.chunks[0]
	q.chunks[0], q.chunks = nil, q.chunks[1:]
	q.allocatedBytes -= int64(cap(popped.data))
	q.liveBytes -= popped.liveBytes
	return popped
}

func newRowCache(limitBytes int64) *rowCache {
	cache := &rowCache{
		limitBytes: limitBytes,
		chunkBytes: int(min(max(limitBytes/minChunkCount, minChunkBytes), maxChunkBytes)),
		seed:       maphash.MakeSeed(),
		chunks:     make([]chunkReference, 1),
	}
	cache.freezeRows()
	return cache
}

// ReduceCaches replaces Options.CacheBytes from the next writes on, or restores it if cacheBytes is 0. It is safe for
// concurrent use.
func (s *Store) ReduceCaches(cacheBytes int64) {
	for _, lane := range s.lanes {
		lane.cache.reducedLimitBytes.Store(cacheBytes / int64(len(s.lanes)))
	}
}

// getPosition orders rows by the time of their write. Rows of clean chunks precede all others.
func getPosition(sequence uint64, offset uint32) uint64 {
	return sequence<<32 | uint64(offset)
}

// cacheEntry is the result of a search. slot is nil if the key is not cached. It is small enough
// to stay in registers.
type cacheEntry struct {
	hash      uint64
	slot      *uint64
	slotIndex int
}

func (c *rowCache) getShard(hash uint64) *indexShard { return &c.shards[hash%shardCount] }

// getSlotRows returns the data of a chunk from the row that slot points at.
func (c *rowCache) getSlotRows(slot uint64) rowData {
	chunkID, offset := decodeSlot(slot)
	return c.chunks[chunkID].data[offset:]
}

// findEntry also returns the data that starts with the row of key, if any. It is safe for concurrent
// readers, which may be setting referenced bits.
func (c *rowCache) findEntry(key []byte) (cacheEntry, rowData) {
	hash := maphash.Bytes(c.seed, key)
	if shard := c.getShard(hash); len(shard.slots) > 0 {
		for index := shard.getHomeIndex(hash); ; index = shard.getNextIndex(index) {
			slot := atomic.LoadUint64(&shard.slots[index])
			if slot == 0 {
				break
			}
			if slot>>tagShift == hash>>tagShift {
				if data := c.getSlotRows(slot); bytes.Equal(data.getKey(0), key) {
					return cacheEntry{hash, &shard.slots[index], index}, data
				}
			}
		}
	}
	return cacheEntry{hash: hash}, nil
}

func (c *rowCache) lookUp(key []byte) (value []byte, isDeleted, isCached bool) {
	entry, data := c.findEntry(key)
	if entry.slot == nil {
		return nil, false, false
	}
	if !c.hasRoom && atomic.LoadUint64(entry.slot)&referencedBit == 0 {
		atomic.OrUint64(entry.slot, referencedBit)
	}
	if data.isDeleted(0) {
		return nil, true, true
	}
	return data.getValue(0), false, true
}

// write caches a row that is not stored yet.
func (c *rowCache) write(key, value []byte, isDeleted bool) {
	entry, data := c.findEntry(key)
	spareBytes := 0
	if entry.slot != nil {
		// A row keeps the space of its largest recent value, so one whose size varies stops moving.
		spareBytes = data.getValueCapacity(0) - len(value)
		if spareBytes < 0 || spareBytes > maxSpareBytes {
			spareBytes = 0
		} else if !c.isFrozen(*entry.slot) {
			data.setValue(0, value, isDeleted, spareBytes)
			return
		}
	}
	rowBytes := c.appendRow(&c.dirty, entry, &table.Row{Key: key, Value: value, IsDeleted: isDeleted}, spareBytes)
	c.bytesSinceSeal += int64(rowBytes)
	c.reclaimRows(reclaimRatio * rowBytes)
}

func (c *rowCache) isFrozen(slot uint64) bool {
	chunkID, offset := decodeSlot(slot)
	return getPosition(c.chunks[chunkID].sequence, offset) < c.frozenPosition.Load()
}

// fill caches a row that was read from the disk, with no write since.
func (c *rowCache) fill(stored *table.Row) {
	if entry, _ := c.findEntry(stored.Key); entry.slot == nil {
		c.reclaimRows(reclaimRatio * c.appendRow(&c.clean, entry, stored, 0))
	}
}

// appendRow appends a row to queue and points entry, the result of searching its key, at it.
func (c *rowCache) appendRow(queue *chunkQueue, entry cacheEntry, appended *table.Row, spareBytes int) (rowBytes int) {
	rowBytes = getEncodedBytes(appended) + spareBytes
	if queue.open == nil || cap(queue.open.data)-len(queue.open.data) < rowBytes {
		c.openChunk(queue, rowBytes)
	}
	open := queue.open
	slot := encodeSlot(entry.hash, open.id, uint32(len(open.data)))
	open.data = open.data.appendRow(appended, spareBytes)
	open.liveBytes += int64(rowBytes)
	queue.liveBytes += int64(rowBytes)
	if entry.slot == nil {
		c.indexBytes += c.getShard(entry.hash).insert(slot)
	} else {
		c.markObsolete(*entry.slot)
		*entry.slot = slot
	}
	return rowBytes
}

func (c *rowCache) markObsolete(slot uint64) {
	chunkID, offset := decodeSlot(slot)
	owner := &c.chunks[chunkID]
	owner.data.markObsolete(offset)
	rowBytes := int64(owner.data.getNextOffset(offset) - offset)
	owner.chunk.liveBytes -= rowBytes
	if owner.sequence > c.retiredSequence {
		c.dirty.liveBytes -= rowBytes
	} else {
		c.clean.liveBytes -= rowBytes
	}
}

// openChunk starts a chunk in queue. A row larger than chunkBytes gets a chunk of its own.
func (c *rowCache) openChunk(queue *chunkQueue, rowBytes int) {
	c.retireFlushedChunks()
	opened := &chunk{data: make(rowData, 0, max(c.chunkBytes, rowBytes))}
	if last := len(c.freeChunkIDs) - 1; last >= 0 {
		opened.id, c.freeChunkIDs = c.freeChunkIDs[last], c.freeChunkIDs[:last]
	} else {
		opened.id = uint32(len(c.chunks))
		if opened.id >= 1<<chunkIDBits {
			panic("state store: the unflushed rows exceed the address space of the cache")
		}
		c.chunks = append(c.chunks, chunkReference{})
	}
	if queue == &c.dirty {
		c.lastSequence++
		opened.sequence = c.lastSequence
	}
	c.chunks[opened.id] = chunkReference{opened.data[:cap(opened.data)], opened.sequence, opened}
	queue.push(opened)
	queue.open = opened
}

func (c *rowCache) retireFlushedChunks() {
	flushedSequence := c.flushedSequence.Load()
	for len(c.dirty.chunks) > 0 && c.dirty.chunks[0].sequence <= flushedSequence {
		c.clean.push(c.dirty.pop())
	}
	c.retiredSequence = flushedSequence
}

// reclaimRows examines about budgetBytes of the oldest clean rows, if the cache is over its limit
// or most of its clean rows are obsolete.
func (c *rowCache) reclaimRows(budgetBytes int) {
	fixedBytes := c.indexBytes + c.dirty.allocatedBytes
	limitBytes := cmp.Or(c.reducedLimitBytes.Load(), c.limitBytes)
	c.hasRoom = 4*(fixedBytes+c.clean.liveBytes) <= 3*limitBytes
	for budgetBytes > 0 && len(c.clean.chunks) > 0 {
		isMostlyLive := c.clean.allocatedBytes <= 2*c.clean.liveBytes+int64(4*c.chunkBytes)
		if c.clean.allocatedBytes <= max(limitBytes-fixedBytes, limitBytes/minCleanDivisor) && isMostlyLive {
			return
		}
		oldest, offset := c.clean.chunks[0], c.reclaimOffset
		c.reclaimedSequence = max(c.reclaimedSequence, oldest.sequence)
		if oldest == c.clean.open {
			c.clean.open = nil
		}
		if oldest.liveBytes == 0 {
			c.clean.pop()
			c.chunks[oldest.id], c.freeChunkIDs = chunkReference{}, append(c.freeChunkIDs, oldest.id)
			c.reclaimOffset, c.prefetchedOffset = 0, 0
			continue
		}
		if offset >= c.prefetchedOffset {
			c.prefetchReclaimedRows(oldest)
		}
		c.reclaimOffset = oldest.data.getNextOffset(offset)
		budgetBytes -= int(c.reclaimOffset - offset)
		if !oldest.data.isObsolete(offset) {
			c.reclaimRow(oldest.data.getRow(offset))
		}
	}
}

func (c *rowCache) reclaimRow(reclaimed table.Row) {
	entry, _ := c.findEntry(reclaimed.Key)
	if *entry.slot&referencedBit != 0 || c.hasRoom && !reclaimed.IsDeleted {
		c.appendRow(&c.clean, entry, &reclaimed, 0)
		return
	}
	c.markObsolete(*entry.slot)
	c.getShard(entry.hash).remove(entry.slotIndex)
}

// freezeRows makes all existing rows immutable. It is safe for concurrent readers.
func (c *rowCache) freezeRows() {
	position := getPosition(c.lastSequence+1, 0)
	if open := c.dirty.open; open != nil {
		position = getPosition(open.sequence, uint32(len(open.data)))
	}
	c.frozenPosition.Store(position)
}

// sealDirtyChunks makes the next write start a new chunk.
func (c *rowCache) sealDirtyChunks() {
	c.retireFlushedChunks()
	c.dirty.open, c.bytesSinceSeal = nil, 0
}

// snapshotUnflushedRows returns an immutable view of the rows that may not be stored. It is safe for
// concurrent readers.
func (c *rowCache) snapshotUnflushedRows() unflushedRows {
	c.freezeRows()
	flushedSequence := c.flushedSequence.Load()
	snapshot := unflushedRows{sealedChunks: make([]*chunk, 0, len(c.dirty.chunks))}
	for _, dirty := range c.dirty.chunks {
		if dirty == c.dirty.open {
			snapshot.openRows = dirty.data
		} else if dirty.sequence > flushedSequence {
			snapshot.sealedChunks = append(snapshot.sealedChunks, dirty)
		}
	}
	return snapshot
}
