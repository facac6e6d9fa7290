package records

import (
	"bytes"
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxValueCacheBytes covers all the puts of one request.
	maxValueCacheBytes = 96 << 20
	// cachedValueOverheadBytes is charged for each value's element of a map.
	cachedValueOverheadBytes = 64
)

// entryReader is the part of the executor's contract.Host that only this contract uses.
type entryReader interface {
	// ReadPrivateEntry does not return if the read fails.
	ReadPrivateEntry(index uint64) ledger.Entry
	// GetRequest returns the transaction list of the running request, if it is known, and a variable that the next
	// request resets.
	GetRequest() (list []byte, cache *any)
}

// entryValues holds the values that one entry wrote, as far as an increment needs them.
type entryValues struct {
	version uint64
	values  map[string]encodedValue
	// entryBytes is the size of the entry, and byteCount that of values.
	entryBytes, byteCount int
}

// indexEntryValues copies the values of the entry of version. An entry that cannot be decoded lacks some.
func indexEntryValues(entry *ledger.Entry, version uint64) entryValues {
	indexed := entryValues{
		version: version, values: map[string]encodedValue{},
		entryBytes: len(entry.Transaction.Payload) + len(entry.Outcome.Output),
	}
	_ = walkWrites(entry, func(next clause) {
		if next.kind == clauseDelete {
			delete(indexed.values, string(next.key))
			return
		}
		// A longer value is rejected in the same way.
		value := bytes.Clone(next.value[:min(len(next.value), MaxIncrementedBytes+1)])
		indexed.values[string(next.key)] = encodedValue{value, next.encoding}
		indexed.byteCount += len(next.key) + len(value) + cachedValueOverheadBytes
	})
	return indexed
}

func (e entryValues) getValue(key string) (encodedValue, error) {
	value, found := e.values[key]
	if !found {
		// The key is private, and errors reach logs.
		return value, fmt.Errorf("private entry %d does not write the requested record", e.version%GenerationStride)
	}
	return value, nil
}

// valueCache spares the increments of one request the read of an entry, or a second read. It changes no outcome.
type valueCache struct {
	// bases holds, by key, the request's increments that have a base.
	bases     map[string]Increment
	entries   map[uint64]entryValues
	byteCount int
}

func newValueCache(list []byte) *valueCache {
	cache := &valueCache{bases: map[string]Increment{}, entries: map[uint64]entryValues{}}
	for reader := codec.NewReader(list); reader.Len() > 0 && reader.Err() == nil; {
		name, payload := ledger.ReadTransaction(reader)
		for _, increment := range decodeIncrementing(string(name), payload).Increments {
			if increment.BaseVersion != 0 {
				cache.bases[increment.Key] = increment
			}
		}
	}
	return cache
}

// readPutValue returns the value that the put of version wrote under key.
func readPutValue(host entryReader, key string, version uint64) encodedValue {
	list, variable := host.GetRequest()
	cache, isCreated := (*variable).(*valueCache)
	if !isCreated {
		cache = newValueCache(list)
		*variable = cache
	}
	if base := cache.bases[key]; base.BaseVersion == version {
		return base.getBase()
	}
	entry, isCached := cache.entries[version]
	if !isCached {
		entry = indexEntryValues(new(host.ReadPrivateEntry(version%GenerationStride)), version)
		if cache.byteCount += entry.byteCount; cache.byteCount > maxValueCacheBytes {
			clear(cache.entries)
			cache.byteCount = entry.byteCount
		}
		cache.entries[version] = entry
	}
	value, err := entry.getValue(key)
	contract.FailOnCorruptState(err)
	return value
}
