package preparation

import (
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
)

// Whoever a payload is encrypted for can decrypt it, whatever its outcome. An operation therefore either has all its
// readers, or has only those that it names together with a condition under which it cannot commit.

// followPrediction gives next, for which readersDependOnOutcome holds, the readers for its predicted outcome.
// container is the state before it.
func (p *pass) followPrediction(next *item, container *custody.Container, prediction custody.Prediction) error {
	operation := &next.operation
	// A correction has no readers yet if it concerns no entry of which the sender is a party.
	switch isForeign := concernsEntry(operation) && next.readers == nil; {
	case isForeign || !prediction.IsCommitted():
		next.isRejectionExpected, operation.IsRejectionExpected = true, true
	case hasUnnamedReaders(operation, p.forecast.Clock.Config) && !concernsEntry(operation):
		return p.chooseReaders(next, container, &prediction)
	}
	return nil
}

// pinAbort removes the unnamed readers of all items of an atomic request that has an obstacle, and keeps the first
// obstacle rejected. The obstacles keep their codes, and the others get contract.CodeAtomicAborted.
func pinAbort(items []item) {
	isObstacle := func(next item) bool { return next.predictedCode != "" || next.operation.IsRejectionExpected }
	if position := slices.IndexFunc(items, isObstacle); position >= 0 {
		items[position].operation.IsRejectionExpected = true
		for index := range items {
			items[index].isRejectionExpected = true
		}
	}
}

// withholdKeys erases the keys of disclosure, whose rejection is predicted. Their indexes stay, so that the contract
// gives the true cause.
func withholdKeys(disclosure *custody.Operation) {
	for position := range disclosure.DisclosedKeys {
		clear(disclosure.DisclosedKeys[position].Wrapped[:])
	}
	disclosure.IsRejectionExpected = true
}
