package server

import (
	"errors"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

// admitAtomicTransaction refuses a transaction that cannot be part of an atomic request.
func admitAtomicTransaction(transaction *nerovav1.Transaction) error {
	if name, _ := transaction.GetCustody(); name == "" {
		return errors.New("an atomic request takes only custody operations; one update changes several records atomically")
	}
	return nil
}

// setAtomicPositions replaces each custody payload of a request by one with its position. The request's digest thus
// differs from that of the same operations without the flag.
func setAtomicPositions(transactions []ledger.Transaction) error {
	for index := range transactions {
		operation, err := custody.DecodeOperation(transactions[index].Payload)
		if err == nil {
			operation.Atomic = contract.AtomicPosition{Index: uint64(index), Count: uint64(len(transactions))}
			transactions[index].Payload, err = operation.Encode()
		}
		if err != nil {
			return invalidTransactionsError{{Index: uint32(index), Message: err.Error()}}
		}
	}
	return nil
}
