package sharedlane

import (
	"hash/maphash"

	"github.com/nerova-freight/ledger/contract"
)

// trackedHashCount is far above the number of rows that the unmarked slots usually write.
const trackedHashCount = 1 << 15

// writeTracker is a contract.State that remembers, for each hash of a key, the last slot that wrote it.
type writeTracker struct {
	contract.State
	seed maphash.Seed
	// slot is the one that is executing, and openSlot the last one before the lane was opened.
	slot, openSlot uint64
	lastSlots      [trackedHashCount]uint64
}

func (t *writeTracker) findLastSlot(key []byte) *uint64 {
	return &t.lastSlots[maphash.Bytes(t.seed, key)%trackedHashCount]
}

func (t *writeTracker) Put(key, value []byte) {
	*t.findLastSlot(key) = t.slot
	t.State.Put(key, value)
}

func (t *writeTracker) Delete(key []byte) {
	*t.findLastSlot(key) = t.slot
	t.State.Delete(key)
}

// GetLastWriteSlot returns a slot after which no transaction has written the row with a store key.
func (l *Lane) GetLastWriteSlot(key []byte) uint64 {
	return max(l.writes.openSlot, *l.writes.findLastSlot(key))
}
