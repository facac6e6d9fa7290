package reconciler

import (
	"cmp"
	"slices"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// A carrier gets copies of a terminal's reports. A copy can be older or newer than the terminal's entry, and no entry
// shows which. It is therefore only compared: it sends no operation, and is bound to no entry.

// checkReporter holds an undeclared message about a transfer that is the other party's to report. An arrival is the
// receiver's report, and any other event the giver's.
func (t *task) checkReporter() {
	if t.record == nil || t.IsOwn || !t.Latest.IsMessage() || t.Latest.Decision.IsDiscarded || t.Latest.Legacy != "" {
		return
	}
	reporter, receiver := t.record.GetParties()
	if t.event.IsArrival() {
		reporter, receiver = receiver, reporter
	}
	if reporter != "" && receiver == t.Company {
		t.setHold(resolver.NewKindHold("it describes the part of " + reporter + " in " + t.formatPosition(t.record.Index)))
	}
}

// compareCopies sets the results of the active copies. A cancelled one does not concern the entry of a live one, which
// can be its reissue.
func (p *planner) compareCopies() {
	isStated := map[uint64]bool{}
	hasCancellation := slices.ContainsFunc(p.copies, func(t *task) bool { return t.isActive && t.IsCancelled })
	for _, t := range p.copies {
		if t.Hold == nil && !t.IsCancelled && (t.isActive || hasCancellation) {
			if t.record = t.findCopiedRecord(nil); t.record != nil {
				isStated[t.record.Index] = true
			}
		}
	}
	for _, t := range p.copies {
		switch {
		case !t.isActive:
		case t.Hold != nil:
			t.setHold(t.Hold)
		case t.IsCancelled:
			t.result = NewResult(StatusSkipped, "", "the ledger does not have the cancelled move")
			if record := t.findCopiedRecord(isStated); isStanding(record) {
				t.result = NewResult(StatusWaiting, CodeDiffers, "the copy is cancelled, but the entry %s of %s stands",
					t.formatPosition(record.Index), record.Origin)
			}
		default:
			t.compareCopy()
		}
	}
}

// findCopiedRecord returns an entry that has or has had the copy's event type and time, or nil. It prefers a standing
// one, then one with the copy's values, and then the newest.
func (t *task) findCopiedRecord(isExcluded map[uint64]bool) (found *custody.Record) {
	candidates := t.listRecords()
	if t.Time.IsZero() {
		records := t.DryRun.Projection.Records
		for index := range records {
			record := &records[index]
			if record.Event.Time.IsZero() && t.FollowAcceptance(record) == record && t.canBeMove(record) {
				candidates = append(candidates, record)
			}
		}
	}
	maxRank := 0
	for _, record := range candidates {
		if isExcluded[record.Index] || cmp.Or(t.event.Type, record.Event.Type) != record.Event.Type ||
			(!t.Time.IsZero() && !t.hasTime(record, resolver.IsSameInstant)) {
			continue
		}
		rank := 0
		if isStanding(record) {
			rank += 2
		}
		if t.listCopyDifferences(resolver.NewValues(&record.Event)) == nil {
			rank++
		}
		if rank >= maxRank {
			found, maxRank = record, rank
		}
	}
	return found
}

// listCopyDifferences returns the fields that the copy states, and that have another value in actual.
func (t *task) listCopyDifferences(actual resolver.Values) []resolver.Field {
	fields := slices.DeleteFunc(t.Values.ListDifferences(&actual), func(field resolver.Field) bool {
		return t.Values.GetField(field) == "" ||
			(field == resolver.FieldEventTime && resolver.IsSameInstant(t.Time, resolver.ParseTime(actual.EventTime)))
	})
	if len(fields) == 0 {
		return nil
	}
	return fields
}

// compareCopy sets the result of a live copy.
func (t *task) compareCopy() {
	record := t.record
	if record == nil {
		t.result = NewResult(StatusWaiting, CodeMissingMove, "no entry has the copy's event type and time; it is compared "+
			"again once its reporter has recorded the move")
		return
	}
	position, fields := t.formatPosition(record.Index), t.listCopyDifferences(resolver.NewValues(&record.Event))
	_, receiver := record.GetParties()
	isFormerVersion := func(version resolver.Values) bool { return t.listCopyDifferences(version) == nil }
	isConfirmed := func(correction *custody.Record) bool { return slices.Contains(record.CorrectedBy, correction.Index) }
	switch {
	case !isStanding(record):
		t.result = NewResult(StatusWaiting, string(record.State), "the copy's entry %s is %s", position, record.State)
	case receiver != "" && cmp.Or(t.findReceiver(), receiver) != receiver:
		t.result = NewResult(StatusWaiting, CodeDiffers, "%s has the receiver %s, unlike the copy", position, receiver)
	case fields != nil && !record.EventAccess.IsReadable():
		t.rejectUnreadableRecord()
	case fields != nil && slices.ContainsFunc(t.listVersionsWith(record, isConfirmed), isFormerVersion):
		t.result = NewResult(StatusSkipped, CodeSuperseded, "%s from a later correction", t.describeFields(fields))
		t.result.Action, t.result.Position = record.Output.Action.String(), position
	case fields != nil:
		t.result = NewResult(StatusWaiting, CodeDiffers, "%s, unlike the copy", t.describeFields(fields))
	case isOpenEntry(record):
		t.awaitAnswer(record)
	default:
		t.result = &nerovav1.ImportResult{Status: StatusSkipped, Action: record.Output.Action.String(), Position: position}
	}
}
