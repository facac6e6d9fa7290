package records

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxValueCacheBytes covers all the puts of three of the largest requests.
	maxValueCacheBytes = 96 << 20
	// entryOverheadBytes is charged for each entry's element of a map.
	entryOverheadBytes = 128
)

// entryReader is the part of the executor's contract.Host that only this contract uses.
type entryReader interface {
	// ReadPrivateEntry does not return if the read fails.
	ReadPrivateEntry(index uint64) ledger.Entry
	// GetRequest returns the transaction list of the running request, if it is known, and a variable that the next
	// request resets.
	GetRequest() (list []byte, cache *any)
	GetLineages() ledger.Lineages
}

// entryValues holds the values that one entry wrote, as far as an increment needs them. It takes at most twice the size
// of the entry, however small its writes are.
type entryValues struct {
	version    StoredVersion
	entryBytes int
	// writes holds the key, the Encoding or deletedMark, and the value of each write.
	writes []byte
	// offsets locates the writes in key order, and the last write of a key first.
	offsets []uint32
}

const deletedMark = 0xff

// indexEntryValues copies the values of the entry of version. An entry that cannot be decoded lacks some.
func indexEntryValues(entry *ledger.Entry, version StoredVersion) entryValues {
	e := entryValues{version: version, entryBytes: len(entry.Transaction.Payload) + len(entry.Outcome.Output)}
	_ = walkWrites(entry, func(next clause) {
		mark := byte(next.encoding)
		if next.kind == clauseDelete {
			mark = deletedMark
		}
		e.offsets = append(e.offsets, uint32(len(e.writes)))
		// A longer value is rejected in the same way.
		value := next.value[:min(len(next.value), MaxIncrementedBytes+1)]
		e.writes = codec.AppendBytes(append(codec.AppendBytes(e.writes, next.key), mark), value)
	})
	slices.SortFunc(e.offsets, func(left, right uint32) int {
		return cmp.Or(bytes.Compare(e.getKey(left), e.getKey(right)), cmp.Compare(right, left))
	})
	return e
}

func (e entryValues) getKey(offset uint32) []byte {
	return codec.NewReader(e.writes[offset:]).ReadBytes()
}

func (e entryValues) getByteCount() int { return len(e.writes) + 4*len(e.offsets) + entryOverheadBytes }

// getValue returns a value that aliases e.
func (e entryValues) getValue(key string) (encodedValue, error) {
	position, found := slices.BinarySearchFunc(e.offsets, []byte(key), func(offset uint32, key []byte) int {
		return bytes.Compare(e.getKey(offset), key)
	})
	if found {
		reader := codec.NewReader(e.writes[e.offsets[position]:])
		reader.ReadBytes()
		if mark := reader.ReadUint8(); mark != deletedMark {
			return encodedValue{reader.ReadBytes(), Encoding(mark)}, nil
		}
	}
	// The key is private, and errors reach logs.
	return encodedValue{}, fmt.Errorf("private entry %d does not write the requested record", e.version.GetIndex())
}

// valueCache spares the increments of one request the read of an entry, or a second read. It changes no outcome.
type valueCache struct {
	// bases holds, by key, the request's increments that have a base.
	bases     map[string]Increment
	entries   map[StoredVersion]entryValues
	byteCount int
}

func newValueCache(list []byte) *valueCache {
	cache := &valueCache{bases: map[string]Increment{}, entries: map[StoredVersion]entryValues{}}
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
func readPutValue(host entryReader, key string, version StoredVersion) encodedValue {
	list, variable := host.GetRequest()
	cache, isCreated := (*variable).(*valueCache)
	if !isCreated {
		cache = newValueCache(list)
		*variable = cache
	}
	if base := cache.bases[key]; base.BaseVersion == uint64(version) {
		return base.getBase()
	}
	entry, isCached := cache.entries[version]
	if !isCached {
		entry = indexEntryValues(new(host.ReadPrivateEntry(version.GetIndex())), version)
		if cache.byteCount += entry.getByteCount(); cache.byteCount > maxValueCacheBytes {
			clear(cache.entries)
			cache.byteCount = entry.getByteCount()
		}
		cache.entries[version] = entry
	}
	value, err := entry.getValue(key)
	contract.FailOnCorruptState(err)
	return value
}
