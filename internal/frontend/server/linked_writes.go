package server

import (
	"cmp"
	"errors"
	"fmt"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

// hasLinkedWrites reports whether list starts with a transfer and ends with a private transaction.
func hasLinkedWrites(list transactionList) bool {
	// encodeTransactions reports a transaction that cannot be decoded.
	if first, err := list.getTransaction(0); err != nil || getTransfer(first) == nil {
		return false
	}
	last, err := list.getTransaction(list.getCount() - 1)
	return err == nil && last.GetOperation() != nil && !last.IsShared()
}

func getTransfer(transaction *nerovav1.Transaction) *nerovav1.CustodyOperation {
	return cmp.Or(transaction.GetHandoff(), transaction.GetReceive())
}

// admitLinkedTransaction takes the transaction at index of a request with linked writes. The transfer may not
// become an offer, and only its own expected_version can reject a write.
func admitLinkedTransaction(index int, transaction *nerovav1.Transaction) error {
	switch {
	case index == 0:
		getTransfer(transaction).Immediate = true
	case transaction.GetPut() == nil && transaction.GetDelete() == nil:
		return errors.New("a request that mixes private and shared transactions must have one handoff or receive, " +
			"followed only by put and delete")
	}
	return nil
}

// checkLostRequestsKnown refuses linked writes until a restored company has an approved signing key. They could be the
// retry of a request that the lost generation has acknowledged, and would then run again.
func (a *ledgerAPI) checkLostRequestsKnown() error {
	if a.options.DescribeStaleness == nil {
		return nil
	}
	if cause := a.options.DescribeStaleness(); cause != "" {
		return fmt.Errorf("%w: a transfer cannot have a put or delete, because %s; see nerova status",
			service.ErrUnavailable, cause)
	}
	return nil
}

// locateLinkedWrite returns the position and the index of the linked write at offset from first, if it ran.
func locateLinkedWrite(first ledger.Position, offset int) (position string, index uint64) {
	if first.Index == 0 {
		return "", 0
	}
	first.Index += uint64(offset)
	return first.String(), first.Index
}
