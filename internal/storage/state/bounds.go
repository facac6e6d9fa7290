package state

import "bytes"

// keyspaceBounds holds, for each first byte of a key, an upper bound of the keys that Pebble has, or
// nil if it has none. A new request id exceeds its bound, so its lookup need not enter Pebble.
type keyspaceBounds [256][]byte

func (b *keyspaceBounds) mayContain(key []byte) bool {
	return len(key) == 0 || bytes.Compare(key, b[key[0]]) <= 0
}

// addTable extends the bounds to cover a table with the given database keys.
func (b *keyspaceBounds) addTable(smallest, largest []byte) {
	if len(largest) < 2 || largest[0] != rowPrefix {
		return
	}
	// largest is also a bound for any lower keyspace that the table spans.
	key := bytes.Clone(largest[1:])
	for keyspace := int(key[0]); keyspace >= 0; keyspace-- {
		if bytes.Compare(key, b[keyspace]) > 0 {
			b[keyspace] = key
		}
		if bytes.Compare(smallest, []byte{rowPrefix, byte(keyspace)}) >= 0 {
			break
		}
	}
}

func (s *Store) loadStoredBounds() error {
	levels, err := s.database.SSTables()
	bounds := new(keyspaceBounds)
	for _, tables := range levels {
		for _, table := range tables {
			bounds.addTable(table.Smallest.UserKey, table.Largest.UserKey)
		}
	}
	s.storedBounds.Store(bounds)
	return err
}
