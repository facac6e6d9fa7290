package reconciler

import (
	"cmp"
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importer/resolver"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// A carrier's copies can be older or newer than what the terminal has imported, and no entry shows which. So a copy
// sends nothing that is the terminal's to send, unless an operator decides so.

// isEventOfOtherParty reports whether the move is a movement row about transfer, whose event is the other party's: an
// arrival is the receiver's, and a departure the giver's.
func (t *task) isEventOfOtherParty(transfer *custody.Record) bool {
	giver, receiver := transfer.GetParties()
	event := custody.Event{Type: transfer.Event.Type}
	return t.Creator.Mode == importfile.ModeMovement && giver != "" &&
		((event.IsArrival() && receiver != t.Company) || (event.IsDeparture() && giver != t.Company))
}

// findStatement returns the entry in which the company, or else another one, has stated the event of transfer, or nil.
func (t *task) findStatement(transfer *custody.Record, isOwn bool) *custody.Record {
	return t.FindNewest(func(next *custody.Record) bool {
		return (next.Origin == t.Company) == isOwn && t.FollowAcceptance(next) == transfer && next.Operation.Event.Type != ""
	})
}

// findReporter returns the company whose event transfer is, if that is another one and has stated it, or else "".
func (t *task) findReporter(transfer *custody.Record) string {
	if statement := t.findStatement(transfer, false); statement != nil && t.isEventOfOtherParty(transfer) {
		return statement.Origin
	}
	return ""
}

// holdCopiedAmendment holds the correction or the reversal of transfer, and reports true, if only its reporter has
// stated its event. The values of the company's own acceptance are the company's to amend.
func (t *task) holdCopiedAmendment(transfer *custody.Record, difference string) bool {
	reporter, discardAdvice := t.findReporter(transfer), ""
	if reporter == "" || t.findStatement(transfer, true) != nil || t.isForced() || t.Latest.Decision.IsDiscarded {
		return false
	}
	if !t.Latest.IsMessage() || t.Latest.IsAmendment() { // Without its original, a later change would be held.
		discardAdvice = ", or run " + resolver.FormatCommand(t.Latest, "--discard")
	}
	t.holdUntilApplied(CodeDiffers, "%s, and the row may be an outdated copy of a report of %s; import that company's "+
		"later reports, or answer its corrections%s", difference, reporter, discardAdvice)
	return true
}

// site identifies the terminal or depot that a message is about.
type site struct{ source, location, facility string }

func (t *task) getSite() site {
	return site{t.Creator.Source, t.Creator.Values.Location, t.Creator.Values.Facility}
}

// listLastSitePositions returns, for each site of a new message about a container that the company operates or owns,
// the position of the site's last message that has one. checkSiteReporter needs those entries.
func (p *planner) listLastSitePositions() (positions []string) {
	lastPositions := map[site]string{}
	for _, t := range p.tasks {
		if t.Creator.IsMessage() && p.parseIndex(t.anchor.Binding.Position) != 0 {
			lastPositions[t.getSite()] = t.anchor.Binding.Position
		}
	}
	for _, t := range p.tasks {
		if t.isActive && t.Creator.IsMessage() && slices.Contains(t.listCarriers(), t.Company) {
			positions = append(positions, lastPositions[t.getSite()])
		}
	}
	return positions
}

// findSiteReporter returns the other company that has reported the last message of target that has an entry, or "".
func (p *planner) findSiteReporter(target site) string {
	for _, t := range slices.Backward(p.tasks) {
		if !t.Creator.IsMessage() || t.getSite() != target {
			continue
		}
		record := cmp.Or(t.record, t.findRecord(func(record *custody.Record) bool {
			return record.Event.Type == t.event.Type && t.hasTime(record, resolver.IsSameInstant)
		}))
		switch {
		case record == nil && p.parseIndex(t.anchor.Binding.Position) == 0:
		case record == nil || !slices.Contains(t.listCarriers(), t.Company):
			return ""
		case record.Output.Action == custody.ActionMoved && !t.isOwn(record):
			return record.Origin
		default:
			return t.findReporter(record)
		}
	}
	return ""
}

// checkSiteReporter holds a message if another company reports its site, and would record the event a second time.
// A message that accepts an offer does not wait.
func (t *task) checkSiteReporter() {
	if !t.Creator.IsMessage() || t.IsNewMove || isStanding(t.record) || !slices.Contains(t.listCarriers(), t.Company) {
		return
	}
	offer := t.FindNewest(func(record *custody.Record) bool {
		return isOpenEntry(record) && record.Output.Action == custody.ActionOffered
	})
	if offer != nil && t.isAnswerTo(offer) && t.findLaterTransfer() == nil {
		return
	}
	if reporter := t.findSiteReporter(t.getSite()); reporter != "" {
		t.holdUntilApplied(CodeMissingMove, "%s has reported this sender's last move at the row's location, and has not "+
			"recorded this one yet", reporter)
	}
}
