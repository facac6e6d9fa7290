package custody

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// An entry's key opens all of its details, also those that are no longer part of its event. A node therefore gives a
// new reader the key of such an entry only if its client asks for the superseded details.

// Supersession describes the details of one entry that later entries have cleared, replaced or withdrawn.
type Supersession struct {
	Fields Fields
	// CauseIndex is the last of those entries.
	CauseIndex uint64
	// HasPresentFields means that the entry's other details still stand.
	HasPresentFields bool
}

// Describe names the fields of the entry at index, without their values.
func (s Supersession) Describe(index uint64, formatPosition func(uint64) string) string {
	return fmt.Sprintf("%s has details that %s supersedes (%s)",
		formatPosition(index), formatPosition(s.CauseIndex), strings.Join(s.Fields.ListNames(), ", "))
}

// IncludeSuperseded marks a client's disclosure as one that may reveal superseded details. The mark is an EditLimit
// that admits any number of corrections, so it needs no field that a released rule version would reject.
func (o *Operation) IncludeSuperseded() {
	o.EditLimits = []EditLimit{{o.Reference, UnlimitedEdits, UnlimitedEdits}}
}

// TakeIncludeSuperseded removes the mark of IncludeSuperseded, and reports whether the operation had it.
func (o *Operation) TakeIncludeSuperseded() bool {
	isMarked := slices.Equal(o.EditLimits, []EditLimit{{o.Reference, UnlimitedEdits, UnlimitedEdits}})
	if isMarked {
		o.EditLimits = nil
	}
	return isMarked
}

// isEdit reports whether the action corrects or withdraws an earlier entry.
func (a Action) isEdit() bool {
	return a == ActionCorrected || a == ActionRetracted || a == ActionReversed || a == ActionAnnulled
}

// ReadSupersessions returns, by index, the Supersession of each entry at indexes that has one in the history of
// container. A correction that the reader cannot decrypt counts as one of every field.
func (r *HistoryReader) ReadSupersessions(container *Container, indexes []uint64) (map[uint64]Supersession, error) {
	if len(indexes) == 0 {
		return nil, nil
	}
	isRequested, isReferenced := map[uint64]bool{}, map[uint64]bool{}
	for _, index := range indexes {
		isRequested[index] = true
	}
	var entries []HistoryEntry
	var meterErr error
	meter, oldestIndex, hasEdits := projectionMeter{reader: r, number: container.Number}, slices.Min(indexes), false
	err := r.walkEditEntries(meter.readEntry, meter.number, container.LastIndex, indexes, func(entry HistoryEntry) bool {
		action := entry.Output.Action
		isEdit := action.isEdit()
		isNeeded := isEdit || isRequested[entry.Index] || isReferenced[entry.Index] ||
			(action == ActionAccepted && isRequested[entry.Output.Reference])
		// An edit before a correction can have withdrawn the event that it corrects.
		if isCorrection := action == ActionCorrected || action == ActionCorrectionProposed; isCorrection &&
			isRequested[entry.Index] && entry.Output.Reference != 0 {
			oldestIndex = min(oldestIndex, entry.Output.Reference)
		}
		// Nothing supersedes an entry after the last edit.
		if hasEdits = hasEdits || isEdit; hasEdits && isNeeded {
			isReferenced[entry.Operation.Reference], isReferenced[entry.Output.Reference] = true, true
			entries, meterErr = append(entries, entry), meter.keepLastEntry()
		}
		return meterErr == nil && entry.Output.PreviousIndex >= oldestIndex
	})
	if err = cmp.Or(err, meterErr); err != nil || !hasEdits {
		return nil, err
	}
	projection, err := r.projectWithReferences(&meter, entries)
	if err != nil {
		return nil, err
	}
	found := map[uint64]Supersession{}
	for position := range projection.Records {
		event := &projection.Records[position]
		reports, corrections := projection.listEventRecords(event)
		for offset, source := range slices.Concat(reports, corrections) {
			superseded := findSupersession(event, source, corrections[max(0, offset+1-len(reports)):])
			if superseded.Fields != 0 && isRequested[source.Index] {
				found[source.Index] = superseded
			}
		}
	}
	return found, nil
}

// listEventRecords returns the records that have reported the event of record, and those with its corrections.
func (p *Projection) listEventRecords(record *Record) (reports, corrections []*Record) {
	if record.Output.Action == ActionAccepted {
		offer := p.getRecord(record.Output.Reference)
		if !areSeparateEvents(offer.Operation.Event.Type, record.Operation.Event.Type) {
			reports = append(reports, offer)
		}
	}
	for _, index := range record.CorrectedBy {
		correction := p.getRecord(index)
		if correction.Operation.Kind == KindConfirmCorrection {
			correction = p.getRecord(correction.Operation.Reference)
		}
		corrections = append(corrections, correction)
	}
	return append(reports, record), corrections
}

// findSupersession compares the details of source with what laterCorrections, or a withdrawal, have made of event.
func findSupersession(event, source *Record, laterCorrections []*Record) (found Supersession) {
	original := &source.Operation.Event
	fields := original.getDetailFields()
	if event.IsWithdrawn() {
		return Supersession{Fields: fields, CauseIndex: event.ChangedBy}
	}
	for field := FieldLoad; field != 0; field <<= 1 {
		for _, correction := range slices.Backward(laterCorrections) {
			operation, isReadable := &correction.Operation, correction.Access.IsReadable()
			if isReadable && (operation.Event.getDetailFields()|operation.ClearedFields)&field == 0 {
				continue
			}
			if fields&field != 0 && !bytes.Equal(encodeDetail(original, field), encodeDetail(&operation.Event, field)) {
				found.Fields, found.CauseIndex = found.Fields|field, max(found.CauseIndex, correction.Index)
			}
			break
		}
	}
	found.HasPresentFields = found.Fields != fields
	if slices.ContainsFunc(laterCorrections, func(correction *Record) bool { return !correction.Access.IsReadable() }) {
		found.HasPresentFields = true // The reader cannot tell which ones.
	}
	return found
}

func encodeDetail(event *Event, field Fields) []byte {
	var single Event
	single.copyDetails(event, field)
	return appendDetails(nil, &single)
}
