package custody

import (
	"cmp"

	"github.com/nerova-freight/ledger/contract"
)

// checkReaders rejects an operation that would commit, if its sender's node chose the readers for another state.
func (e *execution) checkReaders() contract.Outcome {
	operation := &e.operation
	if operation.IsRejectionExpected || (operation.GiverID != 0 && !e.hasExpectedGiver()) {
		return e.rejectChangedReaders()
	}
	if outcome := e.checkEditLimits(); !outcome.IsCommitted() || (e.isVersion5 && operation.DisclosesToInvolved) {
		return outcome
	}
	omitsOwner, expectedOwner := operation.OmitsPrefixOwner, e.Origin
	if operation.PrefixOwnerID != 0 {
		expectedOwner = e.Config.GetMemberName(operation.PrefixOwnerID)
		omitsOwner = omitsOwner || expectedOwner == e.Origin
	}
	if expectedOwner != e.Origin && expectedOwner != e.findOperator() {
		return contract.Reject(CodeReadersChanged,
			"the prefix of %s was released after the sender's node had chosen the readers; send a new request",
			operation.Container)
	}
	if omitsOwner && operation.isThirdParty(e.findOperator(), e.Origin) {
		return contract.Reject(CodeReadersChanged,
			"the prefix of %s was reserved after the sender's node had chosen the readers; send a new request",
			operation.Container)
	}
	return contract.Outcome{}
}

func (e *execution) rejectChangedReaders() contract.Outcome {
	return contract.Reject(CodeReadersChanged, "%s changed after the sender's node had chosen the readers; "+
		"send a new request", cmp.Or(e.operation.Container, "the state"))
}

// hasExpectedGiver reports whether Operation.GiverID names the giver of the present custody. After a reversal the row
// lacks the giver, so the node must have read that reversal.
func (e *execution) hasExpectedGiver() bool {
	if e.container.IsAfterReversal() {
		return e.isCustodyChecked()
	}
	return e.Config.GetMemberName(e.operation.GiverID) == cmp.Or(e.container.GetGiver(), e.Origin)
}

// isCustodyChecked reports whether the sender's node has read the history of the present custody for the operation.
func (e *execution) isCustodyChecked() bool {
	return e.operation.HolderIndex >= e.container.HolderIndex
}
