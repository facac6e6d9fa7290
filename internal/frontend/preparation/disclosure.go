package preparation

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
)

// isDisclosedAfterCommit reports whether operation is encrypted only for the readers that it names.
func isDisclosedAfterCommit(operation *custody.Operation, config *consortium.Config) bool {
	return operation.Kind.IsDisclosedAfterCommit() && config.HasRuleVersion(consortium.RuleVersion4)
}

// prepareDisclosure adds the keys that the company has of the entries that form the event at the reference of next.
// The contract rejects a disclosure without keys.
func (p *pass) prepareDisclosure(next *item, container *custody.Container) error {
	operation, keyring := &next.operation, p.query.GetProgress().Keyring
	if !keyring.Config.HasRuleVersion(consortium.RuleVersion4) {
		return fmt.Errorf("%w: transaction %d: disclose needs rule version 4, but the consortium runs rule version %d; "+
			"send the recipient a receipt that discloses the entry", service.ErrInvalid, next.offset, keyring.Config.Version)
	}
	if len(operation.DisclosedKeys) > 0 || operation.ReaderRole != 0 ||
		keyring.Config.GetAnyMember(operation.Company) == nil {
		return nil
	}
	sources, err := p.forecast.ReadEventSources(container, operation.Reference)
	if errors.Is(err, custody.ErrHistoryTooLong) {
		return fmt.Errorf("%w: transaction %d: %w", service.ErrInvalid, next.offset, err)
	}
	if err != nil {
		return err
	}
	for _, source := range sources {
		if custody.IsForecastIndex(source.Index) && needsSealing(&source.Operation) {
			return fmt.Errorf("%w: transaction %d discloses an entry that its request corrects; split the request",
				service.ErrInvalid, next.offset)
		}
		if !source.Operation.Envelope.IsPresent() {
			continue
		}
		key, err := p.source.OpenDetails(&source)
		switch {
		case err != nil || (key == nil && source.Index == operation.Reference):
			return err
		case source.Access == custody.AccessUnavailable:
			return fmt.Errorf("%w: transaction %d: the key of an entry that forms the event cannot be read at present",
				service.ErrUnavailable, next.offset)
		case key == nil:
			continue
		}
		wrapped, err := groupkey.WrapEntryKey(keyring, p.Opener.Company, operation.Company, source.Index, key)
		if err != nil {
			return err
		}
		operation.DisclosedKeys = append(operation.DisclosedKeys, wrapped)
	}
	if _, err := operation.Encode(); err != nil {
		return fmt.Errorf("%w: transaction %d: %w", service.ErrInvalid, next.offset, err)
	}
	return nil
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
	versionHint := ""
	if !p.forecast.Clock.Config.HasRuleVersion(consortium.RuleVersion4) {
		versionHint = ", which needs rule version 4"
	}
	refusal := fmt.Errorf("%w: transaction %d: readers and visibility apply only to a correction's own details; "+
		"add a reader of the corrected entry with disclose%s, or send it a receipt",
		service.ErrInvalid, next.offset, versionHint)
	if operation.Event.Type == "" && operation.Event.Time.IsZero() && !operation.Event.HasDetails() &&
		operation.ClearedFields == 0 && !operation.Reverse {
		return refusal
	}
	sources, err := p.listEventSources(operation, target)
	isSealed := func(source custody.HistoryEntry) bool { return hasSealedDetails(&source) }
	if err != nil || !slices.ContainsFunc(sources, isSealed) {
		return err
	}
	inherited := item{operation: *operation}
	inherited.operation.Visibility = custody.VisibilityInvolved
	if err := p.chooseCorrectionReaders(&inherited, container, target); err != nil {
		return err
	}
	for _, source := range sources {
		if source.Operation.DisclosesToInvolved { // That disclosure can still be pending.
			inherited.readers = append(inherited.readers, custody.FindPrefixOwner(p.forecast.Clock.Config, container.Number))
		}
	}
	isNew := func(reader string) bool { return !slices.Contains(inherited.readers, reader) }
	if operation.Visibility == custody.VisibilityPublic || slices.ContainsFunc(operation.Readers, isNew) {
		return refusal
	}
	return nil
}

// addDisclosureRecipients adds, to the readers of the correction next, the companies that read source by a disclosure.
// Only a reader's disclosure counts, because any member can record one with a wrong key.
func (p *pass) addDisclosureRecipients(next *item, container *custody.Container, source *custody.HistoryEntry) error {
	config := p.forecast.Clock.Config
	if !config.HasRuleVersion(consortium.RuleVersion4) {
		return nil
	}
	if source.Operation.DisclosesToInvolved && source.Origin == source.Output.Holder {
		// The disclosure to the giver can still be pending.
		holderChange, err := p.forecast.FindHolderChange(container, source.Index)
		if err != nil {
			return err
		}
		giver, _ := holderChange.GetParties()
		next.readers = append(next.readers, giver)
	}
	var err error
	next.readers, err = p.forecast.AppendRecipients(next.readers, container.Number, source.Index)
	return err
}
