package state

import "unsafe"

// expectedReads holds the arguments of ExpectRead that are not resident. Its slices are reused.
type expectedReads struct {
	// keys alias data, or its earlier allocations.
	keys [][]byte
	data []byte
	// filterWords holds the addresses of their words in Store.sparse.
	filterWords []unsafe.Pointer
}

// ExpectRead adds key to the next LoadExpectedRows. It copies key, and needs the write lock.
func (s *Store) ExpectRead(key []byte) {
	expected := &s.expected
	if rowKey := s.resident.findRowKey(key); rowKey != nil {
		s.resident.expectedKeys = append(s.resident.expectedKeys, rowKey...)
		return
	}
	switch {
	case !s.sparse.coversKey(key):
		s.Prefetch(key)
	case s.sparse.words == nil:
		return
	default:
		word, _ := s.sparse.locateBits(key)
		expected.filterWords = append(expected.filterWords, unsafe.Pointer(word))
	}
	expected.data = append(expected.data, key...)
	expected.keys = append(expected.keys, expected.data[len(expected.data)-len(key):])
}

// LoadExpectedRows moves the rows of the expected keys into the processor's cache, with overlapping cache misses, and
// reads the uncached ones from the disk in parallel. It needs the write lock.
func (s *Store) LoadExpectedRows() {
	expected := &s.expected
	prefetchAddresses(expected.filterWords)
	s.cache.advancePrefetches()
	if s.resident != nil {
		s.resident.Prefetch(s.resident.expectedKeys)
		s.resident.expectedKeys = s.resident.expectedKeys[:0]
	}
	s.cache.advancePrefetches()
	missingKeys := expected.keys[:0]
	for _, key := range expected.keys {
		if _, _, isKnown := s.GetCached(key); !isKnown {
			missingKeys = append(missingKeys, key)
		}
	}
	if len(missingKeys) > 0 {
		s.InstallRows(s.LoadRows(missingKeys))
	}
	*expected = expectedReads{expected.keys[:0], expected.data[:0], expected.filterWords[:0]}
}
