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

// mayChangeEvents reports whether listChanges can return a change for entry, which is committed.
func mayChangeEvents(entry *custody.HistoryEntry) bool {
	switch entry.Output.Action {
	case custody.ActionCorrected, custody.ActionRetracted, custody.ActionReversed, custody.ActionAnnulled,
		custody.ActionAccepted:
		return true
	case custody.ActionRegistered, custody.ActionTransferred, custody.ActionReceived, custody.ActionMoved,
		custody.ActionRemarked:
		return entry.Operation.Event.Type != "" && !entry.Output.IsExcessRemark
	case custody.ActionDisclosed:
		return entry.Output.PreviousIndex != 0
	default:
		return false
	}
}

// getSubjectIndex returns the index of the first entry whose events entry can report, correct or withdraw.
func getSubjectIndex(entry *custody.HistoryEntry) uint64 {
	switch entry.Output.Action {
	case custody.ActionCorrected, custody.ActionRetracted, custody.ActionReversed:
		return entry.Output.Reference
	case custody.ActionAnnulled:
		return 1
	case custody.ActionDisclosed:
		if entry.Operation.ReaderRole != 0 {
			return entry.Output.Reference
		}
		return 1 // It can hold the last missing key of a correction of any event.
	default:
		return entry.Index
	}
}

// listChanges returns the changes that the entry at index makes. projection must be final from its subject on.
func listChanges(projection *custody.Projection, index uint64) (changes []change) {
	entry := projection.FindRecord(index)
	action := entry.Output.Action
	if action == custody.ActionDisclosed {
		return listDisclosedEvents(projection, index)
	}
	isWithdrawal := action == custody.ActionRetracted || action == custody.ActionReversed ||
		action == custody.ActionAnnulled
	var records []*custody.Record
	if isWithdrawal {
		records = projection.ListWithdrawnRecords(index)
	} else {
		records = listEventRecords(projection, projection.FindRecord(getSubjectIndex(&entry.HistoryEntry)))
	}
	for _, record := range records {
		versions := listVersions(record)
		next := change{record: record, versionIndex: record.Index}
		switch position := slices.Index(versions, index); {
		case record.Event.Type == "":
			continue
		case isWithdrawal:
			next.replacedIndex = versions[len(versions)-1]
		case action == custody.ActionCorrected && position > 0:
			next.versionIndex, next.replacedIndex = index, versions[position-1]
		case action == custody.ActionCorrected:
			continue
		}
		if !isEquipmentEvent(record) || next.versionIndex != versions[len(versions)-1] || isDisclosedAfter(record, index) {
			next.versionIndex = 0
		}
		changes = append(changes, next)
	}
	return changes
}

// isDisclosedAfter reports whether a disclosure after index has made the event readable. The feed lists it there.
func isDisclosedAfter(record *custody.Record, index uint64) bool {
	return record.EventAccess.IsReadable() && record.EventDisclosedBy > index
}

// listDisclosedEvents returns the events that the disclosure at index has made readable, unless a later entry reports
// or corrects them.
func listDisclosedEvents(projection *custody.Projection, index uint64) (changes []change) {
	for _, record := range projection.ListDisclosedRecords(index) {
		versionIndex := slices.Max(listVersions(record))
		if record.Event.Type != "" && isEquipmentEvent(record) && isDisclosedAfter(record, versionIndex) {
			changes = append(changes, change{record: record, versionIndex: versionIndex})
		}
	}
	return changes
}

func listVersions(record *custody.Record) []uint64 {
	return append([]uint64{record.Index}, record.CorrectedBy...)
}

// listEventRecords returns the records of the events that subject, which may be nil, reports. An offer's event counts
// only from its acceptance on.
func listEventRecords(projection *custody.Projection, subject *custody.Record) []*custody.Record {
	if subject == nil {
		return nil
	}
	if subject.Output.Action == custody.ActionAccepted {
		if offer := projection.FindRecord(subject.Output.Reference); offer.IsEffective || offer.IsWithdrawn() {
			return []*custody.Record{offer, subject}
		}
	}
	return []*custody.Record{subject}
}

// isEquipmentEvent reports whether the record, as it stands now, belongs in the feed.
func isEquipmentEvent(record *custody.Record) bool {
	// Any member can remark, and an event does not show who sent it.
	isOthersRemark := record.Output.Action == custody.ActionRemarked && record.Origin != record.Output.Holder
	return record.IsEffective && (!isOthersRemark || record.Event.Type == "INSP")
}
