package execution

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// BatchContract is a shared contract that decodes payloads ahead of their execution; see custody.BatchContract.
type BatchContract interface {
	contract.Contract
	StartBatch(config *consortium.Config)
	AddPayload(origin string, payload []byte, declare func(key []byte))
	IsFull() bool
	IsConsumed() bool
	InvalidateCachedRows()
}

// SetBatchContract replaces the built-in contract of the same name with batch. An Executor has at most one.
func (e *Executor) SetBatchContract(batch BatchContract) {
	replaced := e.findBinding(contract.Shared, []byte(batch.Name()))
	replaced.contract, replaced.batch = batch, batch
}

// RowLoader loads many rows of the store at once. It never affects the result of a read.
type RowLoader interface {
	// ExpectRead adds a store key, which it does not retain, to the next LoadExpectedRows.
	ExpectRead(key []byte)
	LoadExpectedRows()
}

// lookahead is a cursor over the transactions of a block that are not decoded yet.
type lookahead struct {
	loader RowLoader
	// list holds the remaining transactions of a batch of origin, and batches the later batches.
	list    codec.Reader
	origin  string
	batches []ledger.Batch
}

// StartBlock announces that the next calls of Execute have the transactions of batches. Those of a BatchContract
// are then decoded ahead, and loader loads their rows. That never affects an outcome.
func (e *Executor) StartBlock(batches []ledger.Batch, loader RowLoader) {
	e.lookahead = lookahead{loader: loader, batches: batches}
}

// hasNext moves to the next batch with an unread transaction, and reports whether there is one.
func (l *lookahead) hasNext() bool {
	for l.list.Len() == 0 && len(l.batches) > 0 {
		l.list, l.origin, l.batches = *codec.NewReader(l.batches[0].Body), l.batches[0].Origin, l.batches[1:]
	}
	return l.list.Len() > 0
}

// prepareBatch passes the next payloads of called in the block to its batch, and loads their rows.
func (e *Executor) prepareBatch(called *binding) {
	cursor, prefix := &e.lookahead, append(e.scratch, called.prefix...)
	declare := func(key []byte) { cursor.loader.ExpectRead(append(prefix, key...)) }
	e.invokeHint(called, func() {
		for called.batch.StartBatch(e.keyring.Config); !called.batch.IsFull() && cursor.hasNext(); {
			if name, payload := ledger.ReadTransaction(&cursor.list); string(name) == called.name {
				called.batch.AddPayload(cursor.origin, payload, declare)
			}
		}
	})
	cursor.loader.LoadExpectedRows()
}
