package keyindex

import (
	"sort"
	"sync"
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

// countWritesBefore returns the number of writes, which are in the order of the chain, whose index is below end.
func countWritesBefore(writes []write, end uint64) int {
	return sort.Search(len(writes), func(position int) bool { return writes[position].index >= end })
}

// AddEntry spares the index the read of the entry at index, which has just been appended and has written keys.
func (x *Index) AddEntry(index uint64, keys [][]byte) {
	appended := &x.appended
	appended.mutex.Lock()
	defer appended.mutex.Unlock()
	if index != appended.end || len(appended.writes) >= maxAppendedCount {
		appended.start, appended.end, appended.writes = index, index, appended.writes[:0]
	}
	for _, key := range keys {
		appended.writes = append(appended.writes, write{hashKey(key), index})
	}
	appended.end = index + 1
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
