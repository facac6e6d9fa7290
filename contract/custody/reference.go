package custody

import (
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// SetDefaultReference makes the entry at index the reference, unless the operation has one.
func (o *Operation) SetDefaultReference(config *consortium.Config, index uint64) {
	if o.Reference == 0 {
		o.Reference, o.RecoveryID = index, config.GetRecoveryID(index)
	}
}

// HasLostReference reports whether an offline recovery with an ID has given the index Reference to another entry.
func (o *Operation) HasLostReference(config *consortium.Config) bool {
	return o.Reference != 0 && o.RecoveryID != config.GetRecoveryID(o.Reference)
}

// GetReferencePosition returns the position that the sender meant by Reference.
func (o *Operation) GetReferencePosition(config *consortium.Config) ledger.Position {
	if o.RecoveryID != 0 {
		return ledger.Position{Generation: o.RecoveryID, Index: o.Reference}
	}
	numbered := consortium.Config{Recoveries: config.Recoveries}
	for numbered.GetRecoveryID(o.Reference) != 0 {
		numbered.Recoveries = numbered.Recoveries[:len(numbered.Recoveries)-1]
	}
	return ledger.GetSharedPosition(&numbered, o.Reference)
}

func (e *execution) rejectLostReference() contract.Outcome {
	return contract.Reject(CodeLostReference,
		"the reference %s is not in the shared chain: since an offline recovery, that index belongs to %s",
		e.operation.GetReferencePosition(e.Config), e.getPosition(e.operation.Reference))
}
