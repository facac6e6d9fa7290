package rowtable

// MaxGroupKeyCount is the number of keys whose cache misses Prefetch and UpdateRows overlap.
const MaxGroupKeyCount = 32

// maxCandidateCount rows of one key are prefetched. A slot has few hash bits, so the first is often another key's.
const maxCandidateCount = 2

// Prefetch moves the rows of up to MaxGroupKeyCount concatenated keys into the processor's cache.
func (t *Table) Prefetch(keys []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.prefetchRows(keys, new([MaxGroupKeyCount]uint64))
}

// UpdateRows calls update with a copy of the row of each of up to MaxGroupKeyCount concatenated keys, and stores that
// copy. It stops at a key that has no row or for which update returns false, and returns the number of stored rows.
// update must not change the key, nor call the table.
func (t *Table) UpdateRows(keys []byte, update func(keyIndex int, row []byte) bool) (updatedCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for keyIndex, hash := range t.prefetchRows(keys, new([MaxGroupKeyCount]uint64)) {
		rowIndex, found := t.findHashedRow(keys[keyIndex*t.layout.KeyBytes:][:t.layout.KeyBytes], hash)
		if !found {
			break
		}
		t.updatedRow = append(t.updatedRow[:0], t.getRows(rowIndex, 1)...)
		if !update(keyIndex, t.updatedRow) {
			break
		}
		t.storeRow(rowIndex, t.updatedRow)
		updatedCount++
	}
	return updatedCount
}

// prefetchRows returns the keys' part of hashes. A lookup takes two dependent misses. Each has a loop of its own, in
// which the misses of different keys are independent.
func (t *Table) prefetchRows(keys []byte, hashes *[MaxGroupKeyCount]uint64) []uint64 {
	var slots [MaxGroupKeyCount]uint32
	keyCount := len(keys) / t.layout.KeyBytes
	for index := range keyCount {
		hashes[index] = t.index.hashKey(keys[index*t.layout.KeyBytes:][:t.layout.KeyBytes])
	}
	for index, hash := range hashes[:keyCount] {
		if target := &t.index.shards[hash%shardCount]; target.rowCount > 0 {
			slots[index] = target.getSlot(target.getFirstOffset(hash))
		}
	}
	var candidates [maxCandidateCount * MaxGroupKeyCount]uint32
	matches := candidates[:0]
	for index, hash := range hashes[:keyCount] {
		matches = t.index.shards[hash%shardCount].appendMatches(matches, hash, slots[index])
	}
	var sum uint64
	for _, slot := range matches {
		row, pageIndex := t.getRows(getSlotRow(slot), 1), getSlotRow(slot)/PageRowCount
		sum += uint64(row[0]^row[len(row)-1]) + t.pages[pageIndex].savedMask + t.unflushedMasks[pageIndex]
	}
	t.prefetchSum = sum
	return hashes[:keyCount]
}

// appendMatches appends the first slots that may hold the key with hash. slot is the one at which probing starts.
func (s *shard) appendMatches(matches []uint32, hash uint64, slot uint32) []uint32 {
	end := len(matches) + maxCandidateCount
	for offset := s.getFirstOffset(hash); slot != 0 && len(matches) < end; slot = s.getSlot(offset) {
		if (slot^uint32(hash))>>rowIndexBits == 0 {
			matches = append(matches, slot)
		}
		offset = s.getNextOffset(offset)
	}
	return matches
}
