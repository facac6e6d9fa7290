package preparation

import (
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
)

// appendChainedRecipients appends to recipients, which must be able to read entry from the entry at startIndex on, the
// members to which one of them, or of those members, has since disclosed the event of entry while it lacked that key.
func (p *pass) appendChainedRecipients(
	recipients []string, container custody.Container, entry *custody.HistoryEntry, startIndex uint64,
) ([]string, error) {
	atStart := container
	atStart.LastIndex = startIndex
	readers, err := p.listEntryReaders(&atStart, entry)
	if err != nil || !slices.ContainsFunc(recipients, func(name string) bool { return !slices.Contains(readers, name) }) {
		return recipients, err
	}
	projection, err := p.forecast.ReadProjection(&container, startIndex)
	if err != nil {
		return recipients, ignoreLongHistory(err)
	}
	for index := range projection.Records {
		later := &projection.Records[index].HistoryEntry
		if later.Index <= startIndex || later.Output.Action != custody.ActionDisclosed || later.Operation.ReaderRole != 0 ||
			!slices.Contains(recipients, later.Origin) || slices.Contains(recipients, later.Operation.Company) {
			continue
		}
		isMissed, err := p.isMissedForLackOfKey(container, later, entry)
		if err != nil {
			return nil, err
		}
		if isMissed {
			recipients = append(slices.Clip(recipients), later.Operation.Company)
		}
	}
	return recipients, nil
}

// isMissedForLackOfKey reports whether disclosure would have included entry, had its sender been a reader of entry.
func (p *pass) isMissedForLackOfKey(
	container custody.Container, disclosure, entry *custody.HistoryEntry,
) (bool, error) {
	container.LastIndex = disclosure.Output.PreviousIndex
	readers, err := p.listEntryReaders(&container, entry)
	if err != nil || slices.Contains(readers, disclosure.Origin) {
		return false, err
	}
	sources, err := p.forecast.ReadEventSources(&container, disclosure.Operation.Reference)
	isEntry := func(source custody.HistoryEntry) bool { return source.Index == entry.Index }
	return slices.ContainsFunc(sources.Entries, isEntry), err
}
