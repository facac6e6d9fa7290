package custody

import (
	"cmp"
	"fmt"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// MaxScannedEntryCount limits the holder changes that FindHolderChange reads.
const MaxScannedEntryCount = 200_000

// HistoryEntry is a committed custody entry, decoded.
type HistoryEntry struct {
	Index uint64
	// Origin sent the operation, and Time is its commit time in Unix milliseconds.
	Origin    string
	Time      int64
	Operation Operation
	Output    Output
}

// GetParties returns the giver and the receiver of the transfer or the offer
// that the entry concerns. Both are empty for other actions.
func (h *HistoryEntry) GetParties() (giver, receiver string) {
	switch h.Output.Action {
	case ActionTransferred, ActionOffered:
		return h.Origin, h.Operation.Company
	case ActionAccepted, ActionDeclined:
		return h.Output.Counterparty, h.Origin
	case ActionCancelled:
		return h.Origin, h.Output.Counterparty
	case ActionReversed:
		if h.Output.Holder == h.Origin {
			return h.Output.Counterparty, h.Origin
		}
		return h.Origin, h.Output.Counterparty
	default:
		return "", ""
	}
}

// DecodeHistoryEntry decodes the committed custody entry at index of the shared chain.
func DecodeHistoryEntry(index uint64, entry *ledger.Entry) (HistoryEntry, error) {
	if entry.Kind != ledger.KindShared || entry.Transaction.Contract != Name || !entry.Outcome.IsCommitted() {
		return HistoryEntry{}, fmt.Errorf("shared:%d is not a committed custody entry", index)
	}
	operation, operationErr := DecodeOperation(entry.Transaction.Payload)
	output, outputErr := DecodeOutput(entry.Outcome.Output)
	if err := cmp.Or(operationErr, outputErr); err != nil {
		return HistoryEntry{}, fmt.Errorf("shared:%d: %w", index, err)
	}
	return HistoryEntry{Index: index, Origin: entry.Origin, Time: entry.Time, Operation: operation, Output: output}, nil
}

// HistoryKind selects the entries of a container that a walk follows.
type HistoryKind uint8

const (
	// HistoryAll is every committed entry.
	HistoryAll HistoryKind = iota
	// HistoryHolderChanges is the registrations, transfers and annulments. Unlike
	// HistoryAll, no single company can lengthen it at will.
	HistoryHolderChanges
)

// GetLastIndex returns the newest entry of container in this history.
func (k HistoryKind) GetLastIndex(container *Container) uint64 {
	if k == HistoryHolderChanges {
		return container.HolderIndex
	}
	return container.LastIndex
}

// GetPreviousIndex returns the entry before entry in this history, or 0 for its first.
func (k HistoryKind) GetPreviousIndex(entry *HistoryEntry) uint64 {
	if k == HistoryHolderChanges {
		return entry.Output.PreviousHolderIndex
	}
	return entry.Output.PreviousIndex
}

// Walk visits the entries of container number from startIndex backwards, until visit returns false.
func (k HistoryKind) Walk(readEntry contract.EntryFunc, number string, startIndex uint64, visit func(HistoryEntry) bool) error {
	for index := startIndex; index != 0; {
		entry, err := readEntry(index)
		if err != nil {
			return err
		}
		decoded, err := DecodeHistoryEntry(index, &entry)
		if err != nil {
			return err
		}
		if decoded.Operation.Container != number || k.GetPreviousIndex(&decoded) >= index {
			return fmt.Errorf("shared:%d is not in the history of %s", index, number)
		}
		if !visit(decoded) {
			break
		}
		index = k.GetPreviousIndex(&decoded)
	}
	return nil
}

// ReadHistory returns up to limit entries of container number, newest first,
// from startIndex: Container.LastIndex, or the nextIndex of the previous page.
// nextIndex is 0 on the last page.
func ReadHistory(readEntry contract.EntryFunc, number string, startIndex uint64, limit int) (entries []HistoryEntry, nextIndex uint64, err error) {
	limit = contract.ClampPageSize(limit)
	err = HistoryAll.Walk(readEntry, number, startIndex, func(entry HistoryEntry) bool {
		entries, nextIndex = append(entries, entry), entry.Output.PreviousIndex
		return len(entries) < limit
	})
	return entries, nextIndex, err
}

// FindHolderChange returns the container's last holder change with a commit time
// of at most unixMilli. Its Output.Holder is the holder at that time. found is
// false if the container was registered later.
func FindHolderChange(readEntry contract.EntryFunc, container *Container, unixMilli int64) (entry HistoryEntry, found bool, err error) {
	entryCount := 0
	err = HistoryHolderChanges.Walk(readEntry, container.Number, container.HolderIndex, func(candidate HistoryEntry) bool {
		if found = candidate.Time <= unixMilli; found {
			entry = candidate
		}
		entryCount++
		return !found && entryCount <= MaxScannedEntryCount
	})
	if err == nil && !found && entryCount > MaxScannedEntryCount {
		err = fmt.Errorf("%s has over %d holder changes after %s; page through its history instead", container.Number, MaxScannedEntryCount, formatTime(unixMilli))
	}
	return entry, found, err
}
