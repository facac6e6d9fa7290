package custodyquery

import (
	"errors"
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
)

// Table is a keyed collection that the feed of changes maintains.
type Table string

const (
	// TableEvents holds the effective events, by the positions of their entries.
	TableEvents Table = "events"
	// TableHolds holds the open holds, by the positions of their entries.
	TableHolds Table = "holds"
	// TableContainers holds the summary of each container that has a holder, by its number.
	TableContainers Table = "containers"
)

// ChangeActions lists the actions of the entries that can make a Change.
var ChangeActions = []string{
	"registered", "transferred", "received", "accepted", "moved", "remarked", "held", "released", "corrected",
	"retracted", "reversed", "annulled", "disclosed", ActionConfigured,
}

// Change is one upsert or deletion that an entry makes. It is a deletion if Record and Summary are nil.
type Change struct {
	Table Table
	// Sequence counts the entry's changes from 1, whatever the filter. It is 0 for the last one.
	Sequence int
	// Index is the entry of an event or a hold.
	Index  uint64
	Record *custody.Record
	// Summary, Holder and Owner are for TableContainers.
	Summary       *custody.Summary
	Holder, Owner string

	// hasParty means that ChangeFilter.Party selects the change.
	hasParty bool
}

// ChangeFilter selects changes. The zero value selects all.
type ChangeFilter struct {
	// Actions are those of the entry that makes the change.
	Actions []string
	// Party is the sender, the holder or the other party of that entry, or of the changed event or hold.
	Container, Party, Owner string
}

func (f *ChangeFilter) matchesAction(name string) bool {
	return len(f.Actions) == 0 || slices.Contains(f.Actions, name)
}

func (f *ChangeFilter) matchesParty(entry *custody.HistoryEntry) bool {
	return f.Party == "" || f.Party == entry.Origin || f.Party == entry.Output.Holder || f.Party == entry.GetOtherParty()
}

// ListChanges returns the selected changes that the committed entry makes to the tables as they stood before it. Owners
// and the access to details are those of the present.
func (s *Source) ListChanges(entry *custody.HistoryEntry, filter *ChangeFilter, cache *SummaryCache) ([]Change, error) {
	action, number, company := entry.Output.Action, entry.Operation.Container, s.opener.Company
	if (filter.Container != "" && filter.Container != number) || !filter.matchesAction(action.String()) ||
		(entry.IsSelfContained() && !filter.matchesParty(entry)) {
		return nil, nil
	}
	if !entry.MayChangeSummary(company) {
		cache.copySummary(s.Clock.Config, entry)
	}
	if !entry.MayChangeEvents(company) && action != custody.ActionHeld && action != custody.ActionReleased {
		return nil, nil
	}
	container, _, err := s.GetContainer(number)
	if err != nil {
		return nil, err
	}
	owner, err := s.FindContainerOwner(&container)
	isOwned := filter.Owner == "" || filter.Owner == owner
	if err == nil && !isOwned && action == custody.ActionAnnulled {
		isOwned, err = s.hasRegistered(filter.Owner, &container)
	}
	if err != nil || !isOwned {
		return nil, err
	}
	changes, err := s.listRecordChanges(entry, container.HolderIndex, filter)
	if err == nil && entry.MayChangeSummary(company) {
		change := Change{
			Table: TableContainers, Holder: entry.Output.Holder, Owner: owner, hasParty: filter.matchesParty(entry),
		}
		if change.hasParty && entry.Output.Holder != "" {
			change.Summary, err = cache.getSummary(s, entry)
		}
		changes = append(changes, change)
	}
	for index := range len(changes) - 1 {
		changes[index].Sequence = index + 1
	}
	return slices.DeleteFunc(changes, func(change Change) bool { return !change.hasParty }), err
}

// hasRegistered reports whether company has ever registered container. It may have a copy of that claim's events.
func (s *Source) hasRegistered(company string, container *custody.Container) (isFound bool, err error) {
	readCount := 0
	err = custody.HistoryHolderChanges.Walk(s.ReadEntry, container.Number, container.HolderIndex,
		func(entry custody.HistoryEntry) bool {
			isFound, readCount = entry.Output.Action == custody.ActionRegistered && entry.Origin == company, readCount+1
			return !isFound && readCount < custody.MaxScannedEntryCount
		})
	return isFound, err
}

// listRecordChanges returns the changes of TableEvents and TableHolds.
func (s *Source) listRecordChanges(
	entry *custody.HistoryEntry, holderIndex uint64, filter *ChangeFilter,
) (changes []Change, err error) {
	addChange := func(subject *custody.HistoryEntry, upserted *custody.Record) {
		change := Change{
			Table: TableEvents, Index: subject.Index, Record: upserted,
			hasParty: filter.matchesParty(subject) || filter.matchesParty(entry),
		}
		if subject.Output.Action == custody.ActionHeld {
			change.Table = TableHolds
		}
		changes = append(changes, change)
	}
	projection, err := s.ReadChangeProjection(entry, holderIndex)
	switch action := entry.Output.Action; {
	case errors.Is(err, custody.ErrHistoryTooLong):
		err = s.VisitWithdrawnVersions(entry, entry.Output.PreviousIndex,
			func(version, move *custody.HistoryEntry) (bool, error) {
				if version.Index == move.Index {
					addChange(move, nil)
				}
				return true, nil
			})
	case err != nil:
	case action == custody.ActionReleased:
		addChange(&projection.FindRecord(entry.Output.Reference).HistoryEntry, nil)
	default:
		for _, record := range projection.ListChangedRecords(entry.Index) {
			if record.IsEffective || (record.Output.Action == custody.ActionHeld && record.State == custody.StateOpen) {
				addChange(&record.HistoryEntry, record)
			} else if action.IsWithdrawal() && record.Index != 0 {
				addChange(&record.HistoryEntry, nil)
			}
		}
	}
	return changes, err
}
