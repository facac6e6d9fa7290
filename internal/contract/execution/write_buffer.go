package execution

import (
	"bytes"

	"github.com/nerova-freight/ledger/contract"
)

// maxUnindexedWriteCount is the number of writes up to which a linear search
// is cheaper than a map.
const maxUnindexedWriteCount = 16

// write locates a prefixed key and its value in writeBuffer.data.
type write struct {
	keyStart, valueStart, end int
	isDelete                  bool
}

// writeBuffer is the contract.State of one transaction. It holds the writes
// back until commit.
type writeBuffer struct {
	store                              contract.State
	prefix                             []byte
	key                                []byte
	data                               []byte
	writes                             []write
	indexByKey                         map[string]int
	indexedCount                       int
	hasOversizedKey, hasOversizedValue bool
	isReadingStore                     bool
	// digest is the next result of Executor.TakeDigest.
	digest uint64
}

func (b *writeBuffer) reset(prefix []byte) {
	b.prefix, b.data, b.writes = prefix, b.data[:0], b.writes[:0]
	b.indexByKey, b.indexedCount, b.hasOversizedKey, b.hasOversizedValue = nil, 0, false, false
}

func (b *writeBuffer) getKey(index int) []byte {
	return b.data[b.writes[index].keyStart:b.writes[index].valueStart]
}

// findWrite returns the index of the last write of the prefixed key.
func (b *writeBuffer) findWrite(key []byte) (index int, found bool) {
	if len(b.writes) <= maxUnindexedWriteCount {
		for index = len(b.writes) - 1; index >= 0; index-- {
			if bytes.Equal(b.getKey(index), key) {
				return index, true
			}
		}
		return 0, false
	}
	if b.indexByKey == nil {
		b.indexByKey = map[string]int{}
	}
	for ; b.indexedCount < len(b.writes); b.indexedCount++ {
		b.indexByKey[string(b.getKey(b.indexedCount))] = b.indexedCount
	}
	index, found = b.indexByKey[string(key)]
	return index, found
}

func (b *writeBuffer) Get(key []byte) ([]byte, bool) {
	b.key = append(append(b.key[:0], b.prefix...), key...)
	if index, found := b.findWrite(b.key); found {
		write := b.writes[index]
		return b.data[write.valueStart:write.end:write.end], !write.isDelete
	}
	return b.readStore(b.key)
}

func (b *writeBuffer) readStore(key []byte) ([]byte, bool) {
	b.isReadingStore = true
	value, found := b.store.Get(key)
	b.isReadingStore = false
	return value, found
}

func (b *writeBuffer) Put(key, value []byte) { b.add(key, value, false) }

func (b *writeBuffer) Delete(key []byte) { b.add(key, nil, true) }

func (b *writeBuffer) add(key, value []byte, isDelete bool) {
	b.hasOversizedKey = b.hasOversizedKey || len(key) > contract.MaxKeyBytes
	b.hasOversizedValue = b.hasOversizedValue || len(value) > contract.MaxValueBytes
	keyStart := len(b.data)
	b.data = append(append(append(b.data, b.prefix...), key...), value...)
	b.writes = append(b.writes, write{keyStart, len(b.data) - len(value), len(b.data), isDelete})
}

func (b *writeBuffer) commit() {
	for index, write := range b.writes {
		if write.isDelete {
			b.store.Delete(b.getKey(index))
		} else {
			b.store.Put(b.getKey(index), b.data[write.valueStart:write.end])
		}
	}
}

// AppendWrittenKeys appends the contract's keys that the last transaction, which has committed, wrote or deleted. They
// are valid until the next use of e.
func (e *Executor) AppendWrittenKeys(keys [][]byte) [][]byte {
	for index := range e.buffer.writes {
		keys = append(keys, e.buffer.getKey(index)[len(e.buffer.prefix):])
	}
	return keys
}
