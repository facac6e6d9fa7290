package importer

import (
	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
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

// isStale reports whether the statement's move happened before the holder received the container.
func (p *planner) isStale() bool {
	return p.isDated() && p.event.Time.UnixMilli < p.dryRun.GetEarliestTime()
}

// describeStaleRow rejects a stale statement. A report in another company's custody waits for its late transfer.
func (p *planner) describeStaleRow() *nerovav1.ImportResult {
	container := &p.dryRun.Container
	result := newResult(StatusRejected, custody.CodeStaleEvent,
		"the event time is before %s received the container in %s",
		container.Holder, p.formatPosition(container.HolderIndex))
	if p.Report != nil && p.hasLateTransfers() &&
		p.dryRun.Projection.FindDividedCustody("", "", &p.event).TransferIndex != 0 {
		result.Status = StatusWaiting
	}
	return result
}

func (p *planner) hasLateTransfers() bool {
	return p.source.Clock.Config.HasRuleVersion(consortium.RuleVersion3)
}

// findReportedParties returns the parties of the transfer that the statement can be. receiver is empty if it is none,
// and giver if the statement does not name it.
func (p *planner) findReportedParties() (giver, receiver string) {
	operator := p.findOperator(p.Shared, p.Report)
	switch isReport := p.Report != nil; {
	case p.Mode != importfile.ModeMovement:
		return p.company, p.getReceiver()
	case isReport && p.event.Type == "LOAD" && operator != p.company:
		return p.company, p.findLoadReceiver(operator, p.dryRun.Projection.FindEndedCustody(p.company, &p.event).Giver)
	case isReport && p.event.Type == "DISC" && !p.request.RetryRejected:
		return operator, p.company
	case p.event.IsArrival() || (isReport && p.event.Type == "LOAD"):
		return "", p.company
	}
	return "", ""
}

// buildLateTransfer returns the late transfer that records the statement. arguments is nil if it is none.
func (p *planner) buildLateTransfer() (kind custody.Kind, arguments *nerovav1.CustodyOperation) {
	giver, receiver := p.findReportedParties()
	holder := p.dryRun.Container.Holder
	canMoveNow := !p.isStale() && (giver == "" || giver == holder)
	if receiver == "" || receiver == giver || canMoveNow || (p.Report == nil && !p.hasTimeOfDay()) ||
		!p.hasLateTransfers() {
		return 0, nil
	}
	divided := p.dryRun.Projection.FindDividedCustody(giver, receiver, &p.event)
	if divided.TransferIndex == 0 {
		return 0, nil
	}
	arguments = copyEventFields(p.Shared)
	arguments.Reference = p.formatPosition(divided.TransferIndex)
	if receiver == p.company {
		arguments.Company = divided.Holder
		return custody.KindReceive, arguments
	}
	arguments.To = receiver
	return custody.KindHandoff, arguments
}

func (p *planner) planLateReport(kind custody.Kind, arguments *nerovav1.CustodyOperation) (*step, error) {
	planned, err := p.predictStep(kind, arguments)
	if err != nil {
		return nil, err
	}
	planned.isNewMove = true
	if p.Report != nil && planned.result.Code == custody.CodeOnHold {
		planned.result.Status = StatusWaiting
	}
	return planned, nil
}
