package state

import "unsafe"

// expectedReads holds the arguments of ExpectRead that are not resident. Its slices are reused.
type expectedReads struct {
	KeyList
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
	expected.AddKey(key)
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
	var loaded LoadedRows
	if keys := s.RemoveCachedKeys(expected.Keys); len(keys) > 0 {
		loaded = s.LoadRows(s.RemoveAbsentKeys(keys))
	}
	s.InstallRows(loaded)
	expected.Reset()
	expected.filterWords = expected.filterWords[:0]
}
