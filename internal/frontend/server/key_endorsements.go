package server

import (
	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/strict"
)

// checkKeyEndorsements refuses a proposal of keys that their company may not hold. The contract cannot do that, because
// the outcomes of earlier rule versions are fixed.
func checkKeyEndorsements(progress *replica.Progress, transaction *nerovav1.Transaction) error {
	if call := transaction.GetCall(); call.GetContract() == governance.Name {
		// An encoded proposal has no endorsements. The contract rejects a malformed one.
		if operation, err := governance.DecodeOperation(call.Payload); err == nil &&
			operation.Epoch >= progress.Keyring.Config.Epoch {
			return operation.Change.CheckEndorsements(progress.Keyring.Config)
		}
	}
	proposal := transaction.GetPropose()
	if proposal == nil || proposal.Epoch < progress.Keyring.Config.Epoch {
		return nil // A proposal of an earlier epoch is a retry, or is rejected.
	}
	var change governance.Change
	if err := strict.DecodeRequestJSON(proposal.Change, &change); err != nil {
		return err
	}
	return change.CheckEndorsements(progress.Keyring.Config)
}
