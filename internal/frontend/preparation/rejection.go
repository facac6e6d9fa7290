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
// its version. Such an operation keeps its readers, so that it can still commit.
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
	switch {
	case isForeign || (!prediction.IsCommitted() && !slices.Contains(transientCodes, prediction.Code)):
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
	case concernsEntry(operation) && next.readers != nil:
		// A correction takes no version, so it loses its readers only for a permanent cause.
		next.isRejectionExpected = code == custody.CodeNotCorrectable || code == custody.CodeNotAuthorized
	case concernsEntry(operation):
		if operation.Reference == 0 { // No transfer has the sender as its other party.
			operation.Readers = append(slices.Clone(operation.Readers), normalizeReaders(
				[]string{operation.Company}, p.forecast.Clock.Config)...)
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
		if code == custody.CodeStaleEvent {
			operation.EarliestTime = max(operation.EarliestTime, container.GetEarliestTime(p.forecast.Clock))
		}
	}
}

// pinAbort removes the unnamed readers of all items of an atomic request if one is predicted to be rejected. Only one
// of those gets the condition, so that the others are still rejected as contract.CodeAtomicAborted.
func pinAbort(items []item) {
	if !slices.ContainsFunc(items, func(next item) bool { return next.predictedCode != "" }) {
		return
	}
	var pinned *item
	for index := range items {
		next := &items[index]
		next.isRejectionExpected = true
		// The contract checks the registration limit after the condition, which would hide that code.
		takesCondition := next.operation.Kind.TakesEvent() && next.predictedCode != custody.CodeRegistrationLimit
		if takesCondition && (pinned == nil || pinned.predictedCode == "") {
			pinned = next
		}
	}
	pinned.operation.IsRejectionExpected = true
}

// withholdKeys erases the keys of disclosure, whose rejection is predicted. Their indexes stay, so that the contract
// gives the true cause. A disclosure takes no IsRejectionExpected, so it becomes an incomplete atomic request, which
// never commits either.
func withholdKeys(disclosure *custody.Operation) {
	for position := range disclosure.DisclosedKeys {
		clear(disclosure.DisclosedKeys[position].Wrapped[:])
	}
	disclosure.Atomic = contract.AtomicPosition{Count: 2}
}
