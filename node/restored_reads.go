package node

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	catchUpPollInterval = 100 * time.Millisecond
	// finalRemovalPollCount takes less than the timeout of a read.
	finalRemovalPollCount = int64(3 * time.Second / supervisionInterval)
)

// removalTracker ends the catch-up of a removed company once its replay makes no progress. No member answers such a
// company after its removal, so only the replay can show that it has returned.
type removalTracker struct {
	appliedSlot   uint64
	idlePollCount atomic.Int64
}

func (r *removalTracker) recordPoll(isRemoved bool, appliedSlot uint64) {
	if isRemoved && appliedSlot == r.appliedSlot {
		r.idlePollCount.Add(1)
	} else {
		r.idlePollCount.Store(0)
	}
	r.appliedSlot = appliedSlot
}

func (r *removalTracker) isFinal() bool { return r.idlePollCount.Load() >= finalRemovalPollCount }

func isFormerMember(progress *replica.Progress) bool {
	config := progress.Keyring.Config
	return config.GetAnyMember(progress.Company) == nil && config.GetMemberID(progress.Company) != 0
}

// monitorCatchUp sets hasCaughtUp once the agent of this node or of its leader has reached the other companies' chains.
// A follower that lacks the new signing key also learns of its approval from the leader.
func (n *node) monitorCatchUp() error {
	var targetSlot *uint64
	for n.getGeneration() != 1 && !n.hasApprovedKey.Load() && timing.Sleep(n.ctx, supervisionInterval) {
		progress := n.service.GetProgress()
		n.removalTracker.recordPoll(isFormerMember(progress), progress.Applied.Slot)
		if runner := n.agent.Load(); runner != nil {
			status := runner.GetStatus()
			if targetSlot == nil && status.IsReady && status.HasCaughtUp {
				targetSlot = new(getReportedSlot(status, progress.Keyring.Config.FaultCount))
			}
			n.hasCaughtUp.CompareAndSwap(false, targetSlot != nil && progress.Applied.Slot >= *targetSlot)
		} else if leader := n.getLeader(); leader != "" && n.isRestoreIncomplete() {
			answer := revocation.FetchResponses(n.ctx, n.mesh, []string{leader})[leader]
			n.hasCaughtUp.CompareAndSwap(false, answer.HasCaughtUp)
			n.detectApprovedKey(answer.UsableKeys)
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
func (n *node) mayLackAcknowledgedEntries() bool {
	isRemoved := n.removalTracker.isFinal() && isFormerMember(n.service.GetProgress())
	return !n.hasCaughtUp.Load() && !isRemoved && n.isRestoreIncomplete()
}

// isRestoreIncomplete implements server.Options.IsRestoreIncomplete.
func (n *node) isRestoreIncomplete() bool {
	if len(n.service.GetProgress().GenerationStarts) == 1 || n.hasApprovedKey.Load() {
		return false
	}
	n.detectApprovedKey(n.listPublicSigningKeys())
	return !n.hasApprovedKey.Load()
}

// detectApprovedKey sets hasApprovedKey if the epoch's key is among usableKeys, or the node has had such a key since
// the restore. A key that is merely not retired can be one that the restore did not know.
func (n *node) detectApprovedKey(usableKeys []ed25519.PublicKey) {
	progress := n.service.GetProgress()
	member := progress.Keyring.Config.GetAnyMember(n.config.Company)
	if member != nil && revocation.ContainsKey(usableKeys, member.SigningKey) ||
		n.revocations.Load().HasActiveKey(uint64(len(progress.GenerationStarts))) {
		n.hasCaughtUp.Store(true)
		n.hasApprovedKey.Store(true)
	}
}

// waitForCatchUp implements server.Options.WaitForCatchUp.
func (n *node) waitForCatchUp(ctx context.Context, timeout time.Duration) bool {
	for remaining := timeout; n.mayLackAcknowledgedEntries(); remaining -= catchUpPollInterval {
		if remaining <= 0 || !timing.Sleep(ctx, catchUpPollInterval) {
			return false
		}
	}
	return true
}
