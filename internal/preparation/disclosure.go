package preparation

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/ledger"
)

// prepareDisclosure adds the keys that the company has of the entries that form the event at the reference of next.
// The contract rejects a disclosure without keys.
func (p *pass) prepareDisclosure(next *item, container *custody.Container) error {
	operation, keyring := &next.operation, p.query.GetProgress().Keyring
	includesSuperseded := operation.TakeIncludeSuperseded()
	if len(operation.DisclosedKeys) > 0 || operation.ReaderRole != 0 {
		return nil
	}
	if operation.Atomic.IsValid() {
		return fmt.Errorf("%w: transaction %d: an atomic request cannot include disclose, whose recipient could read the "+
			"key even after an abort; send it once the request has committed", service.ErrInvalid, next.offset)
	}
	if keyring.Config.GetAnyMember(operation.Company) == nil {
		return nil
	}
	sources, err := p.forecast.ReadEventSources(container, operation.Reference)
	if err == nil {
		operation.DisclosedKeys, err = p.wrapEntryKeys(next, sources.Entries)
	}
	if err != nil || len(operation.DisclosedKeys) == 0 {
		return err
	}
	if !includesSuperseded {
		if err := p.checkSuperseded(next, container); err != nil {
			return err
		}
	}
	if _, err := operation.Encode(); err != nil {
		if operation.DisclosedKeys = nil; len(p.items) > 1 {
			return nil // The contract rejects next alone.
		}
		return fmt.Errorf("%w: transaction %d: %w", service.ErrInvalid, next.offset, err)
	}
	for index := range sources.Entries { // They encrypt later corrections for the recipient.
		next.audience = append(next.audience, listParties(&sources.Entries[index])...)
	}
	if err := p.limitRecipients(next, container, sources); err != nil || len(operation.DisclosedKeys) == 0 {
		return err
	}
	if operation.IsRepeated, err = p.isRepeatedDisclosure(operation, container); err != nil {
		return err
	}
	prediction, err := p.forecast.Predict(p.Opener.Company, operation)
	if !prediction.IsCommitted() && prediction.Code != custody.CodeAlreadyDisclosed {
		withholdKeys(operation)
	}
	return err
}

// isRepeatedDisclosure returns the value of operation.IsRepeated.
func (p *pass) isRepeatedDisclosure(operation *custody.Operation, container *custody.Container) (bool, error) {
	if !p.forecast.Clock.Config.HasRuleVersion(consortium.RuleVersion6) {
		return false, nil
	}
	for _, key := range operation.DisclosedKeys {
		if isSent, err := p.forecast.HasDisclosed(container, key.Index, p.Opener.Company, operation.Company); !isSent {
			return false, err
		}
	}
	return true, nil
}

// checkSuperseded refuses the disclosure next if one of its keys opens a superseded detail.
func (p *pass) checkSuperseded(next *item, container *custody.Container) error {
	var indexes []uint64
	for _, key := range next.operation.DisclosedKeys {
		indexes = append(indexes, key.Index)
	}
	found, err := p.forecast.ReadSupersessions(container, indexes)
	if err != nil || len(found) == 0 {
		return err
	}
	var descriptions []string
	for _, index := range slices.Sorted(maps.Keys(found)) {
		descriptions = append(descriptions, found[index].Describe(index, p.formatPosition))
	}
	return fmt.Errorf("%w: transaction %d: %s; a disclosure opens whole entries, so set include_superseded "+
		"(--include-superseded) to reveal those too, or send the present values in a remark with readers",
		errEarlyRefusal, next.offset, strings.Join(descriptions, "; "))
}

// formatPosition returns the position of the entry at index, which may be a forecast index.
func (p *pass) formatPosition(index uint64) string {
	if custody.IsForecastIndex(index) {
		return "this request"
	}
	return ledger.GetSharedPosition(p.forecast.Clock.Config, index).String()
}

// wrapEntryKeys returns the company's keys of sources, for the recipient of next. It returns none if the company
// cannot read the first, or still awaits the key of one.
func (p *pass) wrapEntryKeys(next *item, sources []custody.HistoryEntry) (keys []custody.DisclosedKey, _ error) {
	keyring := p.query.GetProgress().Keyring
	for position, source := range sources {
		if custody.IsForecastIndex(source.Index) && needsSealing(&source.Operation) {
			return nil, fmt.Errorf("%w: transaction %d discloses an entry that its request corrects; split the request",
				service.ErrInvalid, next.offset)
		}
		if !source.Operation.Envelope.IsPresent() {
			continue
		}
		key, err := p.source.OpenDetails(&source)
		switch {
		case err != nil:
			return nil, err
		case source.Access == custody.AccessUnavailable && len(source.Operation.Readers) > 0:
			return nil, nil // Its sender has yet to disclose it, and may be down for long.
		case source.Access == custody.AccessUnavailable:
			return nil, fmt.Errorf("%w: transaction %d: the key of an entry that forms the event cannot be read at present",
				service.ErrUnavailable, next.offset)
		case key == nil && position == 0:
			return nil, nil
		case key == nil:
			continue
		}
		wrapped, err := groupkey.WrapEntryKey(keyring, p.Opener.Company, next.operation.Company, source.Index, key)
		if err != nil {
			return nil, err
		}
		keys = append(keys, wrapped)
	}
	return keys, nil
}

// limitRecipients stops the disclosure next if its recipient would give the event of sources more readers than a
// correction can have. It refuses a request of only next. In a longer one it removes the keys, so that the contract
// rejects next alone. Otherwise it limits the corrections and the disclosures that may overtake next.
func (p *pass) limitRecipients(next *item, container *custody.Container, sources custody.EventSources) error {
	config, recipient := p.forecast.Clock.Config, next.operation.Company
	readers, _, err := p.listEventReaders(container, sources.Entries)
	if err != nil {
		return err
	}
	maxDisclosureCount := custody.UnlimitedEdits
	if !slices.Contains(readers, recipient) {
		readers = append(readers, recipient, p.forecast.GetOperator(container))
		maxDisclosureCount = 1 + groupkey.MaxReaderCount - len(normalizeReaders(readers, config))
	}
	if maxDisclosureCount > 0 {
		if err := p.addEditLimit(next, sources.SubjectIndex, 0, custody.UnlimitedEdits); err != nil {
			return err
		}
		return p.limitDisclosures(next, sources.Entries, maxDisclosureCount)
	}
	if next.operation.DisclosedKeys = nil; len(p.items) > 1 {
		return nil
	}
	return fmt.Errorf("%w: transaction %d: the event has %d readers, which is the limit; send %s a receipt that "+
		"discloses the entry", service.ErrInvalid, next.offset, groupkey.MaxReaderCount, recipient)
}
