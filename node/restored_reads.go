package node

import (
	"context"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const catchUpPollInterval = 100 * time.Millisecond

// monitorCatchUp sets hasCaughtUp once the agent of this node or of its leader has reached the other companies' chains.
func (n *node) monitorCatchUp() error {
	var targetSlot *uint64
	for n.getGeneration() != 1 && !n.hasCaughtUp.Load() && timing.Sleep(n.ctx, supervisionInterval) {
		if runner := n.agent.Load(); runner != nil {
			status, progress := runner.GetStatus(), n.service.GetProgress()
			if targetSlot == nil && status.IsReady && status.HasCaughtUp {
				targetSlot = new(getReportedSlot(status, progress.Keyring.Config.FaultCount))
			}
			n.hasCaughtUp.Store(targetSlot != nil && progress.Applied.Slot >= *targetSlot)
		} else if leader := n.getLeader(); leader != "" && n.mayLackAcknowledgedEntries(n.ctx) {
			n.hasCaughtUp.Store(fetchRevocations(n.ctx, n.mesh, []string{leader})[leader].HasCaughtUp)
		}
	}
	return nil
}

// getReportedSlot returns the highest slot that more than faultCount members have applied. It can exceed their
// certified slots, if only the lost generation had its certificate.
func getReportedSlot(status agent.Status, faultCount int) uint64 {
	slots := make([]uint64, faultCount+1)
	for _, company := range status.Companies {
		slots = append(slots, company.AppliedSlot)
	}
	slices.Sort(slots)
	return slots[len(slots)-1-faultCount]
}

// mayLackAcknowledgedEntries reports whether a lost generation may have acknowledged shared entries that the company
// log does not have yet. None follows the approval of a new signing key.
func (n *node) mayLackAcknowledgedEntries(ctx context.Context) bool {
	progress := n.service.GetProgress()
	if len(progress.GenerationStarts) == 1 || n.hasCaughtUp.Load() {
		return false
	}
	config := progress.Keyring.Config
	member := config.GetAnyMember(progress.Company)
	if member == nil {
		return config.GetMemberID(progress.Company) == 0 // A removed company would wait for good.
	}
	isRetired := false
	err := n.replica.Query(ctx, func(query *replica.Query) error {
		isRetired = query.IsKeyRetired(member.SigningKey)
		return nil
	})
	return isRetired || err != nil
}

// waitForCatchUp implements server.Options.WaitForCatchUp.
func (n *node) waitForCatchUp(ctx context.Context, timeout time.Duration) bool {
	for remaining := timeout; n.mayLackAcknowledgedEntries(ctx); remaining -= catchUpPollInterval {
		if remaining <= 0 || !timing.Sleep(ctx, catchUpPollInterval) {
			return false
		}
	}
	return true
}
