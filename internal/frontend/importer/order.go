package importer

import (
	"cmp"
	"slices"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// A movement belongs to the custody in which it commits. It is misplaced if a load that is reported afterwards ends
// that custody before the movement's time, or if a reversal removes that custody. The import then retracts it, and
// records it again in its turn.

// entryFingerprint marks a waiting report that repeats a misplaced entry, because no message was imported for that.
const entryFingerprint = "entry"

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
	if p.Mode != importfile.ModeMovement || p.request.RetryRejected || !p.canRunNow() {
		return nil
	}
	if earlier := p.waitingPredecessor; earlier != nil && p.Report != nil {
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
	if hasTimeOfDay(transfer.Event.Time) && (event.IsArrival() || event.IsDeparture()) {
		margin = custody.MaxClockSkew
	}
	return !transfer.Event.Time.IsZero() &&
		max(transfer.Event.Time.UnixMilli, transfer.Operation.Event.Time.UnixMilli)+margin.Milliseconds() <
			event.Time.UnixMilli
}

// findMisplacement returns the load or the reversal that makes move misplaced, or will once it is answered, or nil.
func (p *planner) findMisplacement(move *custody.Record) *custody.Record {
	if move == nil || move.Output.Action != custody.ActionMoved || move.Origin != p.company ||
		move.Operation.IsLateMovement() || !p.source.Clock.Config.HasRuleVersion(consortium.RuleVersion2) {
		return nil
	}
	for index := range p.dryRun.Projection.Records {
		entry := &p.dryRun.Projection.Records[index]
		isReversal := (entry.Output.Action == custody.ActionReversed && entry.Index > move.Index) ||
			p.isOpenReversal(entry)
		switch {
		case isReversal && entry.Output.Reference < move.Index:
			return entry
		case entry.Index < move.Index && entry.State != custody.StateOpen:
		case p.isEarlierLoad(entry, &move.Event) && isClearlyBefore(entry, &move.Operation.Event):
			return entry
		case entry.IsEffective && entry.Output.Action.IsHolderChange():
			return nil
		}
	}
	return nil
}

// planMisplacedMove withdraws move because of cause, or sends the statement again if that has been done.
func (p *planner) planMisplacedMove(move, cause *custody.Record) (*step, error) {
	switch {
	case cause.State == custody.StateOpen:
		planned := p.awaitEntry(cause)
		planned.keepsRecord = true
		return planned, nil
	case !move.IsEffective:
		if p.Report == nil {
			addMissingFields(p.Shared, &move.Event) // An empty cell changes nothing.
		}
		return p.planNewMove()
	case p.isDated() && p.event.Time.UnixMilli < p.dryRun.GetEarliestTime():
		return refuse(custody.CodeStaleEvent, "after %s, the move %s is outside this company's custody, and a later "+
			"transfer has been recorded", p.formatPosition(cause.Index), p.formatPosition(move.Index)), nil
	}
	planned, err := p.predictAmendment(move, custody.KindRetract, p.newCorrection(move))
	if err == nil {
		planned.isPreliminary, planned.keepsRecord = planned.transaction != nil, true
	}
	return planned, err
}

// listMisplacedRows returns a waiting report for each movement that the last predicted entry makes misplaced.
func (p *planner) listMisplacedRows() (rows []*row, err error) {
	entries := p.dryRun.Projection.Records
	cause := &entries[len(entries)-1]
	if !cause.Operation.Reverse && cause.Event.Type != "LOAD" {
		return nil, nil
	}
	moves := map[string]*custody.Record{}
	for index := range entries {
		move := &entries[index]
		if move.IsEffective && !move.Event.Time.IsZero() && p.findMisplacement(move) == cause {
			moves[p.formatPosition(move.Index)] = move
		}
	}
	if len(moves) == 0 {
		return nil, nil
	}
	moveRecords := map[*custody.Record]*moveRecord{}
	err = p.visitRecords(KeyPrefix+p.container+"/", func(stored records.Record) error {
		record, err := p.decodeMoveRecord(stored)
		if err == nil && record.Report != nil && moves[record.Position] != nil {
			moveRecords[moves[record.Position]] = record
		}
		return err
	})
	for _, move := range moves {
		if misplaced := p.newMisplacedRow(move, moveRecords[move]); misplaced != nil {
			rows = append(rows, misplaced)
		}
	}
	slices.SortFunc(rows, func(left, right *row) int {
		return cmp.Compare(left.event.Time.UnixMilli, right.event.Time.UnixMilli)
	})
	return rows, cmp.Or(err, p.node.ReserveMemory(len(rows)*importfile.RowMemoryBytes))
}

// newMisplacedRow returns a waiting report of move, or nil. record is nil unless move was imported from a report.
func (p *planner) newMisplacedRow(move *custody.Record, record *moveRecord) *row {
	source := &nerovav1.ImportRow{
		Line: p.Line, Segment: p.Segment, Mode: importfile.ModeMovement, Fingerprint: entryFingerprint,
		Report: &nerovav1.ImportReport{Function: importfile.FunctionOriginal},
		Shared: &nerovav1.CustodyOperation{
			Container: p.container, EventTime: move.Event.Time.ToTime().Format(time.RFC3339Nano),
		},
	}
	addMissingFields(source.Shared, &move.Event)
	if move.Event.Type == "LOAD" {
		source.Shared.Company = p.company
	}
	file := p.file
	if record != nil {
		reports := record.listReports()
		source.Report, source.Shared = reports[len(reports)-1].Report, reports[len(reports)-1].Shared
		source.Line, source.Segment, source.Fingerprint, file = record.Line, record.Segment, "", record.File
	}
	misplaced, err := p.newRow(source, file, "")
	if err != nil {
		return nil
	}
	misplaced.waitingKey, misplaced.operations = misplaced.computeKey(WaitingPrefix, source.Mode), p.operations
	if record != nil {
		misplaced.key = record.key
	}
	return misplaced
}

// checkLaterArrival refuses a handoff after which the company has reported an arrival, since the container would end
// with the wrong holder. A load instead makes that arrival misplaced.
func (p *planner) checkLaterArrival() *step {
	if p.Mode != importfile.ModeHandoff || p.event.IsArrival() || p.request.RetryRejected ||
		(p.event.Type == "LOAD" && p.source.Clock.Config.HasRuleVersion(consortium.RuleVersion2)) {
		return nil
	}
	container := &p.dryRun.Container
	arrival := p.findNewest(func(entry *custody.Record) bool {
		return entry.Index > container.HolderIndex && entry.Output.Action == custody.ActionMoved && entry.IsEffective &&
			entry.Origin == p.company && entry.Event.IsArrival() &&
			isClearlyBefore(&custody.Record{Event: p.event}, &entry.Event)
	})
	if arrival == nil || container.Holder != p.company {
		return nil
	}
	return refuse(custody.CodeStaleEvent, "the handoff is dated before this company's own arrival %s; "+
		"retract or correct that move"+retryAdvice, p.formatPosition(arrival.Index))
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
