package reconciler

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// planWithdrawal withdraws the entries that the facts no longer call for: that of a cancelled move, that with another
// receiver, which no correction can change, and the second entry of two moves that have become one.
func (t *task) planWithdrawal() {
	if t.Hold != nil {
		return
	}
	for _, entry := range t.entries {
		if entry == t.anchor || !entry.isBound() || t.hasOwnMovement(entry) {
			continue
		}
		if record := t.FindMove(entry.Binding.Position); isStanding(record) && record != t.record && t.isOwn(record) {
			t.withdrawRecord(entry, record)
			return
		}
		entry.Binding.IsWithdrawn = true
	}
	switch {
	case t.hasOtherOperatorThanRow():
		t.result = NewResult(StatusWaiting, resolver.CodeConflict, "the handoff row %s and a message about the same load "+
			"name different receivers; run %s, or use it on the message", t.Creator.ID,
			resolver.FormatCommand(t.Creator, "--discard"))
	case isStanding(t.record) && t.IsCancelled && t.anchor.Binding.Adopted != nil && t.Latest.Decision.IsDiscarded:
		t.releaseAdoptedRecord()
	case isStanding(t.record) && t.IsCancelled:
		t.withdrawRecord(t.anchor, t.record)
	case isStanding(t.record):
		t.checkReceiver()
	case t.IsCancelled && t.record == nil:
		t.result = NewResult(StatusSkipped, "", "the ledger does not have the cancelled move")
		t.checkAmbiguousCancellation()
	case t.IsCancelled:
		t.anchor.Binding.IsWithdrawn, t.anchor.Binding.ApplySequence = true, t.ApplySequence
		position := t.formatPosition(t.record.Index)
		t.result = NewResult(StatusSkipped, "", "its entry %s is %s", position, t.record.State)
		t.result.Position = position
	}
}

// releaseAdoptedRecord undoes the import's corrections of an entry that it has not sent, and then unbinds that.
func (t *task) releaseAdoptedRecord() {
	binding := &t.anchor.Binding
	if t.mayBeSentByLostImport(t.record) {
		t.result = NewResult(StatusWaiting, resolver.CodeConflict, "the row is discarded, but its entry %s stands, because "+
			"a restore has lost whether an import or an operator sent it; retract or reverse it, or keep it with %s",
			t.formatPosition(t.record.Index), resolver.FormatCommand(t.Latest, "--apply"))
		return
	}
	if binding.Amendment != "" {
		t.Move, t.isRequested = new(*t.Move), false
		t.Values = *binding.Adopted
		for field := range resolver.FieldCount {
			if binding.Applied.GetField(field) == "" {
				t.Values.SetField(field, "")
			}
		}
		if t.planCorrection(); t.operation != nil || (t.result != nil && t.result.Status != StatusSkipped) {
			return
		}
	}
	*binding, t.result = Binding{}, NewResult(StatusSkipped, "", "the row is discarded")
}

// findOwnProposal returns the import's proposal for binding that has not been confirmed, or nil.
func (t *task) findOwnProposal(binding *Binding) *custody.Record {
	if !binding.IsProposed {
		return nil
	}
	return t.FindPosition(binding.Amendment)
}

func isOpenEntry(record *custody.Record) bool {
	return record != nil && record.State == custody.StateOpen
}

func isRefused(proposal *custody.Record) bool {
	return proposal != nil && (proposal.State == custody.StateDeclined || proposal.State == custody.StateCancelled)
}

// rejectRefusedProposal sets the result of a move whose proposal must not be repeated without a decision.
func (t *task) rejectRefusedProposal(proposal *custody.Record) {
	t.holdUntilApplied(string(proposal.State), "the correction %s was %s",
		t.formatPosition(proposal.Index), proposal.State)
	t.result.Status = StatusRejected
}

func (t *task) closeProposal(entry *Entry, proposal *custody.Record) {
	t.planOperation(entry, purposeClose, custody.KindDeclineCorrection,
		&nerovav1.CustodyOperation{Container: t.DryRun.Container.Number, Reference: t.formatPosition(proposal.Index)})
}

