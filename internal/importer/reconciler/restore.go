package reconciler

import (
	"cmp"
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// A restore loses the facts that followed its backup, but not their entries. The ledger then shows the end of the lost
// files, while their repetition passes through each earlier state. So a repeated fact must find its own entry, and
// must not change one that a later fact has caused.

// mayLackFact reports whether the company has sent record, and a restore can have lost its fact.
func (input *Input) mayLackFact(record *custody.Record) bool {
	if record.Origin != input.Company && input.isOwn(record) {
		record = cmp.Or(input.DryRun.Projection.FindRecord(record.Output.Reference), record) // the accepted offer
	}
	return input.MayLackFact != nil && input.isOwn(record) && input.MayLackFact(record)
}

func isWithdrawnOrRefused(record *custody.Record) bool {
	return record != nil && (record.IsWithdrawn() || isRefused(record))
}

// hasHadValue reports whether one of versions has the value of field in values.
func hasHadValue(versions []resolver.Values, values *resolver.Values, field resolver.Field) bool {
	return slices.ContainsFunc(versions, func(version resolver.Values) bool {
		return version.HasEqualField(values, field) || (field == resolver.FieldEventTime &&
			resolver.IsSameInstant(resolver.ParseTime(version.EventTime), resolver.ParseTime(values.EventTime)))
	})
}

// isContradictedBy reports whether record has a value of a field, and has never had the different one of values.
func (input *Input) isContradictedBy(record *custody.Record, values *resolver.Values) bool {
	actual, versions := resolver.NewValues(&record.Event), input.ListVersions(record)
	return slices.ContainsFunc(values.ListDifferences(&actual), func(field resolver.Field) bool {
		return values.GetField(field) != "" && actual.GetField(field) != "" && !hasHadValue(versions, values, field)
	})
}

// canHaveCaused reports whether record has had the move's values and receiver.
func (t *task) canHaveCaused(record *custody.Record) bool {
	_, receiver := record.GetParties()
	return !t.isContradictedBy(record, &t.Values) && (receiver == "" || cmp.Or(t.findReceiver(), receiver) == receiver)
}

// findLostRecord returns the unbound entry of the lost period with the move's type and time, or nil. If there are
// several, the later ones are those of reissues, so it prefers one with the move's values, and then the oldest.
func (t *task) findLostRecord() (found *custody.Record) {
	if t.MayLackFact == nil {
		return nil
	}
	for _, record := range t.listRecords() {
		if t.owners[record.Index] == nil && t.isSameMove(record) && t.mayLackFact(record) &&
			(t.mayBeSentByLostImport(record) || !t.hasOnlyAmbiguousTime(record)) &&
			(isStanding(record) || (isWithdrawnOrRefused(record) && !t.isForced())) &&
			(found == nil || (t.canHaveCaused(record) && !t.canHaveCaused(found))) {
			found = record
		}
	}
	return found
}

// mayAdoptLostRecord reports whether record, the result of findLostRecord, is known to be the move's entry. It holds
// the move if that is unknown and record stands.
func (t *task) mayAdoptLostRecord(record *custody.Record) bool {
	proposal, position := t.findProposal(record), t.formatPosition(record.Index)
	switch {
	case t.isForced():
		return true
	case isWithdrawnOrRefused(t.record) && !t.anchor.Binding.IsWithdrawn && !t.hasOtherReceiver():
		// The cancellation of the move's entry has not been repeated yet.
		return t.canHaveCaused(record) && !t.canHaveCaused(t.record)
	case !isStanding(record):
		return !t.IsCancelled
	case t.IsCancelled && (proposal == nil || !proposal.Operation.Reverse):
		t.holdUntilApplied(resolver.CodeUnordered, "%s can be the entry of a reissue whose fact a restore has lost; "+
			"import the files that followed the backup again", position)
	case !t.IsCancelled && t.isContradictedBy(record, &t.Values):
		t.holdUntilApplied(resolver.CodeUnordered, "%s has other values, from a row that can be newer and whose fact a "+
			"restore has lost; import the files that followed the backup again, or run %s", position,
			resolver.FormatCommand(t.Latest, "--discard"))
	}
	return t.result == nil
}

// mayBeSentByLostImport reports whether nothing shows that an operator, and no import, has sent record. An import
// expects the container's version in each move but a late one.
func (t *task) mayBeSentByLostImport(record *custody.Record) bool {
	sent := record
	if record.Output.Action == custody.ActionAccepted && record.Origin != t.Company {
		sent = cmp.Or(t.DryRun.Projection.FindRecord(record.Output.Reference), record)
	}
	return t.mayLackFact(record) && (sent.Operation.ExpectedVersion != 0 || record.GetEndingTransferIndex() != 0)
}

// findRecordWithoutFact returns the newest unbound entry that equals an undated move, and whose fact a restore can have
// lost, or nil. No entry shows a batch or a key, so a row with one adopts none.
func (t *task) findRecordWithoutFact() *custody.Record {
	if t.MayLackFact == nil || t.Latest.Options.Batch != "" || t.HasKey {
		return nil
	}
	return t.FollowAcceptance(t.FindNewest(func(sent *custody.Record) bool {
		return t.isEqualUndatedMove(sent) && t.owners[t.FollowAcceptance(sent).Index] == nil && t.MayLackFact(sent)
	}))
}

// checkLostFact holds a row with a batch or a key if a restore can have lost the fact of the newest equal entry.
func (t *task) checkLostFact() {
	if t.MayLackFact == nil || (t.Latest.Options.Batch == "" && !t.HasKey) {
		return
	}
	if sent := t.FindNewest(t.isEqualUndatedMove); sent != nil && t.MayLackFact(sent) {
		t.holdUntilApplied(CodeAmbiguousRow, "the row equals the move %s, whose fact a restore may have lost; "+
			"if it is that move, use --discard", t.formatPosition(sent.Index))
	}
}

// isEqualUndatedMove reports whether the company's entry sent has had the values of the move, and neither has a time.
func (t *task) isEqualUndatedMove(sent *custody.Record) bool {
	return t.Time.IsZero() && !t.IsCancelled && sent.Origin == t.Company && t.canBeMove(sent) &&
		(sent.Output.Action == custody.ActionRegistered) == (t.Creator.Mode == importfile.ModeRegister) &&
		slices.ContainsFunc(t.ListVersions(t.FollowAcceptance(sent)), func(values resolver.Values) bool {
			merged := values
			merged.MergeFields(&t.Values, nil)
			return values.EventTime == "" && values.EventType == t.event.Type && merged.ListDifferences(&values) == nil
		})
}

// listStatements returns the company's entries that have given the move's entry a value of field, newest first.
func (t *task) listStatements(field resolver.Field) (statements []*custody.Record) {
	target := t.findCorrectionTarget(t.record)
	t.FindNewest(func(sent *custody.Record) bool {
		if sent.Origin == t.Company && (t.FollowAcceptance(sent) == t.record || isProposalFor(sent, target)) &&
			countStatedFields(sent, field) > 0 {
			statements = append(statements, sent)
		}
		return false
	})
	return statements
}

// hasOtherFact reports whether isMatch is true of a fact of the move other than the latest.
func (t *task) hasOtherFact(isMatch func(*resolver.Fact) bool) bool {
	return slices.ContainsFunc(t.Facts, func(fact *resolver.Fact) bool { return fact != t.Latest && isMatch(fact) })
}

// statesValue reports whether fact has the value of field in values. The time of a fact can lack its UTC offset.
func statesValue(fact *resolver.Fact, values *resolver.Values, field resolver.Field) bool {
	const clockLength = len("2006-01-02T15:04")
	stated, expected := fact.Values.GetField(field), values.GetField(field)
	return fact.Values.HasEqualField(values, field) || (field == resolver.FieldEventTime &&
		min(len(stated), len(expected)) >= clockLength && stated[:clockLength] == expected[:clockLength])
}

// mayUndoLostFact reports whether the latest fact can be older than the lost one that gave field its value in actual.
// An issue time or a revision orders it after the facts that are stored again. Only its first import orders any
// other row.
func (t *task) mayUndoLostFact(actual *resolver.Values, field resolver.Field) bool {
	if t.MayLackFact == nil {
		return false
	}
	statements, isOrdered := t.listStatements(field), t.Latest.IsMessage() || t.Latest.Labels.Revision != 0
	if slices.ContainsFunc(statements, func(sent *custody.Record) bool {
		return t.repeatsProposal(sent, []resolver.Field{field}) && t.MayLackFact(sent)
	}) {
		return !isOrdered || !t.hasOtherFact(func(fact *resolver.Fact) bool { return statesValue(fact, &t.Values, field) })
	}
	isSuperseded := func(fact *resolver.Fact) bool {
		return statesValue(fact, actual, field) && (isOrdered || fact.IsReadingOf(t.Latest) || fact.Decision.IsDiscarded ||
			(fact.Sequence < t.Latest.Sequence && !t.mayFollowRejectedRow(statements[0])))
	}
	// A reissue takes over the entry of the cancelled move.
	return len(statements) > 0 && t.MayLackFact(statements[0]) && !t.hasOtherFact(isSuperseded) &&
		!slices.ContainsFunc(t.tasks, func(other *task) bool {
			return other.IsCancelled && other.event.Type == t.event.Type && slices.ContainsFunc(other.Facts, isSuperseded)
		})
}

// mayFollowRejectedRow reports whether an entry of the lost period before sent can have ended the cause for which an
// older row was rejected, such as a transfer or the release of a hold. Such a row has left no value in the ledger.
func (t *task) mayFollowRejectedRow(sent *custody.Record) bool {
	return t.FindNewest(func(record *custody.Record) bool {
		isOwnReport := record.Origin == t.Company &&
			(record.Output.Action == custody.ActionMoved || record.Operation.Kind == custody.KindCorrect)
		return record.Index < sent.Index && !isOwnReport && t.MayLackFact(record)
	}) != nil
}

// maySupersedeUnsentRow reports whether the latest CSV row may repeat a lost fact, and so precede another row of the
// move with a time, or a waiting row with any value, that the entry has never had.
func (t *task) maySupersedeUnsentRow() bool {
	if t.Latest.IsMessage() || t.Latest.Labels.Revision != 0 || t.isForced() || !t.mayLackFact(t.record) ||
		t.getEntry(t.Latest).Progress == ProgressDone {
		return false
	}
	versions := t.ListVersions(t.record)
	return slices.ContainsFunc(t.Times, func(eventTime custody.EventTime) bool {
		return !hasHadValue(versions, new(resolver.NewValues(&custody.Event{Time: eventTime})), resolver.FieldEventTime)
	}) || t.hasOtherFact(func(fact *resolver.Fact) bool {
		values := fact.Values
		values.EventTime = ""
		return !fact.Decision.IsDiscarded && t.getEntry(fact).Progress == ProgressWaiting &&
			t.isContradictedBy(t.record, &values)
	})
}
