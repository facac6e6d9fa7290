package reconciler

import (
	"cmp"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// No correction changes the receiver of a transfer, so a move with a new one needs a reversal and a new entry.

// findOperator returns the member that the move names as the container's operator, or "".
func (t *task) findOperator() string {
	if code := strings.ToLower(t.OperatorCode); t.Operator == "" && t.Config.IsActiveMember(code) {
		return code
	}
	return t.Operator
}

// findReceiver returns the member to which a handoff row or a load gives the container, or "".
func (t *task) findReceiver() string {
	switch {
	case t.Creator.Mode == importfile.ModeHandoff:
		return t.Receiver
	case t.isReportOf("LOAD"):
		return cmp.Or(t.findOperator(), t.Receiver)
	}
	return ""
}

func (t *task) rejectUnknownOperator() {
	t.result = NewResult(StatusRejected, custody.CodeUnknownCompany,
		"no member is known for the operator %.40q; name it with --party CODE=MEMBER or --to MEMBER", t.OperatorCode)
}

// hasOtherReceiver reports whether the move has a new receiver, which its entry lacks.
func (t *task) hasOtherReceiver() bool {
	receiver := t.findReceiver()
	_, actual := t.record.GetParties()
	return receiver != "" && receiver != t.anchor.Binding.Receiver && receiver != cmp.Or(actual, t.record.Origin)
}

// hasOtherOperatorThanRow reports whether the move joins a handoff row and a message, and the message or its entry
// names another receiver than the row.
func (t *task) hasOtherOperatorThanRow() bool {
	isStatingMessage := func(fact *resolver.Fact) bool { return fact.IsMessage() && !fact.Decision.IsDiscarded }
	if t.IsCancelled || t.Creator.Mode != importfile.ModeHandoff || !slices.ContainsFunc(t.Facts, isStatingMessage) {
		return false
	}
	hasOtherDefault := t.findOperator() == "" && slices.ContainsFunc(t.Facts, func(fact *resolver.Fact) bool {
		return isStatingMessage(fact) && !slices.Contains(t.Superseded, fact) &&
			cmp.Or(fact.Options.DefaultReceiver, t.Receiver) != t.Receiver
	})
	return hasOtherDefault || cmp.Or(t.findOperator(), t.Receiver) != t.Receiver ||
		(t.anchor.Fact.IsMessage() && isStanding(t.record) && t.hasOtherReceiver())
}

// isKeptAfterLoad reports whether the move's entry is a movement, after which the company still holds a container that
// is not known to be its own.
func (t *task) isKeptAfterLoad() bool {
	container := &t.DryRun.Container
	return t.isOwnMovement(t.record) && container.HolderIndex < t.record.Index &&
		t.DryRun.GetOperator() != t.Company
}

// checkReceiver withdraws a standing entry with the wrong receiver, after which the move is a new one.
func (t *task) checkReceiver() {
	first := &t.anchor.Fact
	switch isAdopted := t.anchor.Binding.Receiver == "" && (t.Latest == t.Creator || !first.IsMessage()); {
	case t.isReportOf("LOAD") && t.findReceiver() == "" && (t.isKeptAfterLoad() ||
		(first.OperatorCode != "" && t.OperatorCode != "" && !strings.EqualFold(t.OperatorCode, first.OperatorCode))):
		t.rejectUnknownOperator()
	case !t.hasOtherReceiver():
	case t.holdForDetachedAmendment(func(amendment *resolver.Fact) bool {
		return amendment.OperatorCode != "" && !strings.EqualFold(amendment.OperatorCode, t.OperatorCode)
	}):
	case isAdopted && !t.isForced() && !t.anchor.Binding.IsProposed:
		t.holdUntilApplied(CodeDiffers, "the load %s has another receiver", t.formatPosition(t.record.Index))
	case t.runChecks((*task).checkManualCorrections):
		t.withdrawRecord(t.anchor, t.record)
	}
}

// listManualCorrections returns the fields of the company's entry that were set outside the import. An entry that
// replaces it keeps those that the sender has not changed since.
func (t *task) listManualCorrections() []resolver.Field {
	if t.record == nil || !t.isOwn(t.record) || !t.record.EventAccess.IsReadable() {
		return nil
	}
	actual := resolver.NewValues(&t.record.Event)
	return append(slices.DeleteFunc(t.Values.ListDifferences(&actual), func(field resolver.Field) bool {
		return actual.HasEqualField(&t.anchor.Binding.Applied, field)
	}), t.listConvertedCorrections(&actual)...)
}

// listConvertedCorrections returns the fields whose desired value is from another company's correction of the entry,
// which has actual. A change in a record of format 1 or 2 has taken the values that it lacked from the ledger.
func (t *task) listConvertedCorrections(actual *resolver.Values) (fields []resolver.Field) {
	if t.Creator.Legacy == "" || t.Creator.Function != importfile.FunctionChange {
		return nil
	}
	for field := range resolver.FieldCount {
		isSent := func(sent *custody.Record) bool { return t.repeatsProposal(sent, []resolver.Field{field}) }
		isStated := func(fact *resolver.Fact) bool { return fact.Legacy == "" && statesValue(fact, actual, field) }
		if actual.GetField(field) != "" && actual.HasEqualField(&t.Values, field) &&
			!slices.ContainsFunc(t.listStatements(field), isSent) && !slices.ContainsFunc(t.Facts, isStated) {
			fields = append(fields, field)
		}
	}
	return fields
}

// findLastSentValue returns the value that the company last gave to field of the move's entry, or "".
func (t *task) findLastSentValue(field resolver.Field) string {
	statements := t.listStatements(field)
	if statements == nil {
		return ""
	}
	return new(resolver.NewValues(&statements[0].Operation.Event)).GetField(field)
}

// checkManualCorrections holds a new receiver, which would read a correction that was agreed with the former one.
func (t *task) checkManualCorrections() {
	fields, proposal := t.listManualCorrections(), t.findOwnProposal(&t.anchor.Binding)
	switch {
	case len(fields) == 0:
	case t.isForced():
		t.anchor.Binding.ApprovedReader = t.findReceiver()
	case proposal == nil || !proposal.Operation.Reverse:
		t.holdUntilApplied(CodeLedgerChanged, "%s from a correction outside the import, which the handoff to %s would keep",
			t.describeFields(fields), t.findReceiver())
	}
}

// keepManualCorrections adds the manual corrections of the withdrawn entry to the values of its replacement. A new
// receiver gets them only by a decision on the hold of checkManualCorrections.
func (t *task) keepManualCorrections() {
	fields, binding := t.listManualCorrections(), &t.anchor.Binding
	if len(fields) == 0 {
		return
	}
	isKept := !binding.IsWithdrawn
	if t.hasOtherReceiver() {
		isKept = binding.ApprovedReader == t.findReceiver()
	}
	values, actual := t.Values, resolver.NewValues(&t.record.Event)
	if !isKept {
		for _, field := range t.listConvertedCorrections(&actual) {
			values.SetField(field, t.findLastSentValue(field))
		}
		t.senderValues = new(t.Values)
		t.setValues(values)
		return
	}
	for _, field := range fields {
		if t.Values.HasEqualField(&binding.Applied, field) {
			values.SetField(field, actual.GetField(field))
		}
	}
	t.senderValues = new(t.Values)
	t.setValues(values)
}
