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
	for name := range strings.FieldsSeq(strings.ToLower(strings.ReplaceAll(texts[0], ",", " "))) {
		if !slices.Contains(custodyquery.ChangeActions, name) {
			return nil, newInvalidArgument("action",
				fmt.Errorf("%.40q is not one of %s", name, strings.Join(custodyquery.ChangeActions, ", ")))
		}
		if !slices.Contains(filter.Actions, name) {
			filter.Actions = append(filter.Actions, name)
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
	source.RequireGrants()
	source.Clock = custodyquery.GetViewClock(progress)
	source.Clock.Time = progress.GetPresentSharedTime()
	shared := chainReader{
		query: source.Query, scope: contract.Shared, nextIndex: cursor.sharedIndex, chunkSize: watchPageSize,
		endIndex: min(progress.Applied.Size, cursor.sharedIndex+maxExaminedEntryCount),
	}
	page := &eventPage{cursor: cursor, source: source, filter: filter, summaries: &a.summaries, pageSize: pageSize}
	// The cursor stays behind the reader if the page ends within an entry.
	for page.hasRoom() && shared.nextIndex < shared.endIndex && shared.nextIndex == cursor.sharedIndex {
		stored, err := shared.peekExisting()
		if err == nil {
			err = page.addEntry(progress.GetPosition(contract.Shared, shared.nextIndex), stored)
		}
		if err != nil {
			return nil, err
		}
		shared.advance()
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
	source              *custodyquery.Source
	filter              *custodyquery.ChangeFilter
	summaries           *custodyquery.SummaryCache
	pageSize, byteCount int
	entries             []*nerovav1.Entry
	// last is nil until an entry has been examined.
	last *resumePoint
}

func (p *eventPage) isFull() bool { return len(p.entries) >= p.pageSize || p.byteCount >= maxPageBytes }

func (p *eventPage) hasRoom() bool { return !p.isFull() && !p.source.HasReachedScanLimit() }

// moveCursor moves the cursor to offset in the entry at position, or past that entry if offset is zero.
func (p *eventPage) moveCursor(position ledger.Position, offset changeOffset) {
	if p.last, p.cursor.offset = (&resumePoint{Position: position, offset: offset}), offset; offset == (changeOffset{}) {
		p.cursor.sharedIndex = position.Index + 1
	}
}

// addEntry adds those changes of the entry at position that follow the cursor and fit.
func (p *eventPage) addEntry(position ledger.Position, stored *ledger.Entry) error {
	isComplete := true
	reconfiguration, err := p.source.FindReconfiguration(position.Index, stored, p.filter)
	switch {
	case err != nil:
	case reconfiguration != nil:
		isComplete, err = p.source.VisitReconfiguredContainers(reconfiguration, p.filter, p.cursor.offset.container,
			func(number string, change *custodyquery.Change) bool {
				if p.moveCursor(position, changeOffset{container: number}); change != nil {
					p.addChange(stored, number, custodyquery.ActionConfigured, change)
				}
				return !p.isFull()
			})
	case stored.Transaction.Contract == custody.Name && stored.Outcome.IsCommitted():
		isComplete, err = p.addCustodyEntry(position, stored)
	}
	if isComplete {
		p.moveCursor(position, changeOffset{})
	}
	return err
}

func (p *eventPage) addCustodyEntry(position ledger.Position, stored *ledger.Entry) (isComplete bool, err error) {
	entry, err := custody.DecodeEntry(position.Index, stored)
	if err != nil {
		return false, err
	}
	changes, err := p.source.ListChanges(&entry, p.filter, p.summaries)
	for index := range changes {
		change := &changes[index]
		if change.Sequence != 0 && change.Sequence <= p.cursor.offset.count {
			continue
		}
		if p.isFull() {
			return false, err
		}
		p.moveCursor(position, changeOffset{count: change.Sequence})
		described := p.addChange(stored, entry.Operation.Container, entry.Output.GetActionName(), change)
		described.Giver, described.Receiver = entry.GetParties()
		p.byteCount += len(stored.Transaction.Payload) / len(changes) // The changes alias it.
	}
	return true, err
}

// addChange adds a change that stored makes to the container number. The cursor must be at that change.
func (p *eventPage) addChange(
	stored *ledger.Entry, number, action string, change *custodyquery.Change,
) *nerovav1.Entry {
	described := &nerovav1.Entry{
		Position: p.last.Position.String(), Cursor: new(p.last.String()), Kind: nerovav1.EntryKind_CHANGE,
		Origin: stored.Origin, Time: newTimestamp(stored.Time),
		Change: describeRowChange(p.source.Clock.Config, number, action, change),
	}
	p.entries, p.byteCount = append(p.entries, described), p.byteCount+described.SizeVT()
	return described
}

func describeRowChange(
	config *consortium.Config, number, action string, change *custodyquery.Change,
) *nerovav1.RowChange {
	described := &nerovav1.RowChange{Table: string(change.Table), Key: number, Container: number, Action: action}
	if change.Table != custodyquery.TableContainers {
		described.Key = formatSharedPosition(config, change.Index)
	}
	switch {
	case change.Summary != nil:
		described.Summary = describeSummary(config, change.Holder, change.Owner, change.Summary)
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
