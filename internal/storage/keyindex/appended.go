package keyindex

import (
	"sort"
	"sync"

	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/ledger"
)

// maxAppendedCount limits appendedWrites. Past it they are dropped, and their entries are read from the chain.
const maxAppendedCount = 512 << 10

// appendedWrites holds the writes of the entries [start, end), which the chain's writer has passed to AddEntry. Its
// mutex is never held during I/O.
type appendedWrites struct {
	mutex      sync.Mutex
	start, end uint64
	writes     []write
}

// appendWrites appends the writes of entry, which has the given index.
func appendWrites(writes []write, index uint64, entry *ledger.Entry) ([]write, error) {
	err := records.VisitWrittenKeys(entry, func(key []byte) { writes = append(writes, write{hashKey(key), index}) })
	return writes, err
}

// countWritesBefore returns the number of writes, which are in the order of the chain, whose index is below end.
func countWritesBefore(writes []write, end uint64) int {
	return sort.Search(len(writes), func(position int) bool { return writes[position].index >= end })
}

// AddEntry spares the index the read of entry, which has just been appended to the chain at index.
func (x *Index) AddEntry(index uint64, entry *ledger.Entry) {
	appended := &x.appended
	appended.mutex.Lock()
	defer appended.mutex.Unlock()
	if index != appended.end || len(appended.writes) >= maxAppendedCount {
		appended.start, appended.end, appended.writes = index, index, appended.writes[:0]
	}
	// The read from the chain reports a malformed entry.
	if writes, err := appendWrites(appended.writes, index, entry); err == nil {
		appended.writes, appended.end = writes, index+1
	}
}

// takeAppendedWrites indexes the entries of AddEntry, unless earlier ones are missing.
func (x *Index) takeAppendedWrites() {
	appended, size := &x.appended, x.GetSize()
	appended.mutex.Lock()
	defer appended.mutex.Unlock()
	if size < appended.start {
		return
	}
	x.recent = append(x.recent, appended.writes[countWritesBefore(appended.writes, size):]...)
	x.size.Store(max(size, appended.end))
	appended.start, appended.writes = appended.end, appended.writes[:0]
}
