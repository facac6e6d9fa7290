package lane

import (
	"bytes"
	"fmt"

	"github.com/nerova-freight/ledger/ledger"
)

// ReplayTransaction executes the private transaction of an entry that the chain has at index, and appends nothing.
// data is the encoding of entry.
func (w *Writer) ReplayTransaction(index uint64, entry ledger.Entry, data []byte) error {
	w.Executor.Execute(w.scope, index, []byte(entry.Transaction.Contract), entry.Transaction.Payload, &entry)
	if err := w.Err(); err != nil {
		return err
	}
	w.scratch = ledger.AppendEntry(w.scratch[:0], &entry)
	if !bytes.Equal(w.scratch, data) {
		return fmt.Errorf("executing entry %d with contract %q again gives another outcome", index,
			entry.Transaction.Contract)
	}
	return nil
}
