package rowtable

import (
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/nerova-freight/ledger/internal/platform/prefetch"
)

// insertionBatchCount rows of one shard are inserted together, which lets the processor overlap their cache misses.
const insertionBatchCount = 64

// indexBuilder indexes all rows of a table that was just loaded. Each of its workers takes whole chunks.
type indexBuilder struct {
	*Table
	shardMutexes    [shardCount]sync.Mutex
	takenChunkCount atomic.Int64
}

type hashedRow struct {
	hash  uint64
	index int
}

func (t *Table) buildIndex() {
	for shardIndex := range uint64(shardCount) {
		t.index.shards[shardIndex] = newShard(shardIndex, t.rowCount/shardCount)
	}
	builder := &indexBuilder{Table: t}
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), loaderCount, len(t.chunks)) {
		workers.Go(builder.indexChunks)
	}
	workers.Wait()
}

func (b *indexBuilder) indexChunks() {
	var batches [shardCount][]hashedRow
	for {
		start := int(b.takenChunkCount.Add(1)-1) * chunkRowCount
		if start >= b.rowCount {
			break
		}
		for rowIndex := start; rowIndex < min(start+chunkRowCount, b.rowCount); rowIndex++ {
			hash := b.index.hashKey(b.getKey(rowIndex))
			batch := &batches[hash%shardCount]
			*batch = append(*batch, hashedRow{hash, rowIndex})
			if len(*batch) == insertionBatchCount {
				b.insertBatch(hash%shardCount, *batch)
				*batch = (*batch)[:0]
			}
		}
	}
	for shardIndex, batch := range &batches {
		b.insertBatch(uint64(shardIndex), batch)
	}
}

func (b *indexBuilder) insertBatch(shardIndex uint64, batch []hashedRow) {
	b.shardMutexes[shardIndex].Lock()
	defer b.shardMutexes[shardIndex].Unlock()
	target := &b.index.shards[shardIndex]
	var addresses [insertionBatchCount]unsafe.Pointer
	for position, row := range batch {
		addresses[position] = unsafe.Pointer(&target.slots[target.getFirstOffset(row.hash)])
	}
	prefetch.LoadAddresses(addresses[:len(batch)])
	for _, row := range batch {
		b.indexRow(row.hash, row.index)
	}
}
