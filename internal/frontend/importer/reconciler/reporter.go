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

// findReporter returns the company whose event transfer is, if that is another one and has stated it, or else "".
func (t *task) findReporter(transfer *custody.Record) string {
	return t.findOtherSender(transfer, func(next *custody.Record) bool {
		return t.FollowAcceptance(next) == transfer && next.Operation.Event.Type != ""
	})
}

// findOtherSender returns the company whose event transfer is, if that is another one and has sent an entry for which
// isMatch is true, or else "".
func (t *task) findOtherSender(transfer *custody.Record, isMatch func(*custody.Record) bool) string {
	sent := t.FindNewest(func(next *custody.Record) bool { return next.Origin != t.Company && isMatch(next) })
	if sent == nil || !t.isEventOfOtherParty(transfer) {
		return ""
	}
	return sent.Origin
}

// holdCopiedAmendment holds the correction of fields in transfer, or its reversal if fields is nil, and reports true,
// if transfer has a reporter, or the company whose event it is has proposed the same.
func (t *task) holdCopiedAmendment(transfer *custody.Record, fields []resolver.Field) bool {
	target := t.findCorrectionTarget(transfer)
	reporter := cmp.Or(t.findReporter(transfer), t.findOtherSender(transfer, func(next *custody.Record) bool {
		return isProposalFor(next, target) && ((fields == nil && next.Operation.Reverse) || t.repeatsProposal(next, fields))
	}))
	if reporter == "" || t.isForced() || t.Latest.Decision.IsDiscarded {
		return false
	}
	difference, discardAdvice := t.formatPosition(target.Index)+" is not reversed", ""
	if fields != nil {
		difference = t.describeFields(fields)
	}
	if !t.Latest.IsMessage() || t.Latest.IsAmendment() { // Without its original, a later change would be held.
		discardAdvice = ", or run " + resolver.FormatCommand(t.Latest, "--discard")
	}
	t.holdUntilApplied(CodeDiffers, "%s, and the row may be an outdated copy of a report of %s; import that company's "+
		"later reports, or answer its corrections%s", difference, reporter, discardAdvice)
	return true
}

// checkCopiedMove holds a copy that would replace a value of the offer that it accepts, or else record an event that
// is another company's to report.
func (t *task) checkCopiedMove() {
	offer := t.FindNewest(func(record *custody.Record) bool {
		return isOpenEntry(record) && record.Output.Action == custody.ActionOffered
	})
	isAnswer := offer != nil && t.isAnswerTo(offer) && t.findLaterTransfer() == nil
	switch {
	case isAnswer && offer.Event.Type == t.event.Type && t.isEventOfOtherParty(offer):
		t.checkOfferedValues(offer)
	case !t.Creator.IsMessage() || t.IsNewMove || isStanding(t.record) || !slices.Contains(t.listCarriers(), t.Company):
	case !isAnswer:
		t.runChecks((*task).checkAdjacentTransfers, (*task).checkSiteReporter)
	case offer.Event.Type == "LOAD": // An arrival after a load can be the container's return to that terminal.
		t.checkSiteReporter()
	}
}

// listContradictedFields returns the fields in which the move and record have different values. A date does not
// contradict a time on that date.
func (t *task) listContradictedFields(record *custody.Record) []resolver.Field {
	actual := resolver.NewValues(&record.Event)
	return slices.DeleteFunc(t.Values.ListDifferences(&actual), func(field resolver.Field) bool {
		return t.Values.GetField(field) == "" || actual.GetField(field) == "" ||
			(field == resolver.FieldEventTime && resolver.IsDateOf(actual.EventTime, t.Values.EventTime))
	})
}

// checkOfferedValues holds the move if it contradicts offer.
func (t *task) checkOfferedValues(offer *custody.Record) {
	if fields := t.listContradictedFields(offer); len(fields) > 0 {
		t.holdUntilApplied(CodeDiffers, "the offer %s has %s %.80q, and the row may be an outdated copy of a report of %s; "+
			"import that company's later reports, if there are any", t.formatPosition(offer.Index), fields[0],
			new(resolver.NewValues(&offer.Event)).GetField(fields[0]), offer.Origin)
	}
}

// checkAdjacentTransfers holds a message if another company has reported a transfer with its type and no other
// location, no move lies between the two, and no other row has that entry. Its sender can have replaced the time.
func (t *task) checkAdjacentTransfers() {
	for _, record := range t.listPossibleOriginals() {
		isElsewhere := slices.ContainsFunc(t.listContradictedFields(record), func(field resolver.Field) bool {
			return field == resolver.FieldLocation || field == resolver.FieldFacility
		})
		if reporter := t.findReporter(record); reporter != "" && t.owners[record.Index] == nil && !isElsewhere {
			t.holdUntilApplied(resolver.CodeConflict, "the row may be a copy of the report %s of %s with another time; import "+
				"that company's later reports, or if none follows, run %s", t.formatPosition(record.Index), reporter,
				resolver.FormatCommand(t.Latest, "--discard"))
			return
		}
	}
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
func (t *task) checkSiteReporter() {
	if reporter := t.findSiteReporter(t.getSite()); reporter != "" {
		t.holdUntilApplied(CodeMissingMove, "%s has reported this sender's last move at the row's location, and has not "+
			"recorded this one yet", reporter)
	}
}
