package custody

import (
	"encoding/binary"
	"slices"

	"github.com/nerova-freight/ledger/contract"
)

// IsLateMovement reports whether the operation is a movement in a custody that the transfer at Reference has ended.
func (o *Operation) IsLateMovement() bool { return o.Kind == KindMovement && o.Reference != 0 }

// recordLateMovement adds a movement to an earlier custody of the sender. The row's custody and version stay unchanged.
func (e *execution) recordLateMovement() contract.Outcome {
	index, event := e.operation.Reference, e.operation.getPublicEvent()
	transfer, outcome := e.readNextTransfer()
	if !outcome.IsCommitted() {
		return outcome
	}
	key := binary.BigEndian.AppendUint64(encodeIndexKey(lateMovementPrefix, index), uint64(event.time))
	key = append(key, event.eventType...)
	_, isRepeated := e.State.Get(key)
	switch list := e.loadLateTransfers(findDividedCustody(&transfer)); {
	case !slices.Contains(list.listHolders(), e.Origin):
		return contract.Reject(CodeNotHolder, "%s is not a transfer from %s", e.getPosition(index), e.Origin)
	case event.time == 0 || event.time > transfer.Time:
		return contract.Reject(CodeNotHolder, "a late movement needs an event time before the transfer %s",
			e.getPosition(index))
	case isRepeated:
		return contract.Reject(CodeStaleEvent, "%s has reported the movement at %s already",
			e.Origin, formatTime(event.time))
	}
	if outcome := e.checkHolds(event.isDeparture()); !outcome.IsCommitted() {
		return outcome
	}
	if outcome := e.useProposalAllowance(); !outcome.IsCommitted() {
		return outcome
	}
	e.State.Put(key, markerRow)
	return e.commit(ActionMoved)
}
