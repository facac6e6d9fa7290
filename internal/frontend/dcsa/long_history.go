package dcsa

import (
	"cmp"
	"errors"

	"github.com/nerova-freight/ledger/contract/custody"
)

// addDistantChange adds the changes of entry, whose subject is too far back for one projection of all entries between.
func (s *scan) addDistantChange(entry *custody.HistoryEntry) error {
	if action := entry.Output.Action; action == custody.ActionReversed || action == custody.ActionAnnulled {
		return s.retractWithdrawnMoves(entry)
	}
	subjectIndex := getSubjectIndex(entry)
	if entry.Output.Action == custody.ActionDisclosed {
		subjectIndex = entry.Output.Reference
	}
	projection, err := s.source.ReadSubjectProjection(entry.Operation.Container, entry.Index, subjectIndex)
	if errors.Is(err, custody.ErrHistoryTooLong) {
		// One event's own corrections exceed the limit. The feed goes on with the entry and those that it names.
		earlierState := &custody.Container{Number: entry.Operation.Container, LastIndex: entry.Index}
		projection, err = s.source.ReadProjection(earlierState, entry.Index)
	}
	if err == nil {
		s.addEntry(projection, entry.Index)
	}
	return err
}

// retractWithdrawnMoves retracts every version of the moves that the reversal or annulment withdraws, newest first. It
// keeps no entry, so it also names versions that were replaced or never listed. The cursor's changeCount is then the
// distance back to the next entry to examine.
func (s *scan) retractWithdrawnMoves(withdrawal *custody.HistoryEntry) error {
	number, startIndex := withdrawal.Operation.Container, withdrawal.Output.PreviousIndex
	if withdrawal.Index == s.last.Index+1 && s.changeCount > 0 {
		startIndex = withdrawal.Index - min(uint64(s.changeCount), withdrawal.Index)
	}
	opened, err := s.source.GetEntry(number, withdrawal.Index)
	if err != nil || opened.IsHolderRemoved {
		return err
	}
	// transfer stays zero for an annulment.
	var transfer custody.HistoryEntry
	if withdrawal.Output.Action == custody.ActionReversed {
		if transfer, err = s.source.GetEntry(number, withdrawal.Output.Reference); err != nil {
			return err
		}
	}
	firstIndex := cmp.Or(transfer.Output.Reference, transfer.Index)
	walkErr := custody.HistoryAll.Walk(s.source.ReadEntry, number, startIndex, func(entry custody.HistoryEntry) bool {
		if entry.Index < firstIndex || entry.Output.Action == custody.ActionAnnulled {
			return false
		}
		var isRetracted bool
		if isRetracted, err = s.isWithdrawnVersion(&entry, &transfer); isRetracted {
			if s.hasMore = len(s.retractedIDs) == maxRetractedCount; s.hasMore {
				s.moveCursor(withdrawal.Index-1, int(withdrawal.Index-entry.Index))
			} else {
				s.retractVersion(entry.Index)
			}
		}
		return err == nil && !s.hasMore
	})
	return cmp.Or(err, walkErr)
}

// isWithdrawnVersion reports whether entry can identify a version of an event that the company reads, and that ends
// with the reversal of transfer, or with an annulment if transfer is zero.
func (s *scan) isWithdrawnVersion(entry, transfer *custody.HistoryEntry) (isWithdrawn bool, err error) {
	move := *entry
	switch action := entry.Output.Action; {
	case action == custody.ActionCorrected:
		stored, err := s.source.ReadEntry(entry.Output.Reference)
		if err != nil {
			return false, err
		}
		// A correction under rule version 1 can refer to any entry, which then has no action.
		move, _ = custody.DecodeHistoryEntry(entry.Output.Reference, &stored)
	case entry.Operation.Event.Type == "" && action != custody.ActionAccepted:
		return false, nil
	}
	switch action := move.Output.Action; {
	case move.Operation.Container != entry.Operation.Container:
	case action == custody.ActionMoved:
		isWithdrawn = cmp.Or(move.GetEndingTransferIndex(), move.Index) > transfer.Index
	case action.IsHolderChange() || action == custody.ActionOffered || action == custody.ActionRequested:
		isWithdrawn = transfer.Index == 0 || move.Index == transfer.Index || move.Index == transfer.Output.Reference
	}
	if isWithdrawn && move.Access == custody.AccessConfidential {
		err = s.source.Open(&move)
	}
	return isWithdrawn && move.Access != custody.AccessConfidential, err
}
