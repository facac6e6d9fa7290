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
func (p *page) mayChangeEvents(entry *custody.HistoryEntry) bool {
	return entry.MayChangeEvents(p.progress.Company) && (!entry.IsSelfContained() || entry.Operation.Event.Type != "")
}

// listChanges returns the changes that the entry at index makes. projection must be final from its subject on.
func listChanges(projection *custody.Projection, index uint64) (changes []change) {
	action := projection.FindRecord(index).Output.Action
	if action == custody.ActionDisclosed {
		return listDisclosedEvents(projection, index)
	}
	for _, record := range projection.ListChangedRecords(index) {
		versions := listVersions(record)
		next := change{record: record, versionIndex: record.Index}
		switch {
		case record.Event.Type == "":
			continue
		case action.IsWithdrawal():
			next.replacedIndex = versions[len(versions)-1]
		case action == custody.ActionCorrected:
			next.versionIndex, next.replacedIndex = index, versions[slices.Index(versions, index)-1]
		}
		if !isEquipmentEvent(record) || next.versionIndex != versions[len(versions)-1] || isDisclosedAfter(record, index) {
			next.versionIndex = 0
		}
		changes = append(changes, next)
	}
	return changes
}

// findLastCause returns the last entry that can have made listChanges leave out an event of the entry at index, or 0.
func findLastCause(projection *custody.Projection, index uint64) (causeIndex uint64) {
	if projection.FindRecord(index).Output.Action == custody.ActionDisclosed {
		// A later correction removes an event from the records that the disclosure has changed.
		return projection.Records[len(projection.Records)-1].Index
	}
	for _, record := range projection.ListChangedRecords(index) {
		causeIndex = max(causeIndex, record.ChangedBy, record.EventDisclosedBy, slices.Max(listVersions(record)))
	}
	return causeIndex
}

// isDisclosedAfter reports whether a disclosure after index has made the event readable. The feed lists it there.
func isDisclosedAfter(record *custody.Record, index uint64) bool {
	return record.EventAccess.IsReadable() && record.EventDisclosedBy > index
}

// listDisclosedEvents returns the events that the disclosure at index has made readable, unless a later entry reports
// or corrects them.
func listDisclosedEvents(projection *custody.Projection, index uint64) (changes []change) {
	for _, record := range projection.ListChangedRecords(index) {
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

// isEquipmentEvent reports whether the record, as it stands now, belongs in the feed.
func isEquipmentEvent(record *custody.Record) bool {
	// Any member can remark, and an event does not show who sent it.
	isOthersRemark := record.Output.Action == custody.ActionRemarked && record.Origin != record.Output.Holder
	return record.IsEffective && (!isOthersRemark || record.Event.Type == "INSP")
}
