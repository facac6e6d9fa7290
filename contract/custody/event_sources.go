package custody

import (
	"slices"

	"github.com/nerova-freight/ledger/consortium"
)

// EventSources holds the entries whose operations form one event. Corrections and disclosures both use this set.
type EventSources struct {
	// Entries starts with the requested entry. The offer, request or acceptance that has the same event follows, and
	// then the corrections in effect, oldest first.
	Entries []HistoryEntry
	// Proposals are the open proposals to correct the event.
	Proposals []HistoryEntry
	// SubjectIndex is the entry to which the event's corrections refer.
	SubjectIndex uint64
}

// ReadEventSources returns the sources of the event of the entry at index. It returns none unless that entry is in the
// history of container.
func (r *HistoryReader) ReadEventSources(container *Container, index uint64) (sources EventSources, err error) {
	if index > container.LastIndex {
		return sources, nil
	}
	projection, err := r.ReadSubjectProjection(container.Number, container.LastIndex, index)
	if err != nil || projection.FindRecord(index) == nil {
		return sources, err
	}
	// The corrections of an offer's event refer to its acceptance.
	subjectIndex := index
	isAcceptance := func(later Record) bool {
		return later.Output.Action == ActionAccepted && later.Output.Reference == index
	}
	if position := slices.IndexFunc(projection.Records, isAcceptance); position >= 0 {
		subjectIndex = projection.Records[position].Index
		if projection, err = r.ReadSubjectProjection(container.Number, container.LastIndex, subjectIndex); err != nil {
			return sources, err
		}
	}
	record, subject := projection.getRecord(index), projection.getRecord(subjectIndex)
	offer := projection.getRecord(subject.Output.Reference)
	sources.Entries, sources.SubjectIndex = []HistoryEntry{record.HistoryEntry}, subjectIndex
	if subject.Output.Action == ActionAccepted &&
		!areSeparateEvents(offer.Operation.Event.Type, subject.Operation.Event.Type) {
		counterpart := offer
		if record == offer {
			counterpart = subject
		}
		sources.Entries, record = append(sources.Entries, counterpart.HistoryEntry), subject
	}
	for _, correctionIndex := range record.CorrectedBy {
		correction := projection.getRecord(correctionIndex)
		if correction.Operation.Kind == KindConfirmCorrection {
			correction = projection.getRecord(correction.Operation.Reference)
		}
		sources.Entries = append(sources.Entries, correction.HistoryEntry)
	}
	for _, proposal := range projection.correctionProposals[subjectIndex] {
		if proposal.State == StateOpen &&
			selectCorrectedIndex(&subject.HistoryEntry, &offer.HistoryEntry, &proposal.Operation) == record.Index {
			sources.Proposals = append(sources.Proposals, proposal.HistoryEntry)
		}
	}
	return sources, nil
}

// ReadEditedSources returns the Entries of ReadEventSources for target, which an operation edits. It reads no other
// entry for a movement without corrections. The result can be incomplete if target is beyond the edit horizon.
func (f *Forecast) ReadEditedSources(container *Container, target *HistoryEntry) ([]HistoryEntry, error) {
	if isOnlySource, err := f.isUncorrectedMovement(target); err != nil {
		return nil, err
	} else if isOnlySource {
		entries := []HistoryEntry{*target}
		return entries, f.openEntry(&entries[0])
	}
	sources, err := f.ReadEventSources(container, target.Index)
	return sources.Entries, err
}

// isUncorrectedMovement reports whether the state shows that entry is a movement without a correction, and so the only
// source of its event. The contract counts corrections from rule version 5 on, while the entry is editable.
func (f *Forecast) isUncorrectedMovement(entry *HistoryEntry) (bool, error) {
	if entry.Output.Action != ActionMoved || f.GetConfig == nil {
		return false, nil
	}
	edits, err := loadEdits(f.state, entry.Operation.Container, entry.Index)
	if err != nil || edits.correctionCount > 0 {
		return false, err
	}
	config, err := f.GetConfig(entry.Index)
	return err == nil && config.HasRuleVersion(consortium.RuleVersion5), err
}

// ReadCorrectedSources is ReadEventSources for the event that correction, which refers to target, concerns.
func (r *HistoryReader) ReadCorrectedSources(
	container *Container, target *HistoryEntry, correction *Operation,
) (_ EventSources, err error) {
	var offer HistoryEntry
	if target.Output.Action == ActionAccepted {
		if offer, err = readHistoryEntry(r.ReadEntry, container.Number, target.Output.Reference); err != nil {
			return EventSources{}, err
		}
	}
	return r.ReadEventSources(container, selectCorrectedIndex(target, &offer, correction))
}

// selectCorrectedIndex returns the index of offer if target has accepted that, offer is an event of its own, and
// correction has its type. Otherwise it returns that of target.
func selectCorrectedIndex(target, offer *HistoryEntry, correction *Operation) uint64 {
	offerType := offer.Operation.Event.Type
	if target.Output.Action == ActionAccepted && areSeparateEvents(offerType, target.Operation.Event.Type) &&
		offerType == correction.Event.Type {
		return offer.Index
	}
	return target.Index
}
