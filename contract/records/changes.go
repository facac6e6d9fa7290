package records

import (
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/ledger"
)

// IsWrite reports whether entry is a committed transaction of this contract.
func IsWrite(entry *ledger.Entry) bool {
	return entry.Kind == ledger.KindPrivate && entry.Transaction.Contract == Name && entry.Outcome.IsCommitted()
}

// walkWrites visits what entry has written, in order. The value of an increment is the record's new one.
func walkWrites(entry *ledger.Entry, visit func(clause)) error {
	if !IsWrite(entry) {
		return nil
	}
	var increments *codec.Reader
	return walkClauses(entry.Transaction.Payload, true, func(next clause) bool {
		if next.kind == clauseIncrement {
			if increments == nil {
				increments = newIncrementReader(entry.Outcome.Output)
			}
			increments.ReadInt()
			value := decodeIncremented(increments.ReadBytes())
			next.value, next.encoding = value.data, value.encoding
		}
		if next.kind.getStage() != stageConditions {
			visit(next)
		}
		return true
	})
}

// VisitWrittenKeys calls visit with each key that entry has written or deleted.
func VisitWrittenKeys(entry *ledger.Entry, visit func(key []byte)) error {
	return walkWrites(entry, func(next clause) { visit(next.key) })
}

// VisitWrittenRows calls visit with each row of the state that the entry at index has written, in order. row is nil for
// a deletion.
func VisitWrittenRows(entry *ledger.Entry, index uint64, visit func(key, row []byte)) error {
	version := uint64(decodeStoredVersion(index, entry.Outcome.Output))
	return walkWrites(entry, func(next clause) {
		switch next.kind {
		case clausePut:
			visit(next.key, codec.AppendUint([]byte{rowVersion}, version))
		case clauseIncrement:
			visit(next.key, encodeRowWithValue(version, encodeIncremented(encodedValue{next.value, next.encoding})))
		default:
			visit(next.key, nil)
		}
	})
}

// ListChanges returns the versions that the entry at index gave the records whose keys start with prefix, in key
// order. Their values alias entry.
func ListChanges(lineages ledger.Lineages, entry *ledger.Entry, index uint64, prefix string) ([]Record, error) {
	var changes []Record
	version := GetWrittenVersion(lineages, index, entry.Outcome.Output)
	err := walkWrites(entry, func(next clause) {
		if len(next.key) >= len(prefix) && string(next.key[:len(prefix)]) == prefix {
			changes = append(changes, Record{
				Key: string(next.key), Value: next.value, Encoding: next.encoding, IsDeleted: next.kind == clauseDelete,
				Version: version, Index: index, Time: entry.Time,
			})
		}
	})
	// The last write of a key takes effect.
	slices.Reverse(changes)
	slices.SortStableFunc(changes, func(a, b Record) int { return strings.Compare(a.Key, b.Key) })
	return slices.CompactFunc(changes, func(a, b Record) bool { return a.Key == b.Key }), err
}
