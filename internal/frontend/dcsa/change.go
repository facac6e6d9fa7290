package dcsa

import (
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
)

// change is what one entry of the shared chain does to one event. Each version of an event is identified by an entry:
// the one that first reported it, or the one that corrected it.
type change struct {
	record *custody.Record
	// versionIndex identifies the version that the entry adds, and is 0 unless that is still the true one.
	versionIndex uint64
	// replacedIndex identifies the version that the entry corrects or withdraws, or is 0.
	replacedIndex uint64
}

// mayChangeEvents reports whether listChanges can return a change for entry, which is committed and decrypted if
// possible. It spares most of the other companies' entries a projection.
func mayChangeEvents(entry *custody.HistoryEntry) bool {
	switch entry.Output.Action {
	case custody.ActionCorrected, custody.ActionRetracted, custody.ActionReversed, custody.ActionAccepted:
		return true
	case custody.ActionRegistered, custody.ActionTransferred, custody.ActionReceived, custody.ActionMoved,
		custody.ActionRemarked:
		return entry.Operation.Event.Type != "" && entry.Access != custody.AccessConfidential &&
			!entry.Output.IsExcessRemark
	default:
		return false
	}
}

// getSubjectIndex returns the index of the entry whose events entry reports, corrects or withdraws.
func getSubjectIndex(entry *custody.HistoryEntry) uint64 {
	switch entry.Output.Action {
	case custody.ActionCorrected, custody.ActionRetracted, custody.ActionReversed:
		return entry.Output.Reference
	default:
		return entry.Index
	}
}

// listChanges returns the changes that the entry at index makes. projection must be final from its subject on.
func listChanges(projection *custody.Projection, index uint64) (changes []change) {
	entry := projection.FindRecord(index)
	action, subject := entry.Output.Action, projection.FindRecord(getSubjectIndex(&entry.HistoryEntry))
	isWithdrawal := action == custody.ActionRetracted || action == custody.ActionReversed
	for _, record := range listEventRecords(projection, subject) {
		versions := append([]uint64{record.Index}, record.CorrectedBy...)
		next := change{record: record, versionIndex: record.Index}
		switch position := slices.Index(versions, index); {
		case isWithdrawal:
			next.replacedIndex = versions[len(versions)-1]
		case action == custody.ActionCorrected && position > 0:
			next.versionIndex, next.replacedIndex = index, versions[position-1]
		case action == custody.ActionCorrected:
			continue
		}
		if !record.IsEffective || next.versionIndex != versions[len(versions)-1] {
			next.versionIndex = 0
		}
		changes = append(changes, next)
	}
	return changes
}

// listEventRecords returns the records of the equipment events that subject reports, which may be nil. An offer's
// event counts only from its acceptance on.
func listEventRecords(projection *custody.Projection, subject *custody.Record) []*custody.Record {
	if subject == nil {
		return nil
	}
	records := []*custody.Record{subject}
	if subject.Output.Action == custody.ActionAccepted {
		offer := projection.FindRecord(subject.Output.Reference)
		if offer.IsEffective || offer.State == custody.StateReversed {
			records = []*custody.Record{offer, subject}
		}
	}
	return slices.DeleteFunc(records, func(record *custody.Record) bool {
		if record.Event.Type == "" {
			return true
		}
		// Any member can remark, and an event does not show who sent it.
		isOthersRemark := record.Output.Action == custody.ActionRemarked && record.Origin != record.Output.Holder
		return isOthersRemark && record.Event.Type != "INSP"
	})
}
