package rowtable

import "slices"

// prefetchGroupCount is the number of keys whose cache misses Prefetch overlaps.
const prefetchGroupCount = 32

// Prefetch moves the rows of the concatenated keys into the processor's cache, and reads those that are not in memory.
func (t *Table) Prefetch(keys []byte) {
	var missingIndexes []int
	for group := range slices.Chunk(keys, prefetchGroupCount*t.layout.KeyBytes) {
		missingIndexes = t.prefetchGroup(group, missingIndexes)
	}
	if len(missingIndexes) > 0 {
		t.loadRows(missingIndexes)
	}
}

// prefetchGroup has a loop for each of a lookup's two dependent misses, in which those of different keys overlap. It
// appends the rows that are not in memory to missingIndexes.
func (t *Table) prefetchGroup(keys []byte, missingIndexes []int) []int {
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
		pageIndex := rowIndex / PageRowCount
		sum += uint64(t.getKey(rowIndex)[0]) + t.pages[pageIndex].savedMask + t.unflushedMasks[pageIndex]
		if source := t.getPagedPage(pageIndex); source != nil {
			sum += source.cachedMask
		} else {
			sum += uint64(t.getRows(rowIndex, 1)[t.layout.RowBytes-1])
		}
	}
	if t.prefetchSum = sum; len(t.pagedChunks) == 0 {
		return missingIndexes
	}
	for key := range slices.Chunk(keys, t.layout.KeyBytes) {
		rowIndex, found := t.findRow(key)
		source := t.getPagedPage(rowIndex / PageRowCount)
		if found && source != nil && source.cachedMask&getRowBit(rowIndex) == 0 {
			missingIndexes = append(missingIndexes, rowIndex)
		}
	}
	return missingIndexes
}
