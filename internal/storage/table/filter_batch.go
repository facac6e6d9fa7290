package table

import "github.com/nerova-freight/ledger/internal/platform/prefetch"

// FilterBatch checks many filters at once, so that their misses to main memory overlap.
type FilterBatch struct {
	// blocks has nil for a filter that is not resident.
	blocks [][]byte
	hashes []KeyHash
	labels []int
}

// AddCheck queues a check of reader's filter for hash.
func (b *FilterBatch) AddCheck(reader *Reader, hash KeyHash, label int) {
	var block []byte
	if summary := reader.summary.Load(); summary != nil {
		block = summary.filter[findFilterBlock(hash, len(summary.filter)):]
	}
	b.blocks = append(b.blocks, block)
	b.hashes = append(b.hashes, hash)
	b.labels = append(b.labels, label)
}

// RunChecks empties the queue. It sets mayContain[label] for each check whose filter does not exclude its hash.
func (b *FilterBatch) RunChecks(mayContain []bool) {
	prefetch.LoadFirstLines(b.blocks)
	for index, block := range b.blocks {
		if block == nil || matchFilterBlock(block, b.hashes[index]) {
			mayContain[b.labels[index]] = true
		}
	}
	*b = FilterBatch{b.blocks[:0], b.hashes[:0], b.labels[:0]}
}
