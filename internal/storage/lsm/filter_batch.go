package lsm

import (
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

// checkedKeyCount keys have their filter blocks in the processor's first cache at once.
const checkedKeyCount = 16

var filterBatchPool = sync.Pool{New: func() any { return new(table.FilterBatch) }}

// SplitKeys returns the keys for which MayContain is true, and the others, both in order. It overwrites keys.
func (m *Manifest) SplitKeys(keys [][]byte) (possible, absent [][]byte) {
	batch, _ := filterBatchPool.Get().(*table.FilterBatch)
	defer filterBatchPool.Put(batch)
	absent = keys[:0]
	for group := range slices.Chunk(keys, checkedKeyCount) {
		for index, key := range group {
			m.addFilterChecks(batch, key, index)
		}
		var hasMatch [checkedKeyCount]bool
		batch.RunChecks(hasMatch[:])
		for index, key := range group {
			if hasMatch[index] && m.MayContain(key) {
				possible = append(possible, key)
			} else {
				absent = append(absent, key)
			}
		}
	}
	return possible, absent
}

func (m *Manifest) addFilterChecks(batch *table.FilterBatch, key []byte, label int) {
	hash := table.HashKey(key)
	for _, searched := range m.keyspaces[GetKeyspace(key)].runs {
		tables := searched.tables
		if len(tables) > 1 {
			tables = searched.listTablesFrom(key)
		}
		if len(tables) > 0 {
			batch.AddCheck(tables[0].Reader, hash, label)
		}
	}
}
