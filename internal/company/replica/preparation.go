package replica

import (
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// PreparedEntry is a decoded log entry, with the stored rows that it will read.
type PreparedEntry struct {
	logEntry
	data []byte
	err  error
	// store is where rows were read, or nil if the lane must load the rows itself.
	store *state.Store
	rows  state.LoadedRows
	// keys holds the memory of the keys of rows.
	keys state.KeyList
}

var preparedEntryPool = sync.Pool{New: func() any { return new(PreparedEntry) }}

// PrepareEntry does the part of Apply that changes nothing, so data need not be committed yet. It is safe for
// concurrent use.
func (r *Replica) PrepareEntry(data []byte) *PreparedEntry {
	prepared, _ := preparedEntryPool.Get().(*PreparedEntry)
	prepared.data = data
	prepared.err = prepared.decodeAndParse(data)
	if prepared.err == nil {
		_ = r.UseStorage(func(opened *storage.Storage) error { // Without storage, the lane loads the rows.
			r.loadRows(prepared, opened.GetLane(storage.PrivateChain).State)
			return nil
		})
	}
	return prepared
}

func (e *logEntry) decodeAndParse(data []byte) error {
	if err := e.decode(data); err != nil {
		return err
	}
	return e.parseRecords()
}

// loadRows leaves an entry with a custom contract to the lane, because its code need not be safe for concurrent use.
func (r *Replica) loadRows(prepared *PreparedEntry, store *state.Store) {
	prepared.keys.Reset()
	addKey := prepared.keys.AddKey
	var requestKey []byte
	prefix := slices.Grow(r.options.Contracts.GetKeyPrefix(records.Name), records.MaxKeyBytes)
	addRecordKey := func(key []byte) { addKey(append(prefix, key...)) }
	for index := range prepared.parsed {
		request := &prepared.parsed[index].request
		if request.Key != "" {
			requestKey = appendRowKey(requestKey[:0], request.Key)
			addKey(requestKey)
		}
		for reader := codec.NewReader(request.Body); request.Scope == contract.Private && reader.Len() > 0; {
			name, payload := ledger.ReadTransaction(reader)
			if string(name) != records.Name {
				return
			}
			records.Contract{}.DeclareKeys(payload, addRecordKey)
		}
	}
	keys := store.RemoveAbsentKeys(prepared.keys.Keys)
	if len(keys) > 0 {
		r.stateMutex.RLock()
		keys = store.RemoveCachedKeys(keys)
		r.stateMutex.RUnlock()
	}
	prepared.store, prepared.rows = store, store.LoadRows(keys)
}

// ApplyPrepared is Apply for a result of PrepareEntry, which it consumes.
func (r *Replica) ApplyPrepared(index uint64, prepared *PreparedEntry) (Output, error) {
	output, err := r.applyStep(index, prepared.data, prepared)
	*prepared = PreparedEntry{logEntry: prepared.logEntry, keys: prepared.keys}
	preparedEntryPool.Put(prepared)
	return output, err
}