func (t *task) withdrawRecord(entry *Entry, record *custody.Record) {
	container, target := &t.DryRun.Container, t.findCorrectionTarget(record)
	arguments, proposal := t.newCorrection(target, &resolver.Values{}), t.findOwnProposal(&entry.Binding)
	switch {
	case !t.isOwn(record):
		t.result = NewResult(StatusRejected, custody.CodeNotAuthorized, "%s reported the move %s", record.Origin,
			arguments.Reference)
	case record.State == custody.StateOpen:
		t.planOperation(entry, purposeWithdraw, custody.KindCancel,
			&nerovav1.CustodyOperation{Container: container.Number, ExpectedVersion: new(container.Version)})
	case record.Output.Action == custody.ActionMoved:
		t.planOperation(entry, purposeWithdraw, custody.KindRetract, arguments)
	case isOpenEntry(proposal) && proposal.Operation.Reverse:
		t.awaitAnswer(proposal)
	case isOpenEntry(proposal):
		t.closeProposal(entry, proposal)
	case isRefused(proposal) && proposal.Operation.Reverse && !t.isForced():
		t.rejectRefusedProposal(proposal)
	default:
		if t.checkReversalOrder(target); t.result == nil {
			arguments.Reverse = true
			t.planOperation(entry, purposeWithdraw, custody.KindCorrect, arguments)
		}
	}
}

// planCorrection merges the desired values into a standing entry.
func (t *task) planCorrection() {
	record, binding := t.record, &t.anchor.Binding
	if t.Hold != nil || !isStanding(record) || t.isAnnulled() {
		return
	}
	if record.State == custody.StateOpen {
		if !t.isAnswerTo(record) {
			t.awaitAnswer(record)
		}
		return
	}
	binding.IsWithdrawn = false
	actual, proposal := resolver.NewValues(&record.Event), t.findOwnProposal(binding)
	changed, conflicting, overridden := t.classifyDifferences(&actual)
	foreignProposal := t.findForeignProposal(changed)
	switch {
	case t.holdForDetachedAmendment(func(amendment *resolver.Fact) bool {
		if amendment.IsCancellation() { // The entry can be that of the reissue which has followed it.
			return changed != nil && cmp.Or(amendment.PreviousDocument, amendment.Document) == t.Creator.Document
		}
		return slices.ContainsFunc(changed, func(field resolver.Field) bool {
			return statesValue(amendment, &actual, field)
		})
	}):
	case isOpenEntry(proposal) && t.holdForDetachedAmendment(func(amendment *resolver.Fact) bool {
		return amendment.IsCancellation() == proposal.Operation.Reverse &&
			(proposal.Operation.Reverse || !t.includesCorrection(proposal))
	}):
	case isOpenEntry(proposal) && (proposal.Operation.Reverse || !t.includesCorrection(proposal) ||
		countStatedFields(proposal, changed...) < max(len(changed), 1)):
		if t.mayLackFact(proposal) { // A row that is held afterwards must not withdraw the proposal of a later one.
			t.checkEditedRow(&actual, changed)
		}
		if t.result == nil {
			t.closeProposal(t.anchor, proposal)
		}
	case isOpenEntry(proposal):
		t.awaitAnswer(proposal)
	case foreignProposal != nil:
		t.awaitAnswer(foreignProposal)
		t.result.Reason = foreignProposal.Origin + " has proposed the same correction, which this company must confirm"
	case changed == nil && t.maySupersedeUnsentRow():
		t.holdUntilApplied(resolver.CodeUnordered, "%s has the row's values, but a row with others was imported since a "+
			"restore lost their order; if this row is the older one, run %s", t.formatPosition(record.Index),
			resolver.FormatCommand(t.Latest, "--discard"))
	case changed == nil && conflicting == nil:
		t.acceptRecord(overridden)
	case t.Creator.Mode == importfile.ModeMovement && !t.isOwn(record) && t.beginsPresentCustody(record) &&
		t.event.Type != "LOAD":
		// The holder's own findings, such as damage at a discharge, become a movement, which needs no consent. The report of
		// a load is the terminal's, and so has none.
	case !record.EventAccess.IsReadable():
		t.rejectUnreadableRecord()
	case conflicting != nil:
		t.holdUntilApplied(CodeLedgerChanged, "%s from a correction outside the import, which %s keeps",
			t.describeFields(conflicting), resolver.FormatCommand(t.Latest, "--discard"))
	case isRefused(proposal) && !t.isForced() && t.repeatsProposal(proposal, changed):
		t.rejectRefusedProposal(proposal)
	default:
		if t.checkEditedRow(&actual, changed); t.result == nil {
			t.correctFields(changed)
		}
	}
}

func (t *task) rejectUnreadableRecord() {
	t.result = NewResult(StatusRejected, CodeDiffers, "this company cannot read the details of %s to compare them",
		t.formatPosition(t.record.Index))
	t.isFinal = true
}

// beginsPresentCustody reports whether record is the transfer by which the company now holds the container.
func (t *task) beginsPresentCustody(record *custody.Record) bool {
	_, receiver := record.GetParties()
	return receiver == t.Company && t.findCorrectionTarget(record).Index == t.getCustody().HolderChange.Index
}

