package preparation

import (
	"cmp"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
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

// addsPrefixOwner reports whether the owner of the container's prefix reads operation, which sender sends, for that
// reason alone. Before rule version 4, governance can end that ownership at once, so no lease covers it.
func addsPrefixOwner(operation *custody.Operation, sender string, config *consortium.Config) bool {
	return operation.Visibility == custody.VisibilityInvolved && operation.HasThirdPartyOwner(config, sender) &&
		!isDisclosedAfterCommit(operation, config) &&
		!slices.Contains(operation.Readers, custody.FindPrefixOwner(config, operation.Container))
}

// addContractChecks lets the contract of rule version 3 check what no confirmation has shown about operation, which is
// about to be encrypted for readerCount members.
func (p *Preparer) addContractChecks(operation *custody.Operation, config *consortium.Config, readerCount int) {
	if !config.HasRuleVersion(consortium.RuleVersion3) {
		return
	}
	isVersion4 := config.HasRuleVersion(consortium.RuleVersion4)
	operation.OmitsPrefixOwner, operation.DisclosesToInvolved, operation.PrefixOwnerID = false, false, 0
	switch {
	case operation.Visibility != custody.VisibilityInvolved:
	case isDisclosedAfterCommit(operation, config):
		operation.DisclosesToInvolved = true
	case operation.HasThirdPartyOwner(config, p.Opener.Company):
		if isVersion4 {
			operation.PrefixOwnerID = config.GetMemberID(custody.FindPrefixOwner(config, operation.Container))
		}
	case readerCount >= len(config.Members) && config.Participants == nil:
	case !isVersion4:
		operation.OmitsPrefixOwner = operation.Company != ""
	case operation.Kind != custody.KindRegister:
		operation.PrefixOwnerID = config.GetMemberID(p.Opener.Company)
	}
}

// listReaders appends the members that can read the details of next, which sender sends, to the empty list readers.
func listReaders(readers []string, sender string, config *consortium.Config, next *item) []string {
	operation := &next.operation
	readers = append(append(readers, sender, operation.Company), operation.Readers...)
	if !isDisclosedAfterCommit(operation, config) {
		readers = append(readers, next.readers...)
		if operation.Visibility == custody.VisibilityInvolved {
			readers = append(readers, custody.FindPrefixOwner(config, operation.Container))
		}
	}
	slices.Sort(readers)
	return slices.DeleteFunc(slices.Compact(readers), func(name string) bool { return config.GetAnyMember(name) == nil })
}

// transientCodes reject an operation that does concern the holder, for a cause that can end while the container keeps
// its version. No condition can keep such an operation from committing.
var transientCodes = []string{
	custody.CodeOnHold, custody.CodeOfferOpen, custody.CodeNoAgreement, custody.CodeTooManyEntries,
	custody.CodeTooManyHolds, custody.CodeAlreadyApproved,
}

// pinRejection adds the conditions under which operation, which container rejects with code, stays rejected if another
// entry overtakes it. It must not commit, because its other party is no reader.
func (p *pass) pinRejection(operation *custody.Operation, container *custody.Container, code string) {
	if p.hasRuleVersion3() {
		operation.IsRejectionExpected = true
		return
	}
	kind := operation.Kind
	if kind == custody.KindHold || kind == custody.KindRelease || kind == custody.KindRemark {
		return // These take no condition.
	}
	operation.ExpectedVersion = cmp.Or(operation.ExpectedVersion, container.Version)
	if container.Holder == "" {
		// A new container has version 0, which would mean no condition.
		operation.ExpectedVersion = math.MaxUint32
	}
	if code == custody.CodeStaleEvent && kind != custody.KindMovement {
		operation.EarliestTime = max(operation.EarliestTime, container.GetEarliestTime(p.forecast.Clock))
	}
}

// pinCorrection is pinRejection for next, which concerns no entry of which the sender is a party.
func (p *pass) pinCorrection(next *item) {
	switch operation := &next.operation; {
	case p.hasRuleVersion3():
		operation.IsRejectionExpected = true
	case operation.Reference == 0:
		// A correction takes no version, but no transfer has the sender as its other party.
		next.readers, operation.Company = []string{operation.Company}, p.Opener.Company
	}
}

// chooseReaders adds the other party of an operation that names none. The readers can decrypt a rejected entry too, so
// a company is added only if the operation is going to concern it. container is the state before the operation.
func (p *pass) chooseReaders(next *item, container *custody.Container, prediction *custody.Prediction) error {
	operation := &next.operation
	if prediction.Code == custody.CodeFutureEvent {
		// The event time may be admissible by the commit.
		undated := *operation
		undated.Event.Time = custody.EventTime{}
		later, err := p.forecast.Predict(p.Opener.Company, &undated)
		if err != nil {
			return err
		}
		prediction = &later
	}
	isHolder := container.Holder == p.Opener.Company
	switch kind := operation.Kind; {
	case operation.IsLateMovement():
	case isHolder && (kind == custody.KindMovement || kind == custody.KindRemark):
		if operation.Visibility == custody.VisibilityInvolved && next.readers == nil {
			giver, err := p.forecast.FindPreviousHolder(container)
			next.readers = []string{giver}
			return err
		}
	case !prediction.IsCommitted() && !slices.Contains(transientCodes, prediction.Code):
		p.pinRejection(operation, container, prediction.Code)
	case kind == custody.KindReceive:
		// The report must not take the container from a later holder, which could not read it.
		operation.Company = container.Holder
	case (kind == custody.KindAccept || kind == custody.KindDecline) && p.hasRuleVersion3():
		// The same holds for an answer. Without AnswersOffer, Company could select a later request instead.
		operation.Company, operation.AnswersOffer = container.Holder, true
	case kind != custody.KindMovement:
		next.readers = []string{cmp.Or(prediction.Output.Counterparty, container.Holder)}
	}
	return nil
}

// chooseCorrectionReaders adds the parties of target, and by default also those who can read it.
func (p *pass) chooseCorrectionReaders(next *item, container *custody.Container, target *custody.HistoryEntry) error {
	operation := &next.operation
	next.readers = []string{target.Origin, target.GetOtherParty()}
	if target.Output.Action == custody.ActionRemarked {
		next.readers = append(next.readers, target.Output.Holder)
	}
	if operation.Visibility != custody.VisibilityInvolved {
		return nil
	}
	sources, err := p.listEventSources(operation, target)
	if err != nil {
		return err
	}
	hasPublicDetails, hasSealedSource := false, false
	for _, source := range sources {
		next.readers = append(next.readers, source.Operation.Readers...)
		if hasSealedDetails(&source) {
			hasSealedSource = true
			if err := p.addDisclosureRecipients(next, container, &source); err != nil {
				return err
			}
		} else if source.Operation.Event.HasDetails() {
			// Under rule version 1 the sender had no choice, so that entry does not publish later details.
			config, err := p.forecast.GetConfig(source.Index)
			if err != nil {
				return err
			}
			hasPublicDetails = hasPublicDetails || config.HasRuleVersion(consortium.RuleVersion2)
		}
	}
	switch {
	case hasSealedSource:
	case hasPublicDetails && operation.Kind == custody.KindCorrect && !operation.Reverse:
		operation.Visibility = custody.VisibilityPublic
	case target.Output.Action == custody.ActionMoved:
		// The movement has no readers of its own, so they are those that it would have had with details.
		holderChange, err := p.forecast.FindHolderChange(container, cmp.Or(target.GetEndingTransferIndex(), target.Index))
		giver, _ := holderChange.GetParties()
		next.readers = append(next.readers, giver)
		return err
	}
	return nil
}

// listEventSources returns, with their readers, the entries that form the event of target which operation concerns.
func (p *pass) listEventSources(
	operation *custody.Operation, target *custody.HistoryEntry,
) ([]custody.HistoryEntry, error) {
	opened, err := p.forecast.GetEntry(operation.Container, target.Index)
	if err != nil || target.Output.Action != custody.ActionAccepted {
		return []custody.HistoryEntry{opened}, err
	}
	offer, err := p.forecast.GetEntry(operation.Container, target.Output.Reference)
	switch offerType, acceptedType := offer.Operation.Event.Type, opened.Operation.Event.Type; {
	case offerType == "" || acceptedType == "" || offerType == acceptedType:
		return []custody.HistoryEntry{opened, offer}, err
	case offerType == operation.Event.Type:
		return []custody.HistoryEntry{offer}, err
	}
	return []custody.HistoryEntry{opened}, err
}
