package reconciler

import (
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// A new move is held if the ledger can have it already: as an edited CSV row, or as another company's entry.

// mayBeCopyOf reports whether the move can be a copy of record, another company's report. The operator that the message
// or the ledger names gets such copies, and sends none. Nor does the company copy a move of its own custody.
func (t *task) mayBeCopyOf(record *custody.Record) bool {
	reporter := record.Origin
	if reporter == t.Company {
		reporter = record.GetOtherParty()
	}
	actual, _ := t.DryRun.Projection.FindCustody(t.Time.UnixMilli)
	isInOwnCustody := record.Output.Action == custody.ActionMoved && resolver.HasTimeOfDay(t.Time) &&
		actual.Holder == t.Company && record.Index < actual.HolderChange.Index && !t.hasOnlyAmbiguousTime(record)
	return !t.IsOwn && !isInOwnCustody && reporter != t.findOperator() && reporter != t.DryRun.GetOperator()
}

// checkSimilarEntries holds a new move if an entry with its type and clock time may or may not be that move.
func (t *task) checkSimilarEntries() {
	takesContainer := t.event.IsArrival() && t.DryRun.Container.Holder != t.Company
	similar := t.findRecord(func(record *custody.Record) bool {
		giver, _ := record.GetParties()
		isMovement := record.Output.Action == custody.ActionMoved
		switch {
		case t.owners[record.Index] != nil || !t.hasTime(record, resolver.IsSameReading):
			return false
		case record.Event.Type != t.event.Type:
			return t.mayBeUntypedVersionOf(record)
		case t.isAmbiguousMatch(record):
			return true
		case !isStanding(record) && !isMovement && t.isReportOfOtherCompany(record):
			return (record.State == custody.StateReversed || isRefused(record)) && t.mayBeCopyOf(record)
		case t.isOwn(record) || (isStanding(record) && giver == t.Company):
			return isStanding(record)
		}
		return t.mayBeCopyOf(record) ||
			(takesContainer && (t.findOperator() != record.Origin || (!isMovement && resolver.HasTimeOfDay(t.Time))))
	})
	if latest := t.getCustody().LatestMove; t.Time.IsZero() && takesContainer && latest.Event.Time.IsZero() &&
		latest.Event.Type == t.event.Type && t.isReportOfOtherCompany(latest) && t.mayBeCopyOf(latest) {
		similar = latest
	}
	switch {
	case similar == nil:
	case !isStanding(similar):
		t.rejectWithdrawnMove(similar, string(similar.State))
	default:
		t.result = NewResult(StatusWaiting, resolver.CodeConflict, "the entry %s of %s has the row's clock time and no "+
			"other event type; if the row is another move, run %s, or else use --discard", t.formatPosition(similar.Index),
			similar.Origin, resolver.FormatCommand(t.Creator, "--new-move"))
		if t.isReportOfOtherCompany(similar) && !t.IsOwn {
			t.result.Reason += "; if the file copies that company's reports, import it again with --kind copy"
		}
	}
}

// isAmbiguousMatch reports whether record can be the move only by a time that can have been a mistake. Such a time does
// not show whose custody the move is in.
func (t *task) isAmbiguousMatch(record *custody.Record) bool {
	return t.owners[record.Index] == nil && t.isSameMove(record) && t.hasOnlyAmbiguousTime(record)
}

// checkAmbiguousCancellation holds the cancellation of a move without an entry if the company may have that entry.
func (t *task) checkAmbiguousCancellation() {
	record := t.findRecord(func(record *custody.Record) bool { return t.isOwn(record) && t.isAmbiguousMatch(record) })
	if record != nil && !t.isForced() && !t.IsNewMove && !t.Latest.Decision.IsDiscarded {
		t.result = NewResult(StatusWaiting, resolver.CodeConflict, "the entry %s has had the cancelled move's time; "+
			"retract or reverse it, or if it is another move, run %s", t.formatPosition(record.Index),
			resolver.FormatCommand(t.Latest, "--apply"))
	}
}

// isReportOfOtherCompany reports whether another company has sent record, or the offer or request that it accepts.
func (t *task) isReportOfOtherCompany(record *custody.Record) bool {
	return !t.isOwn(record) || (record.Output.Action == custody.ActionAccepted && record.Origin == t.Company)
}

// mayBeUntypedVersionOf reports whether record, which has the move's clock time, is the company's own report, and only
// one of the two has an event type. An untyped handoff or registration is no version of a movement.
func (t *task) mayBeUntypedVersionOf(record *custody.Record) bool {
	return t.Creator.Mode == importfile.ModeMovement && resolver.HasTimeOfDay(t.Time) && t.isOwn(record) &&
		isStanding(record) &&
		(t.event.Type == "" || (record.Event.Type == "" && record.Output.Action == custody.ActionMoved))
}

// checkRecordedInstants holds a new move if another move's entry has its type and instant. The resolver has merged
// the moves whose facts have equal times, but a correction can have set the entry's, one time can lack its seconds, or
// the other move can be held.
func (t *task) checkRecordedInstants() {
	for _, other := range t.tasks {
		record := other.record
		if !isStanding(record) || other.IsCancelled || record.Event.Type != t.event.Type || !t.canBeMove(record) ||
			!resolver.HasTimeOfDay(t.Time) || !resolver.IsSameInstant(record.Event.Time, t.Time) {
			continue
		}
		appliedTime := resolver.ParseTime(other.anchor.Binding.Applied.EventTime)
		isStatedSeparately := t.sharesFileWith(other) && appliedTime == record.Event.Time
		// The arrival can be a copy of the receiver's report of the handoff, and would take the container back.
		isDelivered := other.Creator.Mode == importfile.ModeHandoff && t.Creator.Mode == importfile.ModeMovement &&
			t.event.IsArrival() && t.DryRun.Container.Holder != t.Company
		if isDelivered {
			t.holdUntilApplied(resolver.CodeConflict, "the handoff %s has the row's event type and time; if the row is that "+
				"move, run %s", t.formatPosition(record.Index), resolver.FormatCommand(t.Latest, "--discard"))
		} else if other.Hold != nil || (appliedTime.UnixMilli != t.Time.UnixMilli && !isStatedSeparately) {
			t.result = NewResult(StatusWaiting, resolver.CodeConflict, "the entry %s has the row's event type and time; "+
				"if the row is that move, run %s, or else use --new-move", t.formatPosition(record.Index),
				resolver.FormatCommand(t.Creator, "--same-as "+other.Latest.ID))
		}
	}
}

// sharesFileWith reports whether the request's file states both moves, so that neither is an edited copy of the other.
func (t *task) sharesFileWith(other *task) bool { return t.isRequested && other.isRequested }

// checkRepeatedEvent holds a CSV row that may be an imported row with an edited time or location. A key rules that out,
// unless a restore has lost the fact with that key. A message can likewise precede a lost change of its time.
func (t *task) checkRepeatedEvent() {
	if t.Creator.IsMessage() && t.MayLackFact == nil {
		return
	}
	for _, record := range t.listPossibleOriginals() {
		switch owner := t.owners[record.Index]; {
		case !t.isOwn(record) || !t.canBeMove(record):
		case owner != nil && !t.sharesFileWith(owner) && t.MayBeCopyOf(owner.Move):
			t.setHold(resolver.NewCopyHold(t.Move, owner.Latest, "because the container cannot make that move twice in a row"))
		case owner == nil && !t.Time.IsZero() && t.mayLackFact(record):
			t.holdUntilApplied(resolver.CodeRepeatedEvent, "the row may be another version of the move %s, whose fact a "+
				"restore may have lost; import the files that followed the backup again", t.formatPosition(record.Index))
		}
	}
}

// listPossibleOriginals returns the entries of the move's type that no other move separates from it.
func (t *task) listPossibleOriginals() (records []*custody.Record) {
	isHandoff := t.Creator.Mode == importfile.ModeHandoff
	if !isHandoff && !t.event.IsArrival() && !t.event.IsDeparture() && !t.Time.IsZero() {
		return nil
	}
	repeatsFile := slices.ContainsFunc(t.tasks, func(other *task) bool {
		return other.isRequested && other.Creator.Sequence < t.Creator.Sequence
	})
	var previous, next *custody.Record
	latest := t.getCustody().LatestMove
	for index := range t.DryRun.Projection.Records {
		record := &t.DryRun.Projection.Records[index]
		switch unixMilli := record.Event.Time.UnixMilli; {
		case !record.IsEffective || record.Output.Action == custody.ActionRemarked:
		case record.Event.Time.IsZero():
			// A file that repeats the container's other rows and lacks this one has it in edited form.
			if record.Output.Action == custody.ActionMoved && (record == latest || (repeatsFile && t.Time.IsZero())) {
				records = append(records, record)
			}
			previous = nil
		// A handoff at the time of the container's return need not follow that return.
		case t.Time.IsZero() || (isHandoff && unixMilli == t.Time.UnixMilli):
		case unixMilli <= t.Time.UnixMilli && (previous == nil || unixMilli >= previous.Event.Time.UnixMilli):
			previous = record
		case unixMilli > t.Time.UnixMilli && (next == nil || unixMilli < next.Event.Time.UnixMilli):
			next = record
		}
	}
	// A later row of the same file is not recorded yet.
	if next != nil && slices.ContainsFunc(t.tasks, func(other *task) bool {
		return other.isRequested && other.Time.UnixMilli > t.Time.UnixMilli &&
			other.Time.UnixMilli < next.Event.Time.UnixMilli
	}) {
		next = nil
	}
	return slices.DeleteFunc(append(records, next, previous), func(record *custody.Record) bool {
		return record == nil || record.Event.Type != t.event.Type
	})
}

// mayBeNextMove reports whether a row without a key or a time of day can be a second move like record, such as the
// next voyage, as well as record itself. Only a container's last row in a file says where it is now.
func (t *task) mayBeNextMove() bool {
	if !t.IsFile || !t.isRequested || t.HasKey || t.Latest.IsMessage() || resolver.HasTimeOfDay(t.Time) ||
		t.Creator.Mode == importfile.ModeRegister || !t.canRunNow() {
		return false
	}
	lastID := t.Requested[len(t.Requested)-1]
	return slices.ContainsFunc(t.Facts, func(fact *resolver.Fact) bool { return fact.ID == lastID }) && t.hasMovedSince()
}

// hasMovedSince reports whether the container has moved after record, within the move's date if it has one.
func (t *task) hasMovedSince() bool {
	latest := t.getCustody().LatestMove
	if t.Creator.Mode == importfile.ModeHandoff {
		latest = t.getCustody().HolderChange
	}
	return latest.Index > t.findCorrectionTarget(t.record).Index &&
		(t.Time.IsZero() || latest.GetEffectiveTime() < t.Time.ToTime().AddDate(0, 0, 1).UnixMilli())
}
