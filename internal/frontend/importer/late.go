package importer

import (
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// findLaterTransfer returns the transfer that ended the company's custody after the statement's movement, or nil.
func (p *planner) findLaterTransfer() *custody.Record {
	isHandoff := p.Report != nil && p.event.Type == "LOAD" && p.findOperator(p.Shared, p.Report) != p.company
	if p.Mode != importfile.ModeMovement || isHandoff || (p.Report == nil && !p.hasTimeOfDay()) ||
		!p.source.Clock.Config.HasRuleVersion(consortium.RuleVersion2) {
		return nil
	}
	projection := p.dryRun.Projection
	transfer := projection.FindRecord(projection.FindEndedCustody(p.company, &p.event).TransferIndex)
	if transfer == nil || p.event.Time.UnixMilli < p.dryRun.GetEarliestTime() {
		return transfer
	}
	// An arrival may follow an undated transfer, and then is a new transfer.
	if p.dryRun.Container.Holder == p.company || (p.event.IsArrival() && transfer.Event.Time.IsZero()) {
		return nil
	}
	return transfer
}

func (p *planner) planLateMovement(transfer *custody.Record) (*step, error) {
	arguments := copyEventFields(p.Shared)
	arguments.Reference = p.formatPosition(transfer.Index)
	planned, err := p.predictStep(custody.KindMovement, arguments)
	if err == nil {
		planned.isNewMove = true
	}
	return planned, err
}
