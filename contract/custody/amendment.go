package custody

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

// IsAmendment reports whether the entry changes past custody with the consent of two companies. That is a late
// transfer, its reversal, or a confirmed correction of any transfer.
func (h *HistoryEntry) IsAmendment() bool { return isAmendment(h.Operation.Kind, h.Output.Action) }

func isAmendment(kind Kind, action Action) bool {
	return action.IsLateTransfer() || (kind == KindConfirmCorrection && !action.IsHolderChange())
}

// loadAmendmentIndex returns the container's latest amendment after HolderIndex, or 0.
func (e *execution) loadAmendmentIndex() uint64 {
	if !e.container.flags.has(flagAmended) || !e.hasVersion3() {
		return 0
	}
	value, found := e.State.Get(appendKey(e.scratch, amendmentPrefix, e.container.Number))
	if !found {
		return 0
	}
	reader := codec.NewReader(value)
	reader.ReadVersion("amendment row", rowFormat2)
	index := reader.ReadUint()
	contract.FailOnCorruptState(reader.Finish())
	if index < e.container.HolderIndex {
		return 0
	}
	return index
}

// linkAmendment makes the entry the container's latest amendment, if it is one.
func (e *execution) linkAmendment() {
	if !isAmendment(e.operation.Kind, e.output.Action) || !e.hasVersion3() {
		return
	}
	e.container.flags |= flagAmended
	key := e.reserve(appendKey(e.scratch, amendmentPrefix, e.container.Number))
	e.State.Put(key, codec.AppendUint(append(e.scratch, rowFormat2), e.Index))
}

// ListCustodyEntries returns the container's holder changes, its amendments under rule version 3 with their proposals,
// and its last entry, in any order. It stops once it has more than limit.
func ListCustodyEntries(readEntry contract.EntryFunc, container *Container, limit int) ([]uint64, error) {
	var indexes []uint64
	isListed := map[uint64]bool{0: true}
	addIndex := func(index uint64) {
		if !isListed[index] {
			isListed[index] = true
			indexes = append(indexes, index)
		}
	}
	addIndex(container.LastIndex)
	addIndex(container.HolderIndex)
	for position := 0; position < len(indexes) && len(indexes) <= limit; position++ {
		entry, err := readHistoryEntry(readEntry, container.Number, indexes[position])
		if err != nil {
			return nil, err
		}
		addIndex(entry.Output.PreviousHolderIndex)
		addIndex(entry.Output.AmendmentIndex)
		if entry.IsAmendment() && entry.Operation.Kind == KindConfirmCorrection {
			addIndex(entry.Operation.Reference)
		}
	}
	return indexes, nil
}
