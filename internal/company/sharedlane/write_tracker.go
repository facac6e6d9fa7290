package sharedlane

import (
	"hash/maphash"

	"github.com/nerova-freight/ledger/internal/storage/state"
)

// trackedHashCount is far above the number of rows that the unmarked slots usually write.
const trackedHashCount = 1 << 15

// writeTracker is a contract.State that remembers, for each hash of a key, the last slot that wrote it.
type writeTracker struct {
	*state.Store
	seed maphash.Seed
	// openSlot is the last slot before the lane was opened.
	openSlot uint64
	// slotHashes holds the hashes of the keys that the executing slot has written.
	slotHashes []uint64
	lastSlots  [trackedHashCount]uint64
	// keyHashes is the next result of TakeWrittenKeyHashes.
	keyHashes      []uint64
	listsKeyHashes bool
	undoLog        UndoLog
	// reverted replaces rows during RevertedState.CollectSharedReads.
	reverted map[string]previousRow
}

func (t *writeTracker) recordWrite(key []byte) {
	hash := maphash.Bytes(t.seed, key)
	t.slotHashes = append(t.slotHashes, hash)
	if t.listsKeyHashes {
		t.keyHashes = append(t.keyHashes, hash)
		t.recordPreviousRow(key)
	}
}

// finishSlot updates lastSlots in one loop, whose cache misses overlap.
func (t *writeTracker) finishSlot(slot uint64) {
	for _, hash := range t.slotHashes {
		t.lastSlots[hash%trackedHashCount] = slot
	}
	t.slotHashes = t.slotHashes[:0]
}

func (t *writeTracker) Put(key, value []byte) {
	t.recordWrite(key)
	t.Store.Put(key, value)
}

func (t *writeTracker) Delete(key []byte) {
	t.recordWrite(key)
	t.Store.Delete(key)
}

// GetLastWriteSlot returns a slot after which no transaction has written the row with a store key.
func (l *Lane) GetLastWriteSlot(key []byte) uint64 {
	return max(l.writes.openSlot, l.writes.lastSlots[l.HashKey(key)%trackedHashCount])
}

// HashKey returns the hash of a store key. It is valid for this Lane only, and needs no lock.
func (l *Lane) HashKey(key []byte) uint64 { return maphash.Bytes(l.writes.seed, key) }

// EnableWrittenKeyHashes starts the lists of TakeWrittenKeyHashes and TakeUndoLog.
func (l *Lane) EnableWrittenKeyHashes() { l.writes.listsKeyHashes = true }

// TakeWrittenKeyHashes returns the result of HashKey for each write since its last call.
func (l *Lane) TakeWrittenKeyHashes() []uint64 {
	hashes := l.writes.keyHashes
	l.writes.keyHashes = nil
	return hashes
}
