package custody

import (
	"cmp"
	"errors"
)

// ReadChangeProjection returns a Projection of the history as it stood at entry, for ListChangedRecords. It returns
// ErrHistoryTooLong only for a reversal or an annulment, whose effect VisitWithdrawnVersions then gives. holderIndex
// is the container's last holder change at entry or later. Only a late movement needs it.
func (r *HistoryReader) ReadChangeProjection(entry *HistoryEntry, holderIndex uint64) (*Projection, error) {
	action, subjectIndex := entry.Output.Action, entry.GetSubjectIndex()
	container := &Container{Number: entry.Operation.Container, LastIndex: entry.Index, HolderIndex: holderIndex}
	if r.Outline != nil && (action == ActionCorrected || action == ActionRetracted || action == ActionDisclosed) {
		projection, err := r.projectOutlinedChange(container, entry)
		if !errors.Is(err, errNoOutline) && !errors.Is(err, ErrHistoryTooLong) {
			return projection, err
		}
	}
	projection, err := r.ReadProjection(container, subjectIndex)
	if !errors.Is(err, ErrHistoryTooLong) || action == ActionReversed || action == ActionAnnulled {
		return projection, err
	}
	if action == ActionDisclosed {
		subjectIndex = entry.Output.Reference
	}
	projection, err = r.ReadSubjectProjection(container.Number, entry.Index, subjectIndex)
	if errors.Is(err, ErrHistoryTooLong) {
		// One event's own corrections exceed the limit. A feed goes on with the entry and those that it names.
		return r.ReadProjection(container, entry.Index)
	}
	return projection, err
}

// VisitWithdrawnVersions visits the entries that have reported or corrected the moves which the reversal or annulment
// withdraws, from startIndex of the history backwards, until visit returns false. move is the reporting entry, not
// decrypted. The walk keeps no entry, so it also visits unanswered offers and moves that were withdrawn before.
func (r *HistoryReader) VisitWithdrawnVersions(
	withdrawal *HistoryEntry, startIndex uint64, visit func(version, move *HistoryEntry) (bool, error),
) error {
	number := withdrawal.Operation.Container
	opened, err := r.GetEntry(number, withdrawal.Index)
	if err != nil || opened.IsHolderRemoved {
		return err
	}
	// transfer stays zero for an annulment.
	var transfer HistoryEntry
	if withdrawal.Output.Action == ActionReversed {
		if transfer, err = r.GetEntry(number, withdrawal.Output.Reference); err != nil {
			return err
		}
	}
	firstIndex := cmp.Or(transfer.Output.Reference, transfer.Index)
	walkErr := HistoryAll.Walk(r.ReadEntry, number, startIndex, func(version HistoryEntry) bool {
		if version.Index < firstIndex || version.Output.Action == ActionAnnulled {
			return false
		}
		move, continues := version, true
		if version.Output.Action == ActionCorrected {
			stored, readErr := r.ReadEntry(version.Output.Reference)
			// A correction under rule version 1 can refer to any entry, which then has no action.
			move, _ = DecodeHistoryEntry(version.Output.Reference, &stored)
			err = readErr
		}
		if err == nil && move.Operation.Container == number && move.isWithdrawnWith(&transfer) {
			continues, err = visit(&version, &move)
		}
		return continues && err == nil
	})
	return cmp.Or(err, walkErr)
}

// isWithdrawnWith reports whether the entry can be a move that ends with the reversal of transfer, or with an
// annulment if transfer is zero.
func (h *HistoryEntry) isWithdrawnWith(transfer *HistoryEntry) bool {
	switch action := h.Output.Action; {
	case action == ActionMoved:
		return cmp.Or(h.GetEndingTransferIndex(), h.Index) > transfer.Index
	case action.IsHolderChange() || action == ActionOffered || action == ActionRequested:
		return transfer.Index == 0 || h.Index == transfer.Index || h.Index == transfer.Output.Reference
	}
	return false
}
