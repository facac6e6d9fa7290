package reconciler

import (
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importer/resolver"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// A carrier's copies can be older or newer than what the terminal has imported, and no entry shows which. So a copy
// leaves the amendments of the terminal's transfers to the terminal, unless an operator decides so.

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
