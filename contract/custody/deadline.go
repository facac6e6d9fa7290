package custody

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/ledger"
)

// HasDeadline reports whether an operation in a transaction list has an Operation.Deadline. It accepts any bytes.
func HasDeadline(list []byte) bool {
	for reader := codec.NewReader(list); reader.Len() > 0; {
		name, payload := ledger.ReadTransaction(reader)
		if _, bits := peekFields(payload); string(name) == Name && bits&hasDeadline != 0 {
			return true
		}
	}
	return false
}

// peekFields returns the kind and the presence bits of an operation in any payload format.
func peekFields(payload []byte) (kind Kind, bits uint64) {
	reader := codec.NewReader(payload)
	reader.ReadUint8()
	return Kind(reader.ReadUint8()), reader.ReadUint()
}
