package importer

import (
	"strings"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// A movement belongs to the custody in which it commits. It is misplaced if a load that is recorded afterwards ends
// that custody before the movement's time, and a reversal of that custody withdraws it. The import rejects a row with
// either effect, because a new entry would have neither the corrections nor the readers of the movement.

const recordAgainAdvice = "import this row again, and then import the retracted moves with --retry-rejected"

// awaitEntry returns a step that waits for the answer to open, the company's own offer, request or reversal.
func (p *planner) awaitEntry(open *custody.Record) *step {
	result := newResult(StatusWaiting, codeMissingMove, "the row follows %s, which has no answer yet",
		p.formatPosition(open.Index))
	return &step{result: result, keepsRecord: p.Report == nil}
}

// findTransferProposal returns the company's open reversal of the latest transfer or change of its time, or nil.
func (p *planner) findTransferProposal() *custody.Record {
	return p.findNewest(func(entry *custody.Record) bool {
		return entry.Output.Action == custody.ActionCorrectionProposed && entry.State == custody.StateOpen &&
			entry.Origin == p.company && entry.Output.Reference == p.dryRun.Container.TransferIndex &&
			(entry.Operation.Reverse || !entry.Operation.Event.Time.IsZero())
	})
}

// checkOrder returns a step if the statement's new move must wait for an earlier one that is not settled.
func (p *planner) checkOrder() *step {
	if p.Mode != importfile.ModeMovement || !p.canRunNow() {
		return nil
	}
	if earlier := p.waitingPredecessor; earlier != nil && p.Report != nil && !p.isRetry() {
		return &step{result: newResult(StatusWaiting, codeMissingMove, "the earlier report in %s is waiting"+retryAdvice,
			formatSource(earlier.file, earlier.Line, earlier.Segment))}
	}
	open := p.findNewest(func(entry *custody.Record) bool {
		if entry.State != custody.StateOpen || entry.Origin != p.company {
			return false
		}
		// A second request would replace the first.
		isEarlierRequest := entry.Output.Action == custody.ActionRequested &&
			(!p.isDated() || entry.Event.Time.UnixMilli <= p.event.Time.UnixMilli)
		return isEarlierRequest || p.isOpenReversal(entry) || p.isEarlierLoad(entry, &p.event)
	})
	if open == nil {
		return nil
	}
	return p.awaitEntry(open)
}

// isOpenReversal reports whether entry is the company's proposal to reverse the latest transfer.
func (p *planner) isOpenReversal(entry *custody.Record) bool {
	return entry.Operation.Reverse && entry.State == custody.StateOpen && entry.Origin == p.company &&
		entry.Output.Reference == p.dryRun.Container.TransferIndex
}

// isEarlierLoad reports whether entry hands the company's container to a vessel before event.
func (p *planner) isEarlierLoad(entry *custody.Record, event *custody.Event) bool {
	giver, _ := entry.GetParties()
	return giver == p.company && entry.Event.Type == "LOAD" && isStanding(entry) && isClearlyBefore(entry, event)
}

// isClearlyBefore reports whether no difference of clocks, and no correction of its time, explains that transfer is
// dated before event.
func isClearlyBefore(transfer *custody.Record, event *custody.Event) bool {
	margin := 24 * time.Hour
	switch {
	case !event.IsArrival() && !event.IsDeparture():
	case hasTimeOfDay(transfer.Event.Time):
		margin = custody.MaxClockSkew
	case !hasTimeOfDay(event.Time):
		margin = 22 * time.Hour // Consecutive dates are 23 hours apart when daylight saving time begins.
	}
	return !transfer.Event.Time.IsZero() &&
		max(transfer.Event.Time.UnixMilli, transfer.Operation.Event.Time.UnixMilli)+margin.Milliseconds() <
			event.Time.UnixMilli
}

// isOwnMovement reports whether entry is an effective movement of the company, and no late one.
func (p *planner) isOwnMovement(entry *custody.Record) bool {
	return entry.Output.Action == custody.ActionMoved && entry.IsEffective && entry.Origin == p.company &&
		entry.GetEndingTransferIndex() == 0
}

// findMisplacement returns the load that makes move, which may be nil, misplaced at the statement's time, or nil.
func (p *planner) findMisplacement(move *custody.Record) *custody.Record {
	if move == nil || !p.isOwnMovement(move) || !p.source.Clock.Config.HasRuleVersion(consortium.RuleVersion2) {
		return nil
	}
	for index := range p.dryRun.Projection.Records {
		switch entry := &p.dryRun.Projection.Records[index]; {
		case entry.Index < move.Index || !entry.IsEffective || entry.Output.Action == custody.ActionReversed:
		case p.isEarlierLoad(entry, &move.Event) && isClearlyBefore(entry, &move.Operation.Event) &&
			isClearlyBefore(entry, &p.event):
			return entry
		case entry.Output.Action.IsHolderChange():
			return nil
		}
	}
	return nil
}

// formatMovements returns the positions of the company's movements after index for which isMatch is true, or "".
func (p *planner) formatMovements(index uint64, isMatch func(*custody.Event) bool) string {
	const maxPositionCount = 20
	var positions []string
	for recordIndex := range p.dryRun.Projection.Records {
		entry := &p.dryRun.Projection.Records[recordIndex]
		if entry.Index > index && p.isOwnMovement(entry) && isMatch(&entry.Event) && len(positions) < maxPositionCount {
			positions = append(positions, p.formatPosition(entry.Index))
		}
	}
	return strings.Join(positions, ", ")
}

// checkLaterMovements refuses a load before any of the company's movements, and any other handoff before an arrival,
// since the container would end with the wrong holder.
func (p *planner) checkLaterMovements() *step {
	// Rule version 1 has no retraction.
	isLoad := p.event.Type == "LOAD" && p.source.Clock.Config.HasRuleVersion(consortium.RuleVersion2)
	if p.event.IsArrival() || p.dryRun.Container.Holder != p.company || (p.isRetry() && !isLoad) {
		return nil
	}
	positions := p.formatMovements(p.getCustody().HolderChange.Index, func(event *custody.Event) bool {
		return (isLoad || event.IsArrival()) && isClearlyBefore(&custody.Record{Event: p.event}, event)
	})
	switch {
	case positions == "":
		return nil
	case !isLoad:
		return refuse(custody.CodeStaleEvent, "the handoff is dated before this company's own arrival %s; "+
			"retract or correct that move"+retryAdvice, positions)
	}
	planned := refuse(custody.CodeStaleEvent, "the load is dated before this company's own moves %s; "+
		"if the load is right, retract them, "+recordAgainAdvice, positions)
	planned.keepsRecord = p.Report == nil // A cancellation of the report finds its record.
	return planned
}

// checkReversedMovements refuses a reversal of transfer that would withdraw movements of the company.
func (p *planner) checkReversedMovements(transfer *custody.Record) *step {
	index := p.findCorrectionTarget(transfer).Index
	positions := p.formatMovements(index, func(*custody.Event) bool { return true })
	if positions == "" || index != p.getCustody().HolderChange.Index || p.isRetry() {
		return nil
	}
	return refuse(custody.CodeNotCorrectable, "the reversal of %s would withdraw this company's later moves %s; "+
		"cancel or retract them, "+recordAgainAdvice, p.formatPosition(index), positions)
}

// findUnendedArrival returns the arrival after which the ledger has no departure before the statement's discharge, or
// nil. The container cannot then have been on a vessel.
func (p *planner) findUnendedArrival() *custody.Record {
	present := p.getCustody()
	receipt := present.HolderChange
	isReportedByHolder := receipt.Operation.Kind == custody.KindReceive ||
		(receipt.Output.Action == custody.ActionAccepted && receipt.Origin != present.Holder)
	if present.Holder == p.company {
		if earlier, _ := p.dryRun.Projection.FindCustody(p.event.Time.UnixMilli); earlier.HolderChange == receipt {
			present = earlier
		} else if !isReportedByHolder {
			return nil
		}
		// The giver may have reported the same discharge with its own time.
		if present.LatestMove == receipt && !isReportedByHolder &&
			(receipt.Event.Time.IsZero() || getShift(&receipt.Event, &p.event) <= maxUnreferencedShift) {
			return nil
		}
	} else if !isReportedByHolder || !receipt.Event.IsArrival() || p.dryRun.Container.Offer.Receiver == p.company {
		return nil // Only a company that reports its own arrivals is known to report its departures.
	}
	if !present.LatestMove.Event.IsArrival() || present.OutsideParty.IsPresent {
		return nil
	}
	return present.LatestMove
}
