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
		isDisclosedAfterCommit(operation, config) {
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

// isEncryptedForPrefixOwner reports whether the readers of the payload of operation include the owner of the prefix.
// Otherwise, with the default visibility, that owner gets the key after the commit.
func isEncryptedForPrefixOwner(operation *custody.Operation, config *consortium.Config) bool {
	return operation.Visibility == custody.VisibilityInvolved && !isDisclosedAfterCommit(operation, config) &&
		!config.HasRuleVersion(consortium.RuleVersion5)
}

// addsPrefixOwner reports whether the owner of the container's prefix reads operation, which sender sends, for that
// reason alone. Before rule version 4, governance can end that ownership at once, so no lease covers it.
func addsPrefixOwner(operation *custody.Operation, sender string, config *consortium.Config) bool {
	return isEncryptedForPrefixOwner(operation, config) && operation.HasThirdPartyOwner(config, sender) &&
		!slices.Contains(operation.Readers, custody.FindPrefixOwner(config, operation.Container))
}

// readersDependOnOutcome reports whether the details of operation, which sender sends, need other readers if it commits
// than if it is rejected. A rejected entry is on the chain too, so the node must predict the outcome.
func readersDependOnOutcome(operation *custody.Operation, sender string, config *consortium.Config) bool {
	// The other party can be admitted before the commit.
	namesNonMember := operation.Company != "" && config.GetAnyMember(operation.Company) == nil
	return needsSealing(operation) && (namesNonMember || isCorrection(operation) ||
		hasUnnamedReaders(operation, config) || addsPrefixOwner(operation, sender, config))
}

// addContractChecks lets the contract of rule version 3 check what no confirmation has shown about operation, which is
// about to be encrypted for readers.
func (p *Preparer) addContractChecks(operation *custody.Operation, config *consortium.Config, readers []string) {
	if !config.HasRuleVersion(consortium.RuleVersion3) {
		return
	}
	isVersion4 := config.HasRuleVersion(consortium.RuleVersion4)
	operation.OmitsPrefixOwner, operation.DisclosesToInvolved, operation.PrefixOwnerID = false, false, 0
	switch {
	case operation.Visibility != custody.VisibilityInvolved:
	case isDisclosedAfterCommit(operation, config):
		operation.DisclosesToInvolved = true
	case config.HasRuleVersion(consortium.RuleVersion5):
		operation.DisclosesToInvolved = true
		if owner := custody.FindPrefixOwner(config, operation.Container); slices.Contains(readers, owner) &&
			owner != p.Opener.Company && owner != operation.Company {
			operation.PrefixOwnerID = config.GetMemberID(owner)
		}
	case operation.HasThirdPartyOwner(config, p.Opener.Company):
		if isVersion4 {
			operation.PrefixOwnerID = config.GetMemberID(custody.FindPrefixOwner(config, operation.Container))
		}
	case len(readers) >= len(config.Members) && config.Participants == nil:
	case !isVersion4:
		operation.OmitsPrefixOwner = operation.Company != ""
	case operation.Kind != custody.KindRegister:
		operation.PrefixOwnerID = config.GetMemberID(p.Opener.Company)
	}
}

// listReaders appends the members that can read the details of next, which sender sends, to the empty list readers.
func listReaders(readers []string, sender string, config *consortium.Config, next *item) []string {
	operation := &next.operation
	readers = append(append(readers, sender, next.namedCompany), operation.Readers...)
	if !isDisclosedAfterCommit(operation, config) && !next.isRejectionExpected {
		readers = append(append(readers, operation.Company), next.readers...)
		if isEncryptedForPrefixOwner(operation, config) {
			readers = append(readers, custody.FindPrefixOwner(config, operation.Container))
		}
	}
	return normalizeReaders(readers, config)
}

// checkReaderCount applies the limit of a grant to readers and to the prefix's owner, if that gets the key after
// the commit. A default correction is encrypted for all of them.
func checkReaderCount(next *item, config *consortium.Config, readers []string) error {
	if len(readers) != groupkey.MaxReaderCount || !next.operation.DisclosesToInvolved || next.isRejectionExpected {
		return nil // The grant checks a longer list.
	}
	withOwner := append(slices.Clone(readers), custody.FindPrefixOwner(config, next.operation.Container))
	return groupkey.CheckReaderCount(len(normalizeReaders(withOwner, config)))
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
			if next.readers = []string{giver}; kind == custody.KindMovement && p.hasRuleVersion3() {
				p.pinCustody(next, container, giver)
			}
			return err
		}
	case kind == custody.KindReceive, kind == custody.KindAccept, kind == custody.KindDecline:
		if !p.pinGiver(operation, container.Holder) {
			next.readers = []string{cmp.Or(prediction.Output.Counterparty, container.Holder)}
		}
	case kind != custody.KindMovement:
		next.readers = []string{cmp.Or(prediction.Output.Counterparty, container.Holder)}
	}
	return nil
}

// pinCustody keeps the holder's movement next out of a custody with another giver. Before rule version 5 the contract
// has no condition on the giver, so this then covers two cases: a receipt in the same request, and an open offer. A
// version on every movement would reject the holder's concurrent ones.
func (p *pass) pinCustody(next *item, container *custody.Container, giver string) {
	if p.hasRuleVersion5() {
		next.operation.GiverID = p.forecast.Clock.Config.GetMemberID(cmp.Or(giver, p.Opener.Company))
		if container.IsAfterReversal() {
			next.operation.HolderIndex = container.HolderIndex
		}
		return
	}
	if custody.IsForecastIndex(container.HolderIndex) {
		if transfer := &p.findItem(next, container.HolderIndex).operation; transfer.Company == "" &&
			(transfer.Kind == custody.KindReceive || transfer.Kind == custody.KindAccept) {
			p.pinGiver(transfer, container.GetGiver())
		}
	}
	if offer := container.Offer; offer.IsOpen(p.forecast.Clock) && !custody.IsForecastIndex(offer.Index) &&
		next.operation.ExpectedVersion == 0 {
		next.operation.ExpectedVersion, next.hasPinnedVersion = container.Version, true
	}
}

// pinGiver makes the report of a receipt, or the answer to an offer, concern only giver, because a later holder could
// not read it. It returns false if the rule version has no such condition.
func (p *pass) pinGiver(operation *custody.Operation, giver string) bool {
	isAnswer := operation.Kind != custody.KindReceive
	if isAnswer && !p.hasRuleVersion3() {
		return false
	}
	// Without AnswersOffer, Company could select a later request instead.
	operation.Company, operation.AnswersOffer = giver, isAnswer
	return true
}
