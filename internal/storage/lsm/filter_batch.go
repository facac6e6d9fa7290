package lsm

import "github.com/nerova-freight/ledger/internal/storage/table"

// RemoveAbsentKeys deletes from keys those for which MayContain is false. The cache misses of different keys overlap.
func (m *Manifest) RemoveAbsentKeys(keys [][]byte) [][]byte {
	batch := table.FilterBatch{MayContain: make([]bool, len(keys))}
	for index, key := range keys {
		hash := table.HashKey(key)
		for _, searched := range m.keyspaces[GetKeyspace(key)].runs {
			if candidate := searched.findTable(key); candidate != nil {
				batch.AddCheck(candidate.Reader, hash, index)
			}
		}
	}
	batch.RunChecks()
	kept := keys[:0]
	for index, key := range keys {
		if batch.MayContain[index] {
			kept = append(kept, key)
		}
	}
	return kept
}
