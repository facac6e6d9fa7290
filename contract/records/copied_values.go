package records

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/nerova-freight/ledger/ledger"
)

// CopiedValue is the whole value that the record Key had before or after an increment.
type CopiedValue struct {
	Key   string
	Value []byte
}

// ListCopiedValues returns the values that entry stores for its increments, in their bases and in its output. Its
// sender has not sent them. It leaves out a value that is only an integer, which the outcome shows anyway.
func ListCopiedValues(entry *ledger.Entry) (copied []CopiedValue) {
	increments := decodeIncrementing(entry.Transaction.Contract, entry.Transaction.Payload).Increments
	for _, increment := range increments {
		copied = append(copied, CopiedValue{increment.Key, increment.BaseValue})
	}
	output := newIncrementReader(entry.Outcome.Output)
	for _, increment := range increments {
		output.ReadInt()
		copied = append(copied, CopiedValue{increment.Key, decodeIncremented(output.ReadBytes()).data})
	}
	return slices.DeleteFunc(copied, func(next CopiedValue) bool {
		_, err := strconv.ParseInt(string(bytes.TrimSpace(next.Value)), 10, 64)
		return len(next.Value) == 0 || err == nil
	})
}
