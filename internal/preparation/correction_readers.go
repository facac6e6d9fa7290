package preparation

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/service"
)

// chooseCorrectionReaders adds the parties of target, and by default also those who can read the corrected event.
func (p *pass) chooseCorrectionReaders(next *item, container *custody.Container, target *custody.HistoryEntry) error {
	operation := &next.operation
	next.readers = listParties(target)
	if operation.Visibility != custody.VisibilityInvolved {
		return nil
	}
	sources, err := p.forecast.ReadCorrectedSources(container, target, operation)
	if err == nil && mayMissRecipient(operation) {
		err = p.limitDisclosures(next, sources.Entries, 0)
	}
	if err != nil {
		return err
	}
	// The contract sees only the index of target, and not that of its offer, or the time of a late movement.
	next.omitsOperator = slices.ContainsFunc(sources.Entries,
		func(source custody.HistoryEntry) bool { return p.forecast.PrecedesOperator(&source) })
	readers, isSealed, err := p.listEventReaders(container, sources.Entries)
	if next.readers = append(next.readers, readers...); isSealed || err != nil {
		return err
	}
	isPublic, err := p.hasOnlyPublicDetails(sources)
	switch {
	case err != nil:
	case isPublic && operation.Kind == custody.KindCorrect && !operation.Reverse:
		operation.Visibility, next.isPublicByDefault = custody.VisibilityPublic, true
	case target.Output.Action == custody.ActionMoved:
		// The movement has no readers of its own, so they are those that it would have had with details.
		giver, err := p.findGiver(container, cmp.Or(target.GetEndingTransferIndex(), target.Index))
		next.readers = append(next.readers, p.forecast.SelectReadingGiver(container, giver, target))
		return err
	}
	return err
}

// listParties returns the companies that read every correction of entry.
func listParties(entry *custody.HistoryEntry) []string {
	if entry.Output.Action == custody.ActionRemarked {
		return []string{entry.Origin, entry.Output.Holder}
	}
	return []string{entry.Origin, entry.GetOtherParty()}
}

// findGiver returns the company that handed container to its holder of just before the entry at endIndex, or "".
func (p *pass) findGiver(container *custody.Container, endIndex uint64) (string, error) {
	holderChange, err := p.forecast.FindHolderChange(container, endIndex)
	giver, _ := holderChange.GetParties()
	return giver, err
}

