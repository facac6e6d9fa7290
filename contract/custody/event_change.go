package custody

import "slices"

// An event is a registration, a transfer, a movement or a remark in a container's history. This file says which events
// an entry adds, changes or withdraws, for every feed.

// IsWithdrawal reports whether the action makes earlier events count as not having happened.
func (a Action) IsWithdrawal() bool {
	return a == ActionRetracted || a == ActionReversed || a == ActionAnnulled
}

// MayChangeEvents reports whether the committed entry can change the events that company sees.
func (h *HistoryEntry) MayChangeEvents(company string) bool {
	switch h.Output.Action {
	case ActionCorrected, ActionRetracted, ActionMoved, ActionRemarked:
		return !h.Output.IsExcessRemark
	case ActionDisclosed:
		return h.Output.PreviousIndex != 0 && !h.Output.IsExcessRemark && h.Operation.Company == company
	default:
		return h.Output.Action.IsHolderChange()
	}
}

// IsSelfContained reports whether the committed entry reports one event, which needs no other entry.
func (h *HistoryEntry) IsSelfContained() bool {
	switch h.Output.Action {
	case ActionRegistered, ActionTransferred, ActionReceived, ActionMoved, ActionRemarked:
		return true
	default:
		return false
	}
}

// GetSubjectIndex returns the index of the first entry whose events the entry can report, correct or withdraw.
func (h *HistoryEntry) GetSubjectIndex() uint64 {
	switch h.Output.Action {
	case ActionCorrected, ActionRetracted, ActionReversed:
		return h.Output.Reference
	case ActionAnnulled:
		return 1
	case ActionDisclosed:
		if h.Operation.ReaderRole != 0 {
			return h.Output.Reference
		}
		return 1 // It can hold the last missing key of a correction of any event.
	default:
		return h.Index
	}
}

// ListChangedRecords returns the records that the entry at index reports, corrects, withdraws or makes readable. The
// projection must be final from that entry's subject on.
func (p *Projection) ListChangedRecords(index uint64) []*Record {
	entry := p.FindRecord(index)
	action, subject := entry.Output.Action, p.FindRecord(entry.GetSubjectIndex())
	switch {
	case action == ActionDisclosed:
		return p.disclosures[index]
	case action.IsWithdrawal():
		return p.withdrawals[index]
	case subject == nil:
		return nil
	}
	records := []*Record{subject}
	// The event of an offer or a request counts only from its acceptance on.
	if subject.Output.Action == ActionAccepted {
		if offer := p.getRecord(subject.Output.Reference); offer.IsEffective || offer.IsWithdrawn() {
			records = []*Record{offer, subject}
		}
	}
	if action == ActionCorrected {
		return slices.DeleteFunc(records, func(record *Record) bool { return !slices.Contains(record.CorrectedBy, index) })
	}
	return records
}
