package execution

import (
	"bytes"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// atomicContract is a built-in shared contract whose payloads can belong to an atomic request. Its transactions must
// have no effect beside their writes. An Executor has at most one.
type atomicContract interface {
	contract.Contract
	PeekAtomicPosition(payload []byte) contract.AtomicPosition
}

// atomicGroup is a maximal run of a batch's transactions whose positions have one Count, and an Index that grows by 1.
// It commits only if it has all Count transactions, and each of them commits. See journal/atomic-requests.md.
type atomicGroup struct {
	// writes replaces the store while the group executes.
	writes writeBuffer
	// outcomes holds the final outcomes that ExecuteNext has not returned yet.
	outcomes []ledger.Outcome
	// viewParts has an element for each of outcomes.
	viewParts []ledger.ViewPart
}

// ExecuteNext is Execute for the next transaction of list, and also applies the rule of atomic requests. list holds
// transactions of one batch, and may end before that batch only after a transaction for which IsAtomic is false. The
// caller must execute all of them.
func (e *Executor) ExecuteNext(scope contract.Scope, index uint64, list *codec.Reader, entry *ledger.Entry) {
	unread, group := list.GetUnread(), &e.atomicGroup
	contractName, payload := ledger.ReadTransaction(list)
	if len(group.outcomes) == 0 {
		if scope != contract.Shared || !e.IsAtomic(contractName, payload) {
			e.Execute(scope, index, contractName, payload, entry)
			return
		}
		group.outcomes = e.executeGroup(index, e.getAtomicPosition(contractName, payload), unread, entry)
	}
	entry.Transaction = ledger.Transaction{Contract: e.atomicContract.Name(), Payload: payload}
	entry.Outcome, entry.WriteDigest, group.outcomes = group.outcomes[0], nil, group.outcomes[1:]
	entry.ViewPart, group.viewParts = group.viewParts[0], group.viewParts[1:]
}

// IsAtomic reports whether the outcome of a shared transaction can depend on the later ones of its batch.
func (e *Executor) IsAtomic(contractName, payload []byte) bool {
	return e.getAtomicPosition(contractName, payload).IsValid()
}

func (e *Executor) getAtomicPosition(contractName, payload []byte) contract.AtomicPosition {
	if e.atomicContract == nil || string(contractName) != e.atomicContract.Name() ||
		!e.keyring.Config.HasRuleVersion(consortium.RuleVersion4) {
		return contract.AtomicPosition{}
	}
	return e.atomicContract.PeekAtomicPosition(payload)
}

// executeGroup executes the group at the start of list, and returns its outcomes. The first transaction has the
// position first, and the entry at firstIndex.
func (e *Executor) executeGroup(
	firstIndex uint64, first contract.AtomicPosition, list []byte, entry *ledger.Entry,
) (outcomes []ledger.Outcome) {
	group, writes := &e.atomicGroup, &e.atomicGroup.writes
	writes.reset(nil)
	writes.store, e.buffer.store = e.buffer.store, writes
	for reader, expected := codec.NewReader(list), first; reader.Len() > 0 && expected.IsValid(); expected.Index++ {
		contractName, payload := ledger.ReadTransaction(reader)
		if e.getAtomicPosition(contractName, payload) != expected {
			break
		}
		// Execution continues after a rejection, so that the sender learns of every obstacle.
		e.Execute(contract.Shared, firstIndex+uint64(len(outcomes)), contractName, payload, entry)
		entry.Outcome.Output = bytes.Clone(entry.Outcome.Output)
		outcomes, group.viewParts = append(outcomes, entry.Outcome), append(group.viewParts, bytes.Clone(entry.ViewPart))
	}
	e.buffer.store = writes.store
	groupOutcome := getGroupOutcome(outcomes, first.Count)
	if groupOutcome.IsCommitted() {
		writes.commit()
		return outcomes
	}
	if batch := e.findBinding(contract.Shared, []byte(e.atomicContract.Name())).batch; batch != nil {
		batch.InvalidateCachedRows()
	}
	for index := range outcomes {
		if outcomes[index].IsCommitted() {
			outcomes[index] = groupOutcome
			if len(group.viewParts[index]) > 0 {
				group.viewParts[index] = bytes.Clone(e.audience.encodeRejection())
			}
		}
	}
	return outcomes
}

// getGroupOutcome returns a commit, or the rejection of those transactions of a group that have none of their own.
func getGroupOutcome(outcomes []ledger.Outcome, expectedCount uint64) ledger.Outcome {
	if uint64(len(outcomes)) != expectedCount {
		return contract.Reject(contract.CodeAtomicAborted,
			"the batch has only %d of the %d transactions of the atomic request", len(outcomes), expectedCount)
	}
	for index := range outcomes {
		if !outcomes[index].IsCommitted() {
			return contract.Reject(contract.CodeAtomicAborted, "transactions[%d] of the atomic request was rejected", index)
		}
	}
	return ledger.Outcome{}
}
