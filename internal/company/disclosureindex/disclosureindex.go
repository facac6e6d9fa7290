// Package disclosureindex leads from a custody entry to the automatic disclosure that gave its key to this company. Its
// rows are flushed with the shared lane, but are no shared state: no contract reads them, and no snapshot has them. See
// journal/bounded-custody-state.md.
//
// A row never changes, and follows from the shared entry at its position alone. Its key is RowPrefix, the rest of the
// entry's index in 8 big-endian bytes, and the custody.ReaderRole. Its value is the position, and the distance from
// there back to the disclosure. Both are equal unless a custody.KindPrune has moved the key out of the state.
package disclosureindex

import (
	"encoding/binary"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// Keyspace is the first byte of all keys. Alone, it is the key of the size of the last loaded snapshot.
	Keyspace = 'g'
	// RowPrefix starts the keys of all other rows.
	RowPrefix = string(Keyspace) + "\x00"
)

func encodeKey(index uint64, role custody.ReaderRole) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{Keyspace}, index), byte(role))
}

// AddEntry calls put with the rows that company derives from the shared entry at position.
func AddEntry(company string, position uint64, entry *ledger.Entry, put func(key, value []byte)) {
	for _, location := range custody.ListKeyLocations(position, entry, company) {
		value := codec.AppendUint(codec.AppendUint(nil, position), position-location.DisclosureIndex)
		put(encodeKey(location.Index, location.Role), value)
	}
}

// MarkSkipped records that AddEntry has missed some of the first size entries.
func MarkSkipped(size uint64, put func(key, value []byte)) {
	put([]byte{Keyspace}, codec.AppendUint(nil, size))
}

// GetPosition returns the position of the row with value.
func GetPosition(value []byte) uint64 { return codec.NewReader(value).ReadUint() }

// FindDisclosure returns the automatic disclosure of the entry at index in role, or 0 if there is none. isKnown is
// false if only the container's history can tell.
func FindDisclosure(rows contract.Reader, index uint64, role custody.ReaderRole) (_ uint64, isKnown bool) {
	if value, found := rows.Get(encodeKey(index, role)); found {
		reader := codec.NewReader(value)
		position := reader.ReadUint()
		return position - reader.ReadUint(), true
	}
	skippedSize, _ := rows.Get([]byte{Keyspace})
	return 0, index >= codec.NewReader(skippedSize).ReadUint()
}
