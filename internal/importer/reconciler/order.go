package reconciler

import (
	"strings"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// A movement belongs to the custody in which it commits, and the ledger cannot insert a transfer. The import withdraws
// no correct entry to make room for one, because a new entry would have neither its corrections nor its readers. It
// holds the transfer, and prints the plan.

// formatPlan returns the steps that withdraw the effective moves after index for which isMatch is true, newest first,
// and that record them again. It returns "" if there are none.
func (t *task) formatPlan(index uint64, isMatch func(*custody.Record) bool) string {
	const maxStepCount = 20
	var withdrawals, commands []string
	t.FindNewest(func(record *custody.Record) bool {
		action, verb := record.Output.Action, "reverse "
		if action == custody.ActionMoved {
			verb = "retract "
		}
		if record.Index > index && record.IsEffective && (t.isOwnMovement(record) || action.IsTransfer()) && isMatch(record) {
			step := verb + t.formatPosition(record.Index)
			if owner := t.owners[record.Index]; owner == nil {
				step += " (which no import of this company records again)"
			} else if !owner.IsCancelled {
				commands = append([]string{", then " + resolver.FormatCommand(owner.Latest, "--apply")}, commands...)
			}
			withdrawals = append(withdrawals, step)
		}
		return record.Index <= index || len(withdrawals) == maxStepCount
	})
	if withdrawals == nil {
		return ""
	}
	return "if the row is right, " + strings.Join(withdrawals, ", ") + `, run "nerova import --waiting"` +
		strings.Join(commands, "") + "; otherwise run " + resolver.FormatCommand(t.Latest, "--discard")
}

// awaitEntry holds the move until open, an offer, a request or a proposal, has its answer.
func (t *task) awaitEntry(open *custody.Record) {
	t.result = NewResult(StatusWaiting, CodeMissingMove, "the row follows %s, which has no answer yet",
		t.formatPosition(open.Index))
}

// checkEarliestTime holds a move that is dated before the present custody.
func (t *task) checkEarliestTime() {
	container := &t.DryRun.Container
	if t.Creator.Mode == importfile.ModeRegister || t.Time.IsZero() || t.Time.UnixMilli >= t.DryRun.GetEarliestTime() {
		return
	}
	if proposal := t.FindNewest(func(record *custody.Record) bool {
		return t.isOpenProposal(record) && (record.Operation.Reverse || !record.Operation.Event.Time.IsZero())
	}); proposal != nil {
		t.awaitEntry(proposal)
		return
	}
	t.result = NewResult(StatusRejected, custody.CodeStaleEvent,
		"the event time is before %s received the container in %s",
		container.Holder, t.formatPosition(container.HolderIndex))
	if !t.Creator.IsMessage() {
		return
	}
	t.result.Status = StatusWaiting
	plan := t.formatPlan(0, func(record *custody.Record) bool { return record.GetEffectiveTime() > t.Time.UnixMilli })
	if plan != "" && !t.isReportOf("GTOT") {
		t.result.Code, t.result.Reason = CodeTransferOrder, t.result.Reason+"; "+plan
	}
}

// checkEarlierMoves holds a move that must wait for an earlier one.
func (t *task) checkEarlierMoves() {
	if t.Creator.Mode != importfile.ModeMovement || (!t.canRunNow() && !t.isOwnLoad()) {
		return
	}
	open := t.FindNewest(func(record *custody.Record) bool {
		if record.State != custody.StateOpen {
			return false
		}
		// A second request would replace the company's first. After another company's request, of which a file has a
		// copy, the move is that company's too.
		isEarlierRequest := record.Output.Action == custody.ActionRequested &&
			(t.Time.IsZero() || record.Event.Time.UnixMilli <= t.Time.UnixMilli)
		if record.Origin != t.Company {
			return isEarlierRequest && t.owners[record.Index] != nil && t.record != record && !t.isForced()
		}
		return isEarlierRequest || (record.Operation.Reverse && t.isOpenProposal(record)) || t.isLoadBefore(record, &t.event)
	})
	switch {
	case open != nil:
		t.awaitEntry(open)
	case t.isForced() || !t.Creator.IsMessage() || !t.canRunNow():
	case t.waitingTransfer != nil:
		t.holdUntilApplied(CodeMissingMove, "the earlier report %s is waiting", t.waitingTransfer.Latest.ID)
	case t.isReportOf("DISC"):
		if arrival := t.findUnendedArrival(); arrival != nil {
			t.holdUntilApplied(CodeMissingMove, "the ledger has no departure since the arrival %s",
				t.formatPosition(arrival.Index))
		}
	}
}

// isOpenProposal reports whether record is the company's open proposal about the latest transfer.
func (t *task) isOpenProposal(record *custody.Record) bool {
	return record.Output.Action == custody.ActionCorrectionProposed && record.State == custody.StateOpen &&
		record.Origin == t.Company && record.Output.Reference == t.DryRun.Container.TransferIndex
}

// isLoadBefore reports whether record hands the company's container to a vessel before event.
func (t *task) isLoadBefore(record *custody.Record, event *custody.Event) bool {
	giver, _ := record.GetParties()
	return giver == t.Company && record.Event.Type == "LOAD" && isStanding(record) && isClearlyBefore(record, event)
}

// isClearlyBefore reports whether no difference of clocks, and no correction of its time, explains that transfer is
// dated before event.
func isClearlyBefore(transfer *custody.Record, event *custody.Event) bool {
	margin := 24 * time.Hour
	switch {
	case !event.IsArrival() && !event.IsDeparture():
	case resolver.HasTimeOfDay(transfer.Event.Time):
		margin = custody.MaxClockSkew
	case !resolver.HasTimeOfDay(event.Time):
		margin = 22 * time.Hour // Consecutive dates are 23 hours apart when daylight saving time begins.
	}
	return !transfer.Event.Time.IsZero() &&
		max(transfer.Event.Time.UnixMilli, transfer.Operation.Event.Time.UnixMilli)+margin.Milliseconds() <
			event.Time.UnixMilli
}

// isOwnMovement reports whether record is an effective movement of the company, and no late one.
func (t *task) isOwnMovement(record *custody.Record) bool {
	return record.Output.Action == custody.ActionMoved && record.IsEffective && record.Origin == t.Company &&
		record.GetEndingTransferIndex() == 0
}

// findEarlierLoad returns a load that has ended the custody of the move's entry before the move's time, or nil.
func (t *task) findEarlierLoad() *custody.Record {
	if t.DryRun.Container.HolderIndex < t.record.Index || !t.isOwnMovement(t.record) {
		return nil
	}
	for index := range t.DryRun.Projection.Records {
		switch record := &t.DryRun.Projection.Records[index]; {
		case record.Index < t.record.Index || !record.IsEffective || record.Output.Action == custody.ActionReversed:
		case t.isLoadBefore(record, &t.record.Event) && isClearlyBefore(record, &t.record.Operation.Event):
			return record
		case record.Output.Action.IsHolderChange():
			return nil
		}
	}
	return nil
}

// checkArrivalsAfterLoad holds a load that a correction has dated before an arrival, which the company has recorded as
// a movement of the custody that the load ended. That arrival should have returned the container, if the load is still
// its latest move.
func (t *task) checkArrivalsAfterLoad() {
	load := t.findCorrectionTarget(t.record)
	if giver, _ := load.GetParties(); giver != t.Company || t.record.Event.Type != "LOAD" || t.record.CorrectedBy == nil ||
		t.ApplySequence != 0 || load.Index != t.getCustody().LatestMove.Index {
		return
	}
	arrival := t.FindNewest(func(record *custody.Record) bool {
		return record.Output.Action == custody.ActionMoved && record.IsEffective && record.Origin == t.Company &&
			record.Event.IsArrival() && isClearlyBefore(&custody.Record{Event: t.record.Event}, &record.Event)
	})
	if arrival == nil {
		return
	}
	step := "record it again"
	if owner := t.owners[arrival.Index]; owner != nil {
		step = "run " + resolver.FormatCommand(owner.Latest, "--apply")
	}
	t.result = NewResult(StatusWaiting, CodeTransferOrder, "the load is now dated before the arrival %s, which has not "+
		"returned the container; retract that and %s, or to keep both, run %s", t.formatPosition(arrival.Index), step,
		resolver.FormatCommand(t.Latest, "--apply"))
}

// checkLaterMovements holds a load before any of the company's movements, and any other handoff before an arrival,
// since the container would end with the wrong holder.
func (t *task) checkLaterMovements() {
	isLoad := t.event.Type == "LOAD"
	if t.event.IsArrival() || t.DryRun.Container.Holder != t.Company || (t.isForced() && !isLoad) {
		return
	}
	if plan := t.formatPlan(t.getCustody().HolderChange.Index, func(record *custody.Record) bool {
		return (isLoad || record.Event.IsArrival()) && isClearlyBefore(&custody.Record{Event: t.event}, &record.Event)
	}); plan != "" {
		t.result = NewResult(StatusWaiting, CodeTransferOrder,
			"the handoff is dated before this company's own moves; %s", plan)
	}
}

// checkReversalOrder holds the reversal of transfer if later moves stand. --apply lets it withdraw later movements.
func (t *task) checkReversalOrder(transfer *custody.Record) {
	if plan := t.formatPlan(transfer.Index, func(record *custody.Record) bool {
		return !t.isForced() || record.Output.Action.IsTransfer()
	}); plan != "" {
		t.result = NewResult(StatusWaiting, CodeTransferOrder, "later moves prevent the reversal of %s; %s",
			t.formatPosition(transfer.Index), plan)
	}
}

// findUnendedArrival returns the arrival after which the ledger has no departure before the move's discharge, or
// nil. The container cannot then have been on a vessel.
func (t *task) findUnendedArrival() *custody.Record {
	present := t.getCustody()
	receipt := present.HolderChange
	isReportedByHolder := receipt.Operation.Kind == custody.KindReceive ||
		(receipt.Output.Action == custody.ActionAccepted && receipt.Origin != present.Holder)
	if present.Holder == t.Company {
		if earlier, _ := t.DryRun.Projection.FindCustody(t.Time.UnixMilli); earlier.HolderChange == receipt {
			present = earlier
		} else if !isReportedByHolder {
			return nil
		}
		// The giver may have reported the same discharge with its own time.
		if present.LatestMove == receipt && !isReportedByHolder &&
			(receipt.Event.Time.IsZero() || receipt.Event.Time.ToTime().Sub(t.Time.ToTime()).Abs() <= 24*time.Hour) {
			return nil
		}
	} else if !isReportedByHolder || !receipt.Event.IsArrival() || t.DryRun.Container.Offer.Receiver == t.Company {
		return nil // Only a company that reports its own arrivals is known to report its departures.
	}
	if !present.LatestMove.Event.IsArrival() || present.OutsideParty.IsPresent {
		return nil
	}
	return present.LatestMove
}
