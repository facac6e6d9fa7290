package pipeline

import (
	"github.com/nerova-freight/ledger/internal/company/intake"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/execution"
)

// newCostLimitReader returns an intake.Options.GetCostLimits.
func newCostLimitReader(source *service.Service, contracts execution.Registry) func() intake.CostLimits {
	model := contracts.NewCostModel()
	computeCost := func(records []byte) (total int64) {
		for _, body := range replica.VisitSharedRecords(records) {
			cost := model.ComputeCost(body)
			total += cost.Ordinary + cost.Control
		}
		return total
	}
	return func() (limits intake.CostLimits) {
		progress := source.GetProgress()
		if config := progress.Keyring.Config; replica.NeedsRelay(config, progress.Company) {
			return intake.CostLimits{ComputeCost: computeCost, MaxEntryCost: config.GetParticipantCostLimit()}
		} else if config.Participants != nil {
			limits.ComputeCost = computeCost
		}
		return limits
	}
}

// GetProposedCost implements agent.Options.GetProposedCost.
func (p *Pipeline) GetProposedCost() int64 { return p.intake.GetProposedCost() }
