package service

import (
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
)

// UnavailableTransactionsError refuses a request because some of its transactions need what cannot be read at present.
// An SDK sends the rest of an automatic batch without them.
type UnavailableTransactionsError struct {
	// Indexes are those of the transactions, in ascending order.
	Indexes []int
	// Cause is the error of the first.
	Cause error
}

func (e *UnavailableTransactionsError) Error() string { return e.Cause.Error() }

// Unwrap returns Cause.
func (e *UnavailableTransactionsError) Unwrap() error { return e.Cause }

// listSharedReaders returns cause with those of the private transactions that read the shared state.
func listSharedReaders(contracts execution.Registry, transactions []ledger.Transaction, cause error) error {
	listed := &UnavailableTransactionsError{Cause: cause}
	for index := range transactions {
		if contracts.NeedsSharedReads(transactions[index : index+1]) {
			listed.Indexes = append(listed.Indexes, index)
		}
	}
	return listed
}
