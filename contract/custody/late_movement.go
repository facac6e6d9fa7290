package custody

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/extension"
	"github.com/nerova-freight/ledger/ledger"
)

// maxReturnedCount limits the indexes in a row under returnedPrefix.
const maxReturnedCount = 64

// IsLateMovement reports whether the operation is a movement in a custody that the transfer at Reference, or at
// TransferDistance, has ended.
func (o *Operation) IsLateMovement() bool {
	return o.Kind == KindMovement && (o.Reference != 0 || o.TransferDistance != 0)
}

// GetEndingTransferIndex returns the transfer that ended the custody of a late movement, or 0 for any other entry.
func (h *HistoryEntry) GetEndingTransferIndex() uint64 {
	if h.Operation.Kind != KindMovement {
		return 0
	}
	return cmp.Or(h.Operation.Reference, h.Output.Reference)
}

// listReturnedTransfers returns the sender's row under returnedPrefix.
func (e *execution) listReturnedTransfers() []uint64 {
	value, found := e.State.Get(appendPairKey(e.scratch, returnedPrefix, e.Origin, e.container.Number))
	if !found {
		return nil
	}
	reader := codec.NewReader(value)
	reader.ReadVersion("returned transfers row", rowFormat2)
	indexes := codec.ReadList(reader, maxReturnedCount, (*codec.Reader).ReadUint)
	contract.FailOnCorruptState(reader.Finish())
	return indexes
}

// recordReturn keeps the latest transfer for an Operation.TransferDistance, if its giver takes the container back and
// both can be in one request.
func (e *execution) recordReturn(receiver string) {
	container := &e.container
	if receiver == e.Origin && receiver == container.GetGiver() &&
		e.Index-container.TransferIndex < ledger.MaxBatchTransactionCount {
		indexes := append(e.listReturnedTransfers(), container.TransferIndex)
		storeList(e, appendPairKey(e.scratch, returnedPrefix, e.Origin, container.Number),
			indexes[max(0, len(indexes)-maxReturnedCount):], codec.AppendUint)
	}
}

// findEndingTransfer returns the transfer that ended the custody of a late movement. It returns an entry without an
// action if TransferDistance leads to no transfer from the sender.
func (e *execution) findEndingTransfer() (transfer HistoryEntry, outcome contract.Outcome) {
	index := e.operation.Reference
	if index != 0 {
		transfer, outcome = e.readProvedEntry(index)
	} else {
		index = e.Index - min(e.operation.TransferDistance, e.Index)
		e.output.Reference = index
		isLatest := index == e.container.TransferIndex && e.Origin == e.container.GetGiver()
		if isLatest || slices.Contains(e.listReturnedTransfers(), index) {
			transfer = HistoryEntry{Origin: e.Origin, Time: e.Time, Output: Output{Action: ActionTransferred}}
		}
	}
	if outcome.IsCommitted() {
		outcome = e.checkEditable(index)
	}
	transfer.Index = index
	return transfer, outcome
}

// recordLateMovement adds a movement to an earlier custody of the sender. The row's custody and version stay unchanged.
func (e *execution) recordLateMovement() contract.Outcome {
	transfer, outcome := e.findEndingTransfer()
	if !outcome.IsCommitted() {
		return outcome
	}
	index, event := transfer.Index, e.operation.getPublicEvent()
	key := binary.BigEndian.AppendUint64(encodeIndexKey(lateMovementPrefix, index), uint64(event.time))
	key = append(key, event.eventType...)
	_, isRepeated := e.State.Get(key)
	giver, _ := transfer.GetParties()
	switch action := transfer.Output.Action; {
	case !action.IsTransfer() || action == ActionReversed || giver != e.Origin:
		return contract.Reject(CodeNotHolder, "%s is not a transfer from %s", e.getPosition(index), e.Origin)
	case event.time == 0 || event.time > max(transfer.Time, e.loadEdits(index).latestTime):
		return contract.Reject(CodeNotHolder, "a late movement needs an event time before the transfer %s",
			e.getPosition(index))
	case isRepeated:
		return contract.Reject(CodeStaleEvent, "%s has reported the movement at %s already",
			e.Origin, formatTime(event.time))
	}
	if outcome := e.checkHoldsAt(e.Origin, event.isDeparture(), e.Origin); !outcome.IsCommitted() {
		return outcome
	}
	if outcome := e.useProposalAllowance(); !outcome.IsCommitted() {
		return outcome
	}
	e.putEntryRow(index, key, markerRow)
	e.output.Action = ActionMoved
	return e.checkDeparture(event, extension.Move{
		Cause: extension.CauseLateMovement, Reference: index, Site: e.Origin, IsDeparture: event.isDeparture(),
	})
}

// EndedCustody is a custody that a transfer has ended. A TransferIndex of 0 means none.
type EndedCustody struct {
	// TransferIndex is that transfer, which is the Operation.Reference of a late movement.
	TransferIndex uint64
	// Giver handed the container to the custody's holder. It is empty after a registration.
	Giver string
	// IsRepeated means that there is none because the history has a move with the event's type and time.
	IsRepeated bool
}

// FindEndedCustody returns the ended custody of company in which event happened. It returns none if the history has a
// move with the event's type and time.
func (p *Projection) FindEndedCustody(company string, event *Event) EndedCustody {
	if event.Time.IsZero() {
		return EndedCustody{}
	}
	for index := range p.Records {
		if p.Records[index].isMove(event) {
			return EndedCustody{IsRepeated: true}
		}
	}
	for index := 1; index < len(p.tenures); index++ {
		holderChange, next := p.tenures[index-1].holderChange, &p.tenures[index]
		if holderChange.Output.Holder != company || event.Time.UnixMilli >= next.start {
			continue
		}
		if event.Time.UnixMilli < p.getEarliestTime(index, 0) || !next.holderChange.Output.Action.IsTransfer() {
			break
		}
		giver, _ := holderChange.GetParties()
		return EndedCustody{TransferIndex: next.holderChange.Index, Giver: giver}
	}
	return EndedCustody{}
}

// isMove reports whether the record is a move with the type and the time of event, or was one until its retraction.
func (r *Record) isMove(event *Event) bool {
	isSame := func(other *Event) bool {
		return other.Type == event.Type && other.Time.UnixMilli == event.Time.UnixMilli
	}
	return (r.IsEffective || r.State == StateRetracted) && r.Output.Action != ActionRemarked &&
		(isSame(&r.Event) || isSame(&r.Operation.Event))
}

// FindEndedCustody is Projection.FindEndedCustody, but returns none if event can belong to the present custody.
func (f *Forecast) FindEndedCustody(container *Container, company string, operation *Operation) (EndedCustody, error) {
	event, earliestTime := &operation.Event, max(operation.EarliestTime, container.GetEarliestTime(f.Clock))
	if event.Time.IsZero() || (container.Holder == company && event.Time.UnixMilli >= earliestTime) {
		return EndedCustody{}, nil
	}
	projection, err := f.projectTenures(container, event.Time.UnixMilli)
	if err != nil {
		return EndedCustody{}, err
	}
	return projection.FindEndedCustody(company, event), nil
}
