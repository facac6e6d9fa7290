package execution

import (
	"bytes"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// SharedReplay executes the transactions of stored shared entries again, and compares the resulting entries. It delays
// the transactions of an atomic request until it has all of them.
type SharedReplay struct {
	Executor *Executor
	delayed  []storedEntry
	// list holds the transactions of delayed.
	list, encoded []byte
}

// Mismatch identifies a stored entry that differs from its replay.
type Mismatch struct {
	Index    uint64
	Contract string
}

type storedEntry struct {
	ledger.Entry
	index uint64
	data  []byte
}

// AddEntry takes the next transaction entry of the chain, whose encoding at index is data. entry holds its transaction
// and the fields that execution does not set. The result is nil unless an added entry differs from its replay.
// AddEntry retains neither entry nor data.
func (r *SharedReplay) AddEntry(index uint64, entry *ledger.Entry, data []byte, endsBatch bool) *Mismatch {
	r.list = ledger.AppendTransaction(r.list, entry.Transaction)
	if !endsBatch && r.Executor.IsAtomic([]byte(entry.Transaction.Contract), entry.Transaction.Payload) {
		r.delayed = append(r.delayed, storedEntry{*entry, index, bytes.Clone(data)})
		return nil
	}
	entries, list := append(r.delayed, storedEntry{*entry, index, data}), codec.NewReader(r.list)
	r.delayed, r.list = entries[:0], r.list[:0]
	for offset := range entries {
		stored := &entries[offset]
		r.Executor.ExecuteNext(contract.Shared, stored.index, list, &stored.Entry)
		if r.encoded = ledger.AppendEntry(r.encoded[:0], &stored.Entry); !bytes.Equal(r.encoded, stored.data) {
			return &Mismatch{stored.index, stored.Transaction.Contract}
		}
	}
	return nil
}
