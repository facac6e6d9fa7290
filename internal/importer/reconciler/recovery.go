package reconciler

import (
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// An offline recovery loses the newest shared entries, but not the bindings that include them. A binding then returns
// to what the remaining entries show, so that the move's facts send the rest again.

// hasLostAmendment reports whether a recovery has lost the amendment of binding, or its confirmation.
func (p *planner) hasLostAmendment(binding *Binding) bool {
	if binding.Amendment == "" || len(p.Config.Recoveries) == 0 {
		return false
	}
	amendment := p.FindPosition(binding.Amendment)
	return p.parseIndex(binding.Amendment) == 0 ||
		(!binding.IsProposed && (isOpenEntry(amendment) || isRefused(amendment)))
}

// rebindRestoredEntry binds entry to an earlier entry of its move that stands again, if a recovery has lost that one's
// withdrawal and its replacement.
func (t *task) rebindRestoredEntry(entry *Entry) {
	if entry.Binding.Position == "" || t.parseIndex(entry.Binding.Position) != 0 {
		return
	}
	for position := range strings.FieldsSeq(entry.WithdrawnPositions) {
		if record := t.FindMove(position); isStanding(record) {
			_, receiver := record.GetParties()
			entry.Binding = Binding{Position: position, Receiver: receiver, ApplySequence: entry.Binding.ApplySequence}
			t.revertBinding(&entry.Binding, record)
		}
	}
}

// revertBinding removes the lost amendments of record from binding. It keeps the company's last proposal if that is
// open again and a fact states it, or if only its confirmation is lost.
func (t *task) revertBinding(binding *Binding, record *custody.Record) {
	actual, facts := resolver.NewValues(&record.Event), t.listPossibleCauses()
	versions := t.listVersionsWith(record, func(correction *custody.Record) bool {
		return correction.Output.Action != custody.ActionCorrectionProposed || correction.State == custody.StateConfirmed
	})
	for _, field := range binding.Applied.ListDifferences(&actual) {
		value, isStated := findLastImportedValue(facts, versions, field)
		if !isStated && binding.Adopted != nil {
			value = binding.Adopted.GetField(field)
		}
		binding.Applied.SetField(field, value)
	}
	proposal := t.FindPosition(binding.Amendment)
	if last := t.findProposal(record); proposal == nil && isOpenEntry(last) && canHaveProposed(facts, last) {
		proposal = last
	}
	binding.Amendment, binding.IsProposed = "", proposal != nil
	if binding.IsWithdrawn = binding.IsWithdrawn && !isStanding(record); proposal != nil {
		binding.Amendment = t.formatPosition(proposal.Index)
	}
}

// listPossibleCauses returns the facts of the move, and of the cancelled moves whose entry it can have taken over as a
// reissue, in the order of their arrival.
func (t *task) listPossibleCauses() (facts []*resolver.Fact) {
	for _, other := range t.tasks {
		if other == t || (other.IsCancelled && other.event.Type == t.event.Type && other.anchor.Binding.Position == "") {
			for _, entry := range other.entries {
				facts = append(facts, &entry.Fact)
			}
		}
	}
	slices.SortStableFunc(facts, func(left, right *resolver.Fact) int { return left.Sequence - right.Sequence })
	return facts
}

// canHaveProposed reports whether facts state each value of proposal, or call for the reversal that it proposes.
func canHaveProposed(facts []*resolver.Fact, proposal *custody.Record) bool {
	if proposal.Operation.Reverse {
		return slices.ContainsFunc(facts, func(fact *resolver.Fact) bool {
			return fact.IsCancellation() || fact.Decision.IsDiscarded || fact.OperatorCode != facts[0].OperatorCode ||
				fact.Receiver != facts[0].Receiver
		})
	}
	values := resolver.NewValues(&proposal.Operation.Event)
	for field := range resolver.FieldCount {
		if countStatedFields(proposal, field) > 0 &&
			!slices.ContainsFunc(facts, func(fact *resolver.Fact) bool { return canSendValue(fact, &values, field) }) {
			return false
		}
	}
	return true
}

// findLastImportedValue returns the last value of field in versions that facts, in their order, can have sent. Any
// later one is from a correction outside the import.
func findLastImportedValue(
	facts []*resolver.Fact, versions []resolver.Values, field resolver.Field,
) (value string, isStated bool) {
	previous := resolver.Values{}
	for _, version := range versions {
		index := slices.IndexFunc(facts, func(fact *resolver.Fact) bool { return canSendValue(fact, &version, field) })
		if index >= 0 && !version.HasEqualField(&previous, field) {
			value, isStated, facts = version.GetField(field), true, facts[index+1:]
		}
		previous = version
	}
	return value, isStated
}

// canSendValue reports whether fact states the value of field in values, or removes the field if that is empty. An
// original removes what it lacks if it is a reissue.
func canSendValue(fact *resolver.Fact, values *resolver.Values, field resolver.Field) bool {
	return !fact.IsCancellation() && statesValue(fact, values, field) &&
		(values.GetField(field) != "" || (fact.IsMessage() && fact.Function != importfile.FunctionChange) ||
			slices.Contains(strings.Fields(fact.ClearedFields), field.String()))
}
