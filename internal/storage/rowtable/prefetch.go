package rowtable

import "slices"

// prefetchGroupCount is the number of keys whose cache misses Prefetch overlaps.
const prefetchGroupCount = 32

// Prefetch moves the rows of the concatenated keys into the processor's cache.
func (t *Table) Prefetch(keys []byte) {
	for group := range slices.Chunk(keys, prefetchGroupCount*t.layout.KeyBytes) {
		t.prefetchGroup(group)
	}
}

// prefetchGroup has a loop for each of a lookup's two dependent misses, in which those of different keys overlap.
func (t *Table) prefetchGroup(keys []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var hashes [prefetchGroupCount]uint64
	var slots [prefetchGroupCount]uint32
	keyCount := len(keys) / t.layout.KeyBytes
	for index := range keyCount {
		hashes[index] = t.index.hashKey(keys[index*t.layout.KeyBytes:][:t.layout.KeyBytes])
	}
	for index, hash := range hashes[:keyCount] {
		if target := &t.index.shards[hash%shardCount]; target.rowCount > 0 {
			slots[index] = target.getSlot(target.getFirstOffset(hash))
		}
	}
	rowIndexes := make([]int, 0, prefetchGroupCount)
	for index, hash := range hashes[:keyCount] {
		target, slot := &t.index.shards[hash%shardCount], slots[index]
		for offset := target.getFirstOffset(hash); slot != 0 && !target.matchesHash(slot, hash); {
			offset = target.getNextOffset(offset)
			slot = target.getSlot(offset)
		}
		if slot != 0 {
			rowIndexes = append(rowIndexes, target.getSlotRow(slot))
		}
	}
	var sum uint64
	for _, rowIndex := range rowIndexes {
		row, pageIndex := t.getRows(rowIndex, 1), rowIndex/PageRowCount
		sum += uint64(row[0]^row[len(row)-1]) + t.pages[pageIndex].savedMask + t.unflushedMasks[pageIndex]
	}
	t.prefetchSum = sum
}
