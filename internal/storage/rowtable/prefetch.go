package rowtable

// MaxPrefetchKeyCount is the number of keys whose cache misses Prefetch overlaps.
const MaxPrefetchKeyCount = 16

// Prefetch moves the rows of up to MaxPrefetchKeyCount concatenated keys into the processor's cache. A lookup takes two
// dependent misses. Each has a loop of its own, in which the misses of different keys are independent.
func (t *Table) Prefetch(keys []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var hashes [MaxPrefetchKeyCount]uint64
	var slots [MaxPrefetchKeyCount]uint32
	keyCount := len(keys) / t.layout.KeyBytes
	for index := range keyCount {
		hashes[index] = t.index.hashKey(keys[index*t.layout.KeyBytes:][:t.layout.KeyBytes])
	}
	for index, hash := range hashes[:keyCount] {
		if target := &t.index.shards[hash%shardCount]; target.rowCount > 0 {
			slots[index] = target.getSlot(target.getFirstOffset(hash))
		}
	}
	for index, hash := range hashes[:keyCount] {
		target := &t.index.shards[hash%shardCount]
		offset := target.getFirstOffset(hash)
		for slots[index] != 0 && (slots[index]^uint32(hash))>>rowIndexBits != 0 {
			offset = target.getNextOffset(offset)
			slots[index] = target.getSlot(offset)
		}
	}
	for _, slot := range slots[:keyCount] {
		if slot != 0 {
			row, pageIndex := t.getRows(getSlotRow(slot), 1), getSlotRow(slot)/PageRowCount
			t.prefetchSum += uint64(row[0]^row[len(row)-1]) + t.pages[pageIndex].savedMask + t.unflushedMasks[pageIndex]
		}
	}
}
