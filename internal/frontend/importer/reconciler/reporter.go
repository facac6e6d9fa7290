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
// if the company whose event it is has proposed the same, or is its reporter. The company can correct its own values.
func (t *task) holdCopiedAmendment(transfer *custody.Record, fields []resolver.Field) bool {
	target := t.findCorrectionTarget(transfer)
	reporter := t.findOtherSender(transfer, func(next *custody.Record) bool {
		return isProposalFor(next, target) && ((fields == nil && next.Operation.Reverse) || t.repeatsProposal(next, fields))
	})
	if fields == nil || slices.ContainsFunc(fields, func(field resolver.Field) bool { return !t.hasOwnValue(field) }) {
		reporter = cmp.Or(reporter, t.findReporter(transfer))
	}
	if reporter == "" || t.isForced() || t.Latest.Decision.IsDiscarded {
		return false
	}
	difference := t.formatPosition(target.Index) + " is not reversed"
	if fields != nil {
		difference = t.describeFields(fields)
	}
	t.holdUntilApplied(CodeDiffers, "%s, and the row may be an outdated copy of a report of %s; import that company's "+
		"later reports, or answer its corrections%s", difference, reporter, t.formatDiscardAdvice())
	return true
}

// formatDiscardAdvice returns "" for an original message, without which its later changes would be held.
func (t *task) formatDiscardAdvice() string {
	if t.Latest.IsMessage() && !t.Latest.IsAmendment() {
		return ""
	}
	return ", or run " + resolver.FormatCommand(t.Latest, "--discard")
}

// hasOwnValue reports whether the company, and no other, has stated the present value of field in the move's entry.
func (t *task) hasOwnValue(field resolver.Field) bool {
	actual, target := resolver.NewValues(&t.record.Event), t.findCorrectionTarget(t.record)
	statesActual := func(next *custody.Record) bool {
		return (t.FollowAcceptance(next) == t.record || isProposalFor(next, target)) && countStatedFields(next, field) > 0 &&
			actual.HasEqualField(new(resolver.NewValues(&next.Operation.Event)), field)
	}
	return t.FindNewest(statesActual) != nil && t.findOtherSender(t.record, statesActual) == ""
}

// checkCopiedMove holds a copy that would replace a value of the offer that it accepts, or else record an event that
// is another company's to report.
func (t *task) checkCopiedMove() {
	offer := t.FindNewest(func(record *custody.Record) bool {
		return isOpenEntry(record) && record.Output.Action == custody.ActionOffered
	})
	switch {
	case offer != nil && t.isAnswerTo(offer) && (t.isOwnLoad() || offer.Event.Type == t.event.Type) &&
		t.findLaterTransfer() == nil:
		if offer.Event.Type == t.event.Type && t.isEventOfOtherParty(offer) {
			t.checkOfferedValues(offer)
		}
	case t.Creator.IsMessage() && !t.IsNewMove && !isStanding(t.record) && slices.Contains(t.listCarriers(), t.Company):
		t.runChecks((*task).checkAdjacentTransfers, (*task).checkSiteReporter)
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

// checkOfferedValues holds the move if it contradicts a value of offer that none of its facts has had.
func (t *task) checkOfferedValues(offer *custody.Record) {
	offered := resolver.NewValues(&offer.Event)
	for _, field := range t.listContradictedFields(offer) {
		if !slices.ContainsFunc(t.Facts, func(fact *resolver.Fact) bool { return statesValue(fact, &offered, field) }) {
			t.holdUntilApplied(CodeDiffers, "the offer %s has %s %.80q, and the row may be an outdated copy of a report of "+
				"%s; import that company's later reports", t.formatPosition(offer.Index), field, offered.GetField(field),
				offer.Origin)
			return
		}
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
				"that company's later reports%s", t.formatPosition(record.Index), reporter, t.formatDiscardAdvice())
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
