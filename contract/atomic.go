package contract

import "github.com/nerova-freight/ledger/ledger"

// CodeAtomicAborted rejects a transaction only because its atomic request cannot commit as a whole.
const CodeAtomicAborted = "atomic_aborted"

// AtomicPosition is the position of a shared transaction in an atomic request of Count transactions, which commit
// together or not at all. The zero value means that the transaction is independent.
type AtomicPosition struct{ Index, Count uint64 }

// IsValid reports whether a request can have a transaction at p. That is false for the zero value.
func (p AtomicPosition) IsValid() bool {
	return p.Index < p.Count && p.Count <= ledger.MaxBatchTransactionCount
}