// hasOnlyPublicDetails reports whether a sender has published details of an event that has no encrypted source, and no
// open proposal would add encrypted ones.
func (p *pass) hasOnlyPublicDetails(sources custody.EventSources) (bool, error) {
	if slices.ContainsFunc(sources.Proposals, func(entry custody.HistoryEntry) bool { return hasSealedDetails(&entry) }) {
		return false, nil
	}
	for _, source := range sources.Entries {
		if source.Operation.Event.HasDetails() {
			// Under rule version 1 the sender had no choice, so that entry does not publish later details.
			config, err := p.forecast.GetConfig(source.Index)
			if err != nil || config.HasRuleVersion(consortium.RuleVersion2) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// listEventReaders returns the members that read each of sources that is encrypted, and those to which one of them has
// disclosed the event. isSealed is false if none is encrypted.
func (p *pass) listEventReaders(
	container *custody.Container, sources []custody.HistoryEntry,
) (readers []string, isSealed bool, err error) {
	// A disclosure of the event has the key of one of disclosable, whereas that of a later correction need not.
	var disclosable []*custody.HistoryEntry
	for index := range sources {
		source := &sources[index]
		if !hasSealedDetails(source) {
			continue
		}
		sourceReaders, err := p.listEntryReaders(container, source)
		if err != nil {
			return nil, true, err
		}
		if !isSealed || !isCorrection(&source.Operation) {
			disclosable = append(disclosable, source)
		}
		if !isSealed {
			readers, isSealed = sourceReaders, true
			continue
		}
		readers = slices.DeleteFunc(readers, func(name string) bool { return !slices.Contains(sourceReaders, name) })
	}
	for _, source := range disclosable {
		// The disclosures that complete the default visibility are no choice of a reader.
		involved, err := p.listInvolvedRecipients(container, source)
		if err != nil {
			return nil, true, err
		}
		if readers, err = p.appendRecipients(readers, container, source, involved); err != nil {
			return nil, true, err
		}
	}
	return readers, isSealed, nil
}

// listEntryReaders returns the members that read the encrypted entry by its grant or by a disclosure, which can still
// be pending. Only a reader's disclosure counts, because any member can record one with a wrong key.
func (p *pass) listEntryReaders(container *custody.Container, entry *custody.HistoryEntry) ([]string, error) {
	if entry.Access == custody.AccessUnavailable && len(entry.Operation.Readers) == 0 {
		return nil, fmt.Errorf("%w: the readers of an entry that forms the event cannot be read at present",
			service.ErrUnavailable)
	}
	involved, err := p.listInvolvedRecipients(container, entry)
	if err != nil {
		return nil, err
	}
	return p.appendRecipients(slices.Concat(listParties(entry), entry.Operation.Readers, involved), container, entry, nil)
}

// listInvolvedRecipients returns the companies to which the default visibility discloses entry after its commit.
func (p *pass) listInvolvedRecipients(container *custody.Container, entry *custody.HistoryEntry) ([]string, error) {
	if !entry.Operation.DisclosesToInvolved {
		return nil, nil
	}
	config, configErr := p.forecast.GetConfig(entry.Index)
	assigned, err := p.forecast.FindOperatorAt(container.Number, entry.Index)
	if err = cmp.Or(configErr, err); err != nil {
		return nil, err
	}
	operator := cmp.Or(assigned, custody.FindPrefixOwner(config, container.Number))
	// The prefixes of participants can change within the epoch of config, and the contract can omit the operator.
	if isRecipient, err := p.forecast.IsDisclosedBySender(entry, operator); err != nil {
		return nil, err
	} else if !isRecipient {
		operator = ""
	}
	if entry.Origin != entry.Output.Holder || !entry.Operation.Kind.IsDisclosedAfterCommit() {
		return []string{operator}, nil
	}
	giver, err := p.findGiver(container, entry.Index)
	return []string{operator, p.forecast.SelectReadingGiver(container, giver, entry)}, err
}

// appendRecipients is custody.Forecast.AppendRecipients with a normalized result.
func (p *pass) appendRecipients(
	readers []string, container *custody.Container, entry *custody.HistoryEntry, ignored []string,
) ([]string, error) {
	readers, err := p.forecast.AppendRecipients(readers, container, entry, ignored)
	return normalizeReaders(readers, p.forecast.Clock.Config), err
}

// mayAddReaders reports whether operation is a correction that names readers, or is public and has no details.
func mayAddReaders(operation *custody.Operation) bool {
	return operation.Kind == custody.KindCorrect &&
		(len(operation.Readers) > 0 || operation.Visibility == custody.VisibilityPublic && !operation.Event.HasDetails())
}

// checkCorrectionReaders refuses next, which mayAddReaders, if it changes nothing or has a reader that
// cannot read target. Its sender would believe that it has added a reader.
func (p *pass) checkCorrectionReaders(next *item, container *custody.Container, target *custody.HistoryEntry) error {
	operation := &next.operation
	refusal := fmt.Errorf("%w: transaction %d: readers and visibility apply only to a correction's own details; "+
		"add a reader of the corrected entry with disclose, or send it a receipt", service.ErrInvalid, next.offset)
	if operation.Event.Type == "" && operation.Event.Time.IsZero() && !operation.Event.HasDetails() &&
		operation.ClearedFields == 0 && !operation.Reverse {
		return refusal
	}
	sources, err := p.forecast.ReadCorrectedSources(container, target, operation)
	if err != nil {
		return err
	}
	readers, isSealed, err := p.listEventReaders(container, sources.Entries)
	readers = append(readers, listParties(target)...)
	if custody.IsForecastIndex(target.Index) && target.Operation.Visibility == custody.VisibilityInvolved {
		readers = append(readers, p.forecast.GetOperator(container))
	}
	isNew := func(reader string) bool { return !slices.Contains(readers, reader) }
	if err == nil && isSealed &&
		(operation.Visibility == custody.VisibilityPublic || slices.ContainsFunc(operation.Readers, isNew)) {
		return refusal
	}
	return err
}
