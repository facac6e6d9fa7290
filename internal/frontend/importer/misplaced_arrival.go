package importer

import (
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
)

// findMisplacedArrival returns the company's first movement after its last backdated handoff if that is an arrival, or
// else nil. It was recorded while the handoff was missing, and is in truth the container's return.
func (p *planner) findMisplacedArrival() (first *custody.Record) {
	handoff := p.findNewest(func(entry *custody.Record) bool {
		giver, _ := entry.GetParties()
		return entry.Output.IsBackdated && entry.IsEffective && giver == p.company
	})
	if handoff == nil {
		return nil
	}
	for index := range p.dryRun.Projection.Records {
		move := &p.dryRun.Projection.Records[index]
		moveTime := move.Event.Time.UnixMilli
		if move.Index < handoff.Index && move.Output.Action == custody.ActionMoved && move.IsEffective &&
			move.Origin == p.company && moveTime > handoff.GetEffectiveTime()+custody.MaxClockSkew.Milliseconds() &&
			(first == nil || moveTime < first.Event.Time.UnixMilli) {
			first = move
		}
	}
	if first == nil || !first.Event.IsArrival() || first.OutsideParty.IsPresent || handoff.Event.IsArrival() {
		return nil
	}
	return first
}

// planMisplacedArrival returns a preliminary step that reports a misplaced arrival as a receive, or then retracts its
// movement. It returns nil if neither is needed and possible.
func (p *planner) planMisplacedArrival() (*step, error) {
	arrival := p.findMisplacedArrival()
	if arrival == nil {
		return nil, nil
	}
	receipt := p.followAcceptance(p.findNewest(func(entry *custody.Record) bool {
		return entry.Operation.Kind == custody.KindReceive && entry.Origin == p.company &&
			entry.Index > arrival.Index && entry.Operation.Event.Time == arrival.Event.Time
	}))
	kind, arguments := custody.KindRetract, &nerovav1.CustodyOperation{Container: p.container}
	switch {
	case receipt == nil:
		kind, arguments.ExpectedVersion = custody.KindReceive, new(p.dryRun.Container.Version)
		arguments.EventTime = arrival.Event.Time.ToTime().Format(time.RFC3339Nano)
		addMissingFields(arguments, &arrival.Event)
	case isEffectiveOrPending(receipt):
		arguments.Reference = p.formatPosition(arrival.Index)
	default:
		return nil, nil
	}
	planned, err := p.predictStep(kind, arguments)
	if err != nil || planned.transaction == nil {
		return nil, err
	}
	planned.isPreliminary, planned.keepsRecord = true, true
	return planned, nil
}
