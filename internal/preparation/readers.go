package preparation

import (
	"cmp"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
)

func needsSealing(operation *custody.Operation) bool {
	return operation.Event.HasDetails() && operation.Visibility != custody.VisibilityPublic
}

// hasSealedDetails also covers an operation of the same request, which is still in plain text.
func hasSealedDetails(entry *custody.HistoryEntry) bool {
	return entry.Operation.Envelope.IsPresent() || (custody.IsForecastIndex(entry.Index) && needsSealing(&entry.Operation))
}

// concernsEntry reports whether the parties of operation are those of an earlier entry.
func concernsEntry(operation *custody.Operation) bool {
	return isCorrection(operation) || operation.Kind == custody.KindDeclineCorrection
}

// hasUnnamedReaders reports whether the container can add a reader to those that operation names.
func hasUnnamedReaders(operation *custody.Operation, config *consortium.Config) bool {
	if operation.Company != "" || operation.Kind == custody.KindRegister || !needsSealing(operation) ||
		operation.Kind.IsDisclosedAfterCommit() {
		return false
	}
	for member := range config.VisitActiveMembers {
		if !slices.Contains(operation.Readers, member.Name) {
			return true
		}
	}
	return false
}

// namesInactiveCompany reports whether operation names a company that is no active member of config. Governance can add
// such a company or replace its key without readiness statements, so no lease covers it.
func namesInactiveCompany(operation *custody.Operation, config *consortium.Config) bool {
	isInactive := func(name string) bool { return name != "" && !config.IsActiveMember(name) }
	return isInactive(operation.Company) || slices.ContainsFunc(operation.Readers, isInactive)
}

// readersDependOnOutcome reports whether the details of operation need other readers if it commits than if it is
// rejected. A rejected entry is on the chain too, so the node must predict the outcome.
func readersDependOnOutcome(operation *custody.Operation, config *consortium.Config) bool {
	// The other party can be admitted before the commit.
	namesNonMember := operation.Company != "" && config.GetAnyMember(operation.Company) == nil
	return needsSealing(operation) && (namesNonMember || isCorrection(operation) || hasUnnamedReaders(operation, config))
}

// getExpectedOperator returns the company that is likely to be the operator at the commit. The contract decides that.
func (i *item) getExpectedOperator(config *consortium.Config) string {
	if i.operator != "" {
		return i.operator
	}
	return custody.FindPrefixOwner(config, i.operation.Container)
}

// requestDisclosures makes the contract queue the automatic disclosures of next, which is about to be encrypted for
// readers. The operator gets the key after the commit, unless it is one of those.
func (p *Preparer) requestDisclosures(next *item, config *consortium.Config, readers []string) {
	operation := &next.operation
	operation.OmitsPrefixOwner, operation.PrefixOwnerID = false, 0
	operation.DisclosesToInvolved = operation.Visibility == custody.VisibilityInvolved && !next.omitsOperator
	if !operation.DisclosesToInvolved || operation.Kind.IsDisclosedAfterCommit() {
		return
	}
	if operator := next.getExpectedOperator(config); slices.Contains(readers, operator) &&
		operator != p.Opener.Company && operator != operation.Company {
		operation.PrefixOwnerID = config.GetMemberID(operator)
	}
}

// listReaders appends the members that can read the details of next, which sender sends, to the empty list readers.
func listReaders(readers []string, sender string, config *consortium.Config, next *item) []string {
	operation := &next.operation
	readers = append(append(readers, sender, next.namedCompany), operation.Readers...)
	if !operation.Kind.IsDisclosedAfterCommit() && !next.isRejectionExpected {
		readers = append(append(readers, operation.Company), next.readers...)
	}
	return normalizeReaders(readers, config)
}

// checkReaderCount applies the limit of a grant to readers and to the operator, if that gets the key after
// the commit. A default correction is encrypted for all of them.
func checkReaderCount(next *item, config *consortium.Config, readers []string) error {
	if len(readers) != groupkey.MaxReaderCount || !next.operation.DisclosesToInvolved || next.isRejectionExpected {
		return nil // The grant checks a longer list.
	}
	withOperator := append(slices.Clone(readers), next.getExpectedOperator(config))
	return groupkey.CheckReaderCount(len(normalizeReaders(withOperator, config)))
}

// normalizeReaders sorts readers, and removes repetitions and the names of no member.
func normalizeReaders(readers []string, config *consortium.Config) []string {
	slices.Sort(readers)
	return slices.DeleteFunc(slices.Compact(readers), func(name string) bool { return config.GetAnyMember(name) == nil })
}

// chooseReaders adds the other party of an operation that names none, and that can commit. container is the state
// before the operation.
func (p *pass) chooseReaders(next *item, container *custody.Container, prediction *custody.Prediction) error {
	operation := &next.operation
	isHolder := container.Holder == p.Opener.Company
	switch kind := operation.Kind; {
	case operation.IsLateMovement():
	case isHolder && (kind == custody.KindMovement || kind == custody.KindRemark):
		if operation.Visibility == custody.VisibilityInvolved && next.readers == nil {
			giver, err := p.forecast.FindPreviousHolder(container)
			if next.readers = []string{p.forecast.SelectReadingGiver(container, giver, nil)}; kind == custody.KindMovement {
				p.pinCustody(operation, container, giver)
			}
			return err
		}
	case kind == custody.KindReceive, kind == custody.KindAccept, kind == custody.KindDecline:
		// A later holder could not read it. Without AnswersOffer, Company could select a later request instead.
		operation.Company, operation.AnswersOffer = container.Holder, kind != custody.KindReceive
	case kind != custody.KindMovement:
		next.readers = []string{cmp.Or(prediction.Output.Counterparty, container.Holder)}
	}
	return nil
}

// pinCustody keeps the holder's movement out of a custody with another giver.
func (p *pass) pinCustody(movement *custody.Operation, container *custody.Container, giver string) {
	movement.GiverID = p.forecast.Clock.Config.GetMemberID(cmp.Or(giver, p.Opener.Company))
	if container.IsAfterReversal() {
		movement.HolderIndex = container.HolderIndex
	}
}
