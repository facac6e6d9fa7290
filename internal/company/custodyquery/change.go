package custodyquery

import (
	"cmp"
	"errors"
	"slices"
	"strings"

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
	"retracted", "reversed", "annulled", "disclosed", "operator_accepted", "operator_ended", ActionConfigured,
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
	// Actions are those of the entry that makes the change. Each also selects the disclosures that bring the details of
	// such an entry.
	Actions []string
	// Party is the sender, the holder or the other party of the changed event or hold, or of an entry that deletes it or
	// changes a container. So a copy gets the deletion of each row that it has.
	Container, Party, Owner string
}

func (f *ChangeFilter) matchesAction(name string) bool {
	return len(f.Actions) == 0 || slices.Contains(f.Actions, name)
}

// matchesDetailsOf reports whether the filter selects the entry that puts the details of one with action into effect.
func (f *ChangeFilter) matchesDetailsOf(action custody.Action) bool {
	switch action {
	case custody.ActionOffered, custody.ActionRequested:
		action = custody.ActionAccepted
	case custody.ActionCorrectionProposed:
		action = custody.ActionCorrected
	default:
	}
	return f.matchesAction(action.String())
}

func (f *ChangeFilter) matchesParty(entry *custody.HistoryEntry) bool {
	return f.Party == "" || f.Party == entry.Origin || f.Party == entry.Output.Holder || f.Party == entry.GetOtherParty()
}

// ListChanges returns the selected changes that the committed entry makes to the tables as they stood before it. Owners
// and the access to details are those of the present.
func (s *Source) ListChanges(entry *custody.HistoryEntry, filter *ChangeFilter, cache *SummaryCache) ([]Change, error) {
	action, number, company := entry.Output.Action, entry.Operation.Container, s.opener.Company
	hasAction, err := s.hasSelectedAction(entry, filter)
	if err != nil {
		return nil, err
	}
	mayCompleteEntry := action == custody.ActionDisclosed && (entry.Operation.ReaderRole == 0 ||
		slices.ContainsFunc([]custody.Action{custody.ActionHeld, custody.ActionRemarked, custody.ActionCorrected},
			filter.matchesDetailsOf))
	if (filter.Container != "" && filter.Container != number) || (!hasAction && !mayCompleteEntry) ||
		(entry.IsSelfContained() && !filter.matchesParty(entry)) {
		return nil, nil
	}
	if !entry.MayChangeSummary(company) {
		cache.copySummary(s, entry)
	}
	if !entry.MayChangeEvents(company) && action != custody.ActionHeld && action != custody.ActionReleased &&
		!entry.ChangesOperator() {
		return nil, nil
	}
	container, _, err := s.GetContainer(number)
	if err != nil {
		return nil, err
	}
	owner, err := s.FindContainerOwner(&container)
	// The replaced operator gets a last upsert, which has the new owner.
	isOwned := filter.Owner == "" || filter.Owner == owner ||
		(entry.ChangesOperator() && (filter.Owner == entry.Origin || filter.Owner == entry.Output.Counterparty))
	getsDeletions := isOwned
	if err == nil && !isOwned && (action.IsWithdrawal() || action == custody.ActionReleased) {
		getsDeletions, err = s.isFormerOwner(filter.Owner, &container, entry, cache)
	}
	if err != nil || !getsDeletions {
		return nil, err
	}
	startBytes, inputs := s.scannedBytes, s.getSummaryInputs()
	s.SetOutline(cache.findOutline(inputs, number), container.LastIndex)
	defer func() {
		if s.Outline != nil || s.scannedBytes-startBytes >= minOutlinedBytes {
			cache.storeOutline(inputs, strings.Clone(number), cmp.Or(s.Outline, &custody.Outline{}))
		}
		s.SetOutline(nil, 0)
	}()
	changes, err := s.listRecordChanges(entry, container.HolderIndex, filter)
	if err == nil && entry.MayChangeSummary(company) {
		change := Change{Table: TableContainers, Holder: entry.Output.Holder, Owner: owner}
		change.hasParty, err = s.selectsContainerChange(entry, filter)
		if err == nil && change.hasParty && entry.Output.Holder != "" {
			change.Summary, err = cache.getSummary(s, entry, container.LastIndex)
		}
		changes = append(changes, change)
	}
	for index := range len(changes) - 1 {
		changes[index].Sequence = index + 1
	}
	return slices.DeleteFunc(changes, func(change Change) bool {
		completesEntry := change.Record != nil && (filter.matchesDetailsOf(change.Record.Output.Action) ||
			(len(change.Record.CorrectedBy) > 0 && filter.matchesDetailsOf(custody.ActionCorrected)))
		isUpsert := change.Record != nil || change.Summary != nil
		return !change.hasParty || (!hasAction && !completesEntry) || (isUpsert && !isOwned)
	}), err
}

// hasSelectedAction reports whether filter.Actions has the action of entry, or that of the entry which it discloses to
// the company as the operator. ListChanges itself selects the other disclosures.
func (s *Source) hasSelectedAction(entry *custody.HistoryEntry, filter *ChangeFilter) (bool, error) {
	operation, hasAction := &entry.Operation, filter.matchesAction(entry.Output.GetActionName())
	if hasAction || operation.ReaderRole != custody.RolePrefixOwner || operation.Company != s.opener.Company {
		return hasAction, nil
	}
	stored, err := s.ReadEntry(operation.Reference)
	if err != nil {
		return false, err
	}
	disclosed, err := custody.DecodeHistoryEntry(operation.Reference, &stored)
	return filter.matchesDetailsOf(disclosed.Output.Action) && !disclosed.Operation.Kind.IsDisclosedAfterCommit(), err
}

// selectsContainerChange reports whether filter.Party selects the change that entry makes to its container's row.
func (s *Source) selectsContainerChange(entry *custody.HistoryEntry, filter *ChangeFilter) (bool, error) {
	switch action := entry.Output.Action; {
	case action == custody.ActionDisclosed: // Its parties would get no later change.
		return filter.Party == "" || filter.Party == entry.Output.Holder, nil
	case action == custody.ActionAnnulled && !filter.matchesParty(entry):
		return s.mayHaveContainerRow(entry, filter)
	}
	return filter.matchesParty(entry), nil
}

// mayHaveContainerRow reports whether filter.Party selects a change of the container's row before annulment. It is true
// for a history that is too long to tell, since the deletion of a missing row changes no copy.
func (s *Source) mayHaveContainerRow(annulment *custody.HistoryEntry, filter *ChangeFilter) (mayHave bool, err error) {
	readCount := 0
	err = custody.HistoryAll.Walk(s.ReadEntry, annulment.Operation.Container, annulment.Output.PreviousIndex,
		func(entry custody.HistoryEntry) bool {
			readCount++
			mayHave = readCount >= custody.MaxScannedEntryCount || (entry.Output.Action != custody.ActionDisclosed &&
				entry.MayChangeSummary(s.opener.Company) && filter.matchesParty(&entry))
			return !mayHave
		})
	return mayHave, err
}

// listRecordChanges returns the changes of TableEvents and TableHolds.
func (s *Source) listRecordChanges(
	entry *custody.HistoryEntry, holderIndex uint64, filter *ChangeFilter,
) (changes []Change, err error) {
	addChange := func(subject *custody.HistoryEntry, upserted *custody.Record) {
		change := Change{
			Table: TableEvents, Index: subject.Index, Record: upserted,
			hasParty: filter.matchesParty(subject) || (upserted == nil && filter.matchesParty(entry)),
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
