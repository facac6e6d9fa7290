package server

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/ledger"
)

// changeRequest is a request with the filters of the view EVENTS.
type changeRequest interface {
	GetView() nerovav1.View
	GetAction() []string
	GetContainer() string
	GetParty() string
	GetOwner() string
}

// isSharedView reports whether view follows the shared chain alone.
func isSharedView(view nerovav1.View) bool {
	return view == nerovav1.View_SHARED || view == nerovav1.View_EVENTS
}

// changeFilterFields names the elements of getChangeFilterTexts.
var changeFilterFields = [...]string{"action", "container", "party", "owner"}

func getChangeFilterTexts(request changeRequest) [len(changeFilterFields)]string {
	return [...]string{
		strings.Join(request.GetAction(), ","), request.GetContainer(), request.GetParty(), request.GetOwner(),
	}
}

// parseChangeFilter returns a gRPC status error that names a bad filter.
func parseChangeFilter(source *custodyquery.Source, request changeRequest) (*custodyquery.ChangeFilter, error) {
	texts := getChangeFilterTexts(request)
	for index, text := range texts {
		if text != "" && request.GetView() != nerovav1.View_EVENTS {
			return nil, newInvalidArgument(changeFilterFields[index], errors.New("needs the view EVENTS"))
		}
	}
	filter := &custodyquery.ChangeFilter{
		Party: normalizeCompanyName(request.GetParty()), Owner: normalizeCompanyName(request.GetOwner()),
	}
	for name := range strings.FieldsSeq(strings.ReplaceAll(texts[0], ",", " ")) {
		hasName := func(action custody.Action) bool { return strings.EqualFold(action.String(), name) }
		index := slices.IndexFunc(custodyquery.ChangeActions, hasName)
		if index < 0 {
			return nil, newInvalidArgument("action", fmt.Errorf("%.40q is not one of %v", name, custodyquery.ChangeActions))
		}
		if action := custodyquery.ChangeActions[index]; !slices.Contains(filter.Actions, action) {
			filter.Actions = append(filter.Actions, action)
		}
	}
	if text := request.GetContainer(); text != "" {
		var err error
		// A valid number may be registered later. Any other is a typing error unless it is registered as marked.
		if filter.Container, err = custody.ParseNumber(text); err != nil {
			container, findErr := findContainer(source, text)
			if filter.Container = container.Number; findErr != nil {
				return nil, newInvalidArgument("container", err)
			}
		}
	}
	config := source.Clock.Config
	return filter, cmp.Or(checkCompanyName(config, "party", filter.Party), checkCompanyName(config, "owner", filter.Owner))
}

// readViewPage returns the page after cursor, as viewCursor.readPage does, for any view.
func (a *ledgerAPI) readViewPage(
	describer *describer, cursor *viewCursor, request entryFilter, pageSize int, isAligned bool,
) (*nerovav1.EntryPage, error) {
	source := describer.source
	filter, err := parseChangeFilter(source, request)
	if err != nil {
		return nil, err
	}
	if cursor.view != nerovav1.View_EVENTS {
		return cursor.readPage(source.Query, describer, request, pageSize, isAligned)
	}
	progress := &describer.progress
	source.BeginScan()
	source.Clock.Time = progress.GetPresentSharedTime()
	shared := chainReader{
		query: source.Query, scope: contract.Shared, nextIndex: cursor.sharedIndex, chunkSize: watchPageSize,
		endIndex: min(progress.Applied.Size, cursor.sharedIndex+maxExaminedEntryCount),
	}
	page := &eventPage{cursor: cursor, config: source.Clock.Config, pageSize: pageSize}
	for ; !page.isFull() && !source.HasReachedScanLimit() && shared.nextIndex < shared.endIndex; shared.advance() {
		stored, err := shared.peekExisting()
		var entry custody.HistoryEntry
		var changes []custodyquery.Change
		if err == nil && stored.Transaction.Contract == custody.Name && stored.Outcome.IsCommitted() {
			if entry, err = custody.DecodeEntry(shared.nextIndex, stored); err == nil {
				changes, err = source.ListChanges(&entry, filter, &a.summaries)
			}
		}
		if err != nil {
			return nil, err
		}
		page.byteCount += min(1, len(changes)) * len(stored.Transaction.Payload) // The changes can alias it.
		page.addChanges(progress.GetPosition(contract.Shared, shared.nextIndex), &entry, changes)
	}
	if page.last != nil {
		cursor.position = page.last.String()
	}
	return &nerovav1.EntryPage{
		Entries: page.entries, Cursor: cursor.position, AtEnd: !cursor.hasNext(progress),
		NodePosition: formatEndPosition(new(source.Query.GetProgress())),
	}, nil
}

