package execution

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// SetPrivateEntries sets how the records contract reads an encoded entry of the private chain.
func (e *Executor) SetPrivateEntries(read func(index uint64) ([]byte, error)) {
	e.readPrivateEntry = read
}

// ReadPrivateEntry returns an earlier entry to a private transaction. A failed read is a fault of this node alone, so
// it sets Err and ends the transaction.
func (h *host) ReadPrivateEntry(index uint64) (entry ledger.Entry) {
	if h.scope != contract.Private || index >= h.context.Index {
		panic(errors.New("only a private transaction can read a private entry, and only an earlier one"))
	}
	data, err := h.readPrivateEntry(index)
	if err == nil {
		entry, err = ledger.DecodeEntry(data)
	}
	if err != nil {
		h.err = cmp.Or(h.err, fmt.Errorf("read private entry %d: %w", index, err))
		panic(contract.CorruptStateError{Cause: err})
	}
	return entry
}
