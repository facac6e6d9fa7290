package preparation

import (
	"cmp"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
)

// Whoever a payload is encrypted for can decrypt it, whatever its outcome. An operation therefore either has all its
// readers, or has only those that it names together with a condition under which it cannot commit.

// transientCodes reject an operation that does concern the holder, for a cause that can end while the container keeps
// its version. Rule version 2 has no condition that keeps such an operation rejected, so there it keeps its readers.
var transientCodes = []string{
	custody.CodeOnHold, custody.CodeOfferOpen, custody.CodeNoAgreement, custody.CodeTooManyEntries,
	custody.CodeTooManyHolds, custody.CodeAlreadyApproved,
}

// followPrediction gives next, for which readersDependOnOutcome holds, the readers for its predicted outcome.
// container is the state before it.
func (p *pass) followPrediction(next *item, container *custody.Container, prediction custody.Prediction) (err error) {
	operation := &next.operation
	if prediction.Code == custody.CodeFutureEvent && !p.hasRuleVersion3() {
		// No condition of rule version 2 keeps the event time inadmissible.
		undated := *operation
		undated.Event.Time = custody.EventTime{}
		if prediction, err = p.forecast.Predict(p.Opener.Company, &undated); err != nil {
			return err
		}
	}
	// A correction has no readers yet if it concerns no entry of which the sender is a party.
	isForeign := concernsEntry(operation) && next.readers == nil
	mayCommit := prediction.IsCommitted() || (!p.hasRuleVersion3() && slices.Contains(transientCodes, prediction.Code))
	switch {
	case isForeign || !mayCommit:
		p.pinRejection(next, container, prediction.Code)
	case hasUnnamedReaders(operation, p.forecast.Clock.Config) && !concernsEntry(operation):
		return p.chooseReaders(next, container, &prediction)
	}
	return nil
}

// pinRejection removes the unnamed readers of next, which container rejects with code, and adds the conditions under
// which it stays rejected if another entry overtakes it.
func (p *pass) pinRejection(next *item, container *custody.Container, code string) {
	operation := &next.operation
	next.isRejectionExpected = true
	switch kind := operation.Kind; {
	case p.hasRuleVersion3():
		operation.IsRejectionExpected = true
	case concernsEntry(operation):
		// A correction takes no version. Only a transfer that overtakes a stale one lets it commit, for fewer readers.
		if operation.Reference == 0 && next.readers == nil { // No transfer has the sender as its other party.
			operation.Company = p.Opener.Company
		}
	case kind == custody.KindMovement && !operation.IsLateMovement() && next.readers != nil:
		// It is only blocked, by the lack of a proof, and prepareLateMovement has chosen the giver of its own custody.
		next.isRejectionExpected = false
	case kind == custody.KindHold, kind == custody.KindRelease, kind == custody.KindRemark, kind == custody.KindRegister:
		// These take no condition.
	case container.Holder == "":
		operation.ExpectedVersion = math.MaxUint32 // A new container has version 0, which would mean no condition.
	default:
		operation.ExpectedVersion = cmp.Or(operation.ExpectedVersion, container.Version)
	}
	if code == custody.CodeStaleEvent && !p.hasRuleVersion3() && next.isRejectionExpected {
		operation.EarliestTime = max(operation.EarliestTime, container.GetEarliestTime(p.forecast.Clock))
	}
}

// pinAbort removes the unnamed readers of all items of an atomic request if it can make sure that one of them stays
// rejected. The obstacles keep their codes, and the others get contract.CodeAtomicAborted. Before rule version 5 some
// obstacles take no condition. A request with only those keeps its readers, and so may commit. The chain has chainSize
// entries.
func pinAbort(items []item, chainSize uint64, isVersion5 bool) {
	for index := range items {
		if pinObstacle(&items[index], chainSize, isVersion5) {
			for index := range items {
				items[index].isRejectionExpected = true
			}
			return
		}
	}
}

// pinObstacle reports whether next is predicted to be rejected and cannot commit. It adds the condition for that.
func pinObstacle(next *item, chainSize uint64, isVersion5 bool) bool {
	switch operation, code := &next.operation, next.predictedCode; {
	case code == "":
	case isVersion5:
		operation.IsRejectionExpected = true
	case code == custody.CodeRegistrationLimit: // The contract checks the condition first, which would hide that code.
	case operation.Kind.TakesEvent():
		operation.IsRejectionExpected = true
	case operation.Kind == custody.KindConfirmCorrection && operation.Reference < chainSize:
		// An entry neither becomes an open proposal again, nor changes its parties.
		return code == custody.CodeNoCorrection || code == custody.CodeNotAuthorized ||
			(code == custody.CodeUnknownContainer && next.hasNoHistory)
	}
	return next.operation.IsRejectionExpected
}

// withholdKeys erases the keys of disclosure, whose rejection is predicted. Their indexes stay, so that the contract
// gives the true cause. Before rule version 5 a disclosure takes no IsRejectionExpected, so it becomes an incomplete
// atomic request, which never commits either.
func (p *pass) withholdKeys(disclosure *custody.Operation) {
	for position := range disclosure.DisclosedKeys {
		clear(disclosure.DisclosedKeys[position].Wrapped[:])
	}
	if disclosure.IsRejectionExpected = p.hasRuleVersion5(); !disclosure.IsRejectionExpected {
		disclosure.Atomic = contract.AtomicPosition{Count: 2}
	}
}
