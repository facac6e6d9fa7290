package table

// filterBatchLength is the number of checks whose misses to main memory overlap.
const filterBatchLength = 64

// FilterBatch checks the resident filters of many tables for many keys.
type FilterBatch struct {
	// MayContain has an element for each key. RunChecks sets it unless all filters exclude that key.
	MayContain []bool

	checks [filterBatchLength]filterCheck
	count  int
}

type filterCheck struct {
	block    *[filterBlockBytes]byte
	hash     KeyHash
	keyIndex int
}

// AddCheck queues a check of the filter of reader for the key at keyIndex, which has hash.
func (b *FilterBatch) AddCheck(reader *Reader, hash KeyHash, keyIndex int) {
	summary := reader.summary.Load()
	if summary == nil {
		b.MayContain[keyIndex] = true
		return
	}
	block := (*[filterBlockBytes]byte)(summary.filter[findFilterBlock(hash, len(summary.filter)):])
	b.checks[b.count] = filterCheck{block, hash, keyIndex}
	if b.count++; b.count == filterBatchLength {
		b.RunChecks()
	}
}

// RunChecks empties the queue.
func (b *FilterBatch) RunChecks() {
	checks := b.checks[:b.count]
	b.count = 0
	// This loop does not branch on the data, so its misses overlap. Each key sets a bit in the first word of its block.
	var firstWords uint64
	for index := range checks {
		firstWords |= byteOrder.Uint64(checks[index].block[:])
	}
	for index := 0; firstWords != 0 && index < len(checks); index++ {
		if check := &checks[index]; matchFilterBlock(check.block[:], check.hash) {
			b.MayContain[check.keyIndex] = true
		}
	}
}
