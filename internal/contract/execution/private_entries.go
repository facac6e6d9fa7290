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

// SetLineages sets those of the private chain, by which the records contract computes versions.
func (e *Executor) SetLineages(lineages ledger.Lineages) { e.lineages = lineages }

// GetLineages returns the argument of the last SetLineages.
func (h *host) GetLineages() ledger.Lineages { return h.lineages }

// StartRequest names the private request whose transactions run next, or none with nil. It keeps list.
func (e *Executor) StartRequest(list []byte) { e.request = requestContext{list: list} }

// requestContext is what the records contract shares between the transactions of one request.
type requestContext struct {
	list  []byte
	cache any
}

// GetRequest returns the list of the last StartRequest, and a variable that the next one resets.
func (h *host) GetRequest() (list []byte, cache *any) { return h.request.list, &h.request.cache }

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