// classifyDifferences returns the fields in which actual differs from the desired values, by who has changed them since
// they were last applied: the sender, both the sender and a correction outside the import, or only that correction.
func (t *task) classifyDifferences(actual *resolver.Values) (changed, conflicting, overridden []resolver.Field) {
	applied, proposal := &t.anchor.Binding.Applied, t.findOwnProposal(&t.anchor.Binding)
	// Only --apply proposes to replace an earlier correction, and that decision holds until the proposal is answered.
	isLatestProposal := isOpenEntry(proposal) &&
		!slices.ContainsFunc(t.record.CorrectedBy, func(index uint64) bool { return index > proposal.Index })
	for _, field := range t.Values.ListDifferences(actual) {
		switch isApplied := t.Values.HasEqualField(applied, field); {
		case isApplied && t.Values.GetField(field) == "":
		case actual.HasEqualField(applied, field) || (isLatestProposal && countStatedFields(proposal, field) > 0):
			changed = append(changed, field)
		case isApplied && (field != resolver.FieldEventType || !t.addsOutsidePartyToArrival(actual)):
			overridden = append(overridden, field)
		case t.isForced():
			changed = append(changed, field)
		default:
			conflicting = append(conflicting, field)
		}
	}
	// --apply sends the sender's new values. Only without any does it restore the overridden ones.
	if t.isForced() && changed == nil {
		return overridden, nil, nil
	}
	return changed, conflicting, overridden
}

// checkEditedRow holds a correction that may be outdated, or from a CSV row that may be another move or damaged by a
// spreadsheet.
func (t *task) checkEditedRow(actual *resolver.Values, changed []resolver.Field) {
	seals := t.Values.ListSeals()
	hasLostZeros := slices.ContainsFunc(actual.ListSeals(), func(seal string) bool {
		return !slices.Contains(seals, seal) && slices.Contains(seals, strings.TrimLeft(seal, "0"))
	})
	switch {
	case t.isForced():
	case slices.ContainsFunc(changed, func(field resolver.Field) bool { return t.mayUndoLostFact(actual, field) }):
		t.holdUntilApplied(resolver.CodeUnordered, "%s, and a restore has lost the order of its rows; if the row is the "+
			"older one, run %s", t.describeFields(changed), resolver.FormatCommand(t.Latest, "--discard"))
	case t.Latest.IsMessage():
	case hasLostZeros:
		t.holdUntilApplied(CodeDiffers, "%s, so a spreadsheet may have dropped leading zeros", t.describeFields(changed))
	case !t.HasKey && !resolver.HasTimeOfDay(t.Time) && t.Latest != t.Creator && t.hasMovedSince():
		t.result = NewResult(StatusWaiting, resolver.CodeMissingKey, "%s, but the container has moved since, and the "+
			"row has no key and no time of day; to correct that entry run %s, and for another move use --new-move",
			t.describeFields(changed), resolver.FormatCommand(t.Latest, "--apply"))
	}
}

// acceptRecord finishes a move that needs no correction. Corrections outside the import have replaced overridden.
func (t *task) acceptRecord(overridden []resolver.Field) {
	binding, position := &t.anchor.Binding, t.formatPosition(t.record.Index)
	binding.Applied, binding.Receiver, binding.ApplySequence = t.Values, t.findReceiver(), t.ApplySequence
	t.result = &nerovav1.ImportResult{Status: StatusSkipped, Action: t.record.Output.Action.String(), Position: position}
	if overridden != nil && t.record.CorrectedBy != nil && t.record.EventAccess.IsReadable() {
		t.result.Code = CodeSuperseded
		t.result.Reason = fmt.Sprintf("%s from a later correction; to restore the imported values, run %s",
			t.describeFields(overridden), resolver.FormatCommand(t.Latest, "--apply"))
	}
	if t.mayBeNextMove() {
		t.result = NewResult(StatusRejected, CodeAmbiguousRow, "the row equals the move %s, but the container has moved "+
			"since; if it is a new move, give it an id column or a time of day, or import it with --batch NAME", position)
		t.isFinal = true
	} else if load := t.findEarlierLoad(); load != nil {
		t.result = NewResult(StatusWaiting, CodeTransferOrder, "the move %s is in a custody that the earlier load %s has "+
			"ended; retract %[1]s, and run %[3]s",
			position, t.formatPosition(load.Index), resolver.FormatCommand(t.Latest, "--apply"))
	} else {
		t.checkArrivalsAfterLoad()
	}
}

