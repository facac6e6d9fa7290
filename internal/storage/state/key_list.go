package state

// KeyList collects copies of keys in memory that it reuses. The zero value is empty.
type KeyList struct {
	// Keys are valid until Reset.
	Keys [][]byte
	data []byte
}

// AddKey appends a copy of key to Keys.
func (l *KeyList) AddKey(key []byte) {
	l.data = append(l.data, key...)
	l.Keys = append(l.Keys, l.data[len(l.data)-len(key):])
}

// Reset empties the list.
func (l *KeyList) Reset() { l.Keys, l.data = l.Keys[:0], l.data[:0] }