// eventPage collects one page of the view EVENTS, and moves its cursor.
type eventPage struct {
	cursor              *viewCursor
	config              *consortium.Config
	pageSize, byteCount int
	entries             []*nerovav1.Entry
	// last is nil until an entry has been examined.
	last *resumePoint
}

func (p *eventPage) isFull() bool {
	return len(p.entries) >= p.pageSize || p.byteCount >= maxPageBytes
}

// addChanges adds those changes of the entry at position that follow the cursor and fit.
func (p *eventPage) addChanges(position ledger.Position, entry *custody.HistoryEntry, changes []custodyquery.Change) {
	for index := range changes {
		change := &changes[index]
		if change.Sequence != 0 && change.Sequence <= p.cursor.changeCount {
			continue
		}
		if p.isFull() {
			return
		}
		p.last, p.cursor.changeCount = &resumePoint{Position: position, changeCount: change.Sequence}, change.Sequence
		described := &nerovav1.Entry{
			Position: position.String(), Cursor: new(p.last.String()), Kind: nerovav1.EntryKind_CHANGE,
			Origin: entry.Origin, Time: newTimestamp(entry.Time), Change: describeRowChange(p.config, entry, change),
		}
		described.Giver, described.Receiver = entry.GetParties()
		p.entries, p.byteCount = append(p.entries, described), p.byteCount+described.SizeVT()
	}
	p.last, p.cursor.sharedIndex, p.cursor.changeCount = &resumePoint{Position: position}, position.Index+1, 0
}

func describeRowChange(
	config *consortium.Config, entry *custody.HistoryEntry, change *custodyquery.Change,
) *nerovav1.RowChange {
	number := strings.Clone(entry.Operation.Container) // It could keep the whole payload of its entry.
	described := &nerovav1.RowChange{
		Table: string(change.Table), Key: number, Container: number, Action: entry.Output.Action.String(),
	}
	if change.Table != custodyquery.TableContainers {
		described.Key = formatSharedPosition(config, change.Index)
	}
	switch {
	case change.Summary != nil:
		described.Summary = describeSummary(config, entry.Output.Holder, change.Owner, change.Summary)
	case change.Record == nil:
		described.Deleted = true
	case change.Table == custodyquery.TableHolds:
		described.Hold = describeHold(config, &change.Record.HistoryEntry)
	default:
		described.Event = describeEffectiveEvent(config, change.Record)
	}
	return described
}

func describeEffectiveEvent(config *consortium.Config, record *custody.Record) *nerovav1.Event {
	event := &record.Event
	described := &nerovav1.Event{
		Position: formatSharedPosition(config, record.Index), Action: record.Output.Action.String(), Origin: record.Origin,
		Holder: record.Output.Holder, CommitTime: newTimestamp(record.Time),
		EventType: event.Type, EventTime: formatEventTime(event.Time), Location: event.Location, Facility: event.Facility,
		Vessel: event.Vessel, Voyage: event.Voyage, Load: loadNames[event.Load], Seals: event.Seals, Remark: event.Remark,
		OutsideParty: event.OutsideParty, WithOutsideParty: record.OutsideParty.IsPresent,
		DetailsAccess: nerovav1.DetailsAccess(record.EventAccess),
	}
	described.Giver, described.Receiver = record.GetParties()
	for _, index := range record.CorrectedBy[max(0, len(record.CorrectedBy)-maxListedCorrectionCount):] {
		described.CorrectedBy = append(described.CorrectedBy, formatSharedPosition(config, index))
	}
	return described
}

// maxListedCorrectionCount limits Event.corrected_by, which would otherwise make the feed quadratic in the corrections.
const maxListedCorrectionCount = 64