func (t *task) correctFields(fields []resolver.Field) {
	var values resolver.Values
	var clearedNames []string
	for _, field := range fields {
		if values.SetField(field, t.Values.GetField(field)); values.GetField(field) == "" {
			clearedNames = append(clearedNames, field.String())
		}
	}
	if _, err := custody.ParseFields(clearedNames); err != nil {
		t.result = NewResult(StatusWaiting, CodeDiffers, "no remaining row of the move has its event type or time, which no "+
			"correction can remove from %s; import a row with that value, or run %s", t.formatPosition(t.record.Index),
			resolver.FormatCommand(t.Latest, "--discard"))
		return
	}
	target := t.findCorrectionTarget(t.record)
	if target != t.record {
		values.EventType = t.record.Event.Type // It selects the offer's event instead of the acceptance's.
	}
	arguments := t.newCorrection(target, &values)
	arguments.ClearFields = clearedNames
	t.planOperation(t.anchor, purposeCorrect, custody.KindCorrect, arguments)
}

func (t *task) describeFields(fields []resolver.Field) string {
	actual := resolver.NewValues(&t.record.Event)
	var parts []string
	for _, field := range fields {
		parts = append(parts, fmt.Sprintf("%s %.80q", field, actual.GetField(field)))
	}
	return t.formatPosition(t.record.Index) + " has " + strings.Join(parts, " and ")
}

// countStatedFields returns how many of fields correction sets or clears.
func countStatedFields(correction *custody.Record, fields ...resolver.Field) (count int) {
	values, clearedNames := resolver.NewValues(&correction.Operation.Event), correction.Operation.ClearedFields.ListNames()
	for _, field := range fields {
		if values.GetField(field) != "" || slices.Contains(clearedNames, field.String()) {
			count++
		}
	}
	return count
}

// includesCorrection reports whether the move has every value that correction states.
func (t *task) includesCorrection(correction *custody.Record) bool {
	values := resolver.NewValues(&correction.Operation.Event)
	return countStatedFields(correction, values.ListDifferences(&t.Values)...) == 0
}

// repeatsProposal reports whether proposal had the desired value of one of fields.
func (t *task) repeatsProposal(proposal *custody.Record, fields []resolver.Field) bool {
	values := resolver.NewValues(&proposal.Operation.Event)
	return countStatedFields(proposal, slices.DeleteFunc(slices.Clone(fields), func(field resolver.Field) bool {
		return !values.HasEqualField(&t.Values, field)
	})...) > 0
}

// isProposalFor reports whether record makes or proposes a correction or the reversal of target.
func isProposalFor(record, target *custody.Record) bool {
	return record.Operation.Kind == custody.KindCorrect && record.Output.Reference == target.Index
}

// findProposal returns the company's last proposal to correct or reverse record, or nil.
func (input *Input) findProposal(record *custody.Record) *custody.Record {
	target := input.findCorrectionTarget(record)
	return input.FindNewest(func(next *custody.Record) bool {
		return next.Origin == input.Company && next.Output.Action == custody.ActionCorrectionProposed &&
			isProposalFor(next, target)
	})
}

// findForeignProposal returns another company's open proposal that gives the move's entry the desired values of all of
// fields, or nil.
func (t *task) findForeignProposal(fields []resolver.Field) *custody.Record {
	if fields == nil {
		return nil
	}
	target := t.findCorrectionTarget(t.record)
	return t.FindNewest(func(next *custody.Record) bool {
		return next.Origin != t.Company && isOpenEntry(next) && isProposalFor(next, target) && !next.Operation.Reverse &&
			!slices.ContainsFunc(fields, func(field resolver.Field) bool {
				return !t.repeatsProposal(next, []resolver.Field{field})
			})
	})
}

// findCorrectionTarget returns the entry that a correction of record must name, which for an offer is its acceptance.
func (input *Input) findCorrectionTarget(record *custody.Record) *custody.Record {
	if action := record.Output.Action; action == custody.ActionOffered || action == custody.ActionRequested {
		if acceptance := input.FindNewest(func(next *custody.Record) bool {
			return next.Output.Action == custody.ActionAccepted && next.Output.Reference == record.Index
		}); acceptance != nil {
			return acceptance
		}
	}
	return record
}

func (t *task) newCorrection(target *custody.Record, values *resolver.Values) *nerovav1.CustodyOperation {
	arguments := NewArguments(t.DryRun.Container.Number, values)
	arguments.Reference = t.formatPosition(target.Index)
	switch giver, receiver := target.GetParties(); t.Company {
	case giver:
		arguments.Company = receiver
	case receiver:
		arguments.Company = giver
	}
	return arguments
}
