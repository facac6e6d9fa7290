package node

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const rollbackPollInterval = 50 * time.Millisecond

// errRollbackChanged makes Run start the node's parts again, with or without its signing keys and clients.
var errRollbackChanged = errors.New("the company was found rolled back, or has resumed")

// rollbackSearch is how far a node has searched the shared chain for a batch that its company has lost.
type rollbackSearch struct {
	// startTime is when the node started, in Unix milliseconds, or the shared time then if that was later.
	startTime   int64
	checkedSlot atomic.Uint64
	// isComplete reports that checkedSlot was decided after startTime.
	isComplete atomic.Bool
}

func (s *rollbackSearch) markChecked(progress *replica.Progress) {
	s.checkedSlot.Store(progress.Applied.Slot)
	if progress.SharedTime > s.startTime {
		s.isComplete.Store(true)
	}
}

// getSlotReader returns agent.RunnerOptions.GetCheckedSlot.
func (s *rollbackSearch) getSlotReader() func() uint64 {
	if s.isComplete.Load() {
		return nil
	}
	return s.checkedSlot.Load
}

// findRollback returns a batch in the shared chain that the company's log did not create, but that a key has signed
// which this node would still use.
func (n *node) findRollback() (batch replica.UnknownBatch, found bool) {
	keys := n.loadUnretiredKeys()
	for _, batch := range n.service.GetProgress().UnknownBatches {
		if slices.ContainsFunc(keys, func(key ed25519.PrivateKey) bool { return batch.SigningKey.Equal(key.Public()) }) {
			return batch, true
		}
	}
	return batch, false
}

// stopIfRolledBack must precede the start of the node's parts. A stopped node only follows the company log and
// the shared chain.
func (n *node) stopIfRolledBack() {
	batch, found := n.findRollback()
	n.isRolledBack = found
	n.rollbackSearch.startTime = max(time.Now().UnixMilli(), n.service.GetProgress().SharedTime)
	if found {
		reason := fmt.Sprintf("the shared chain holds batch %d of %s, which the company's log does not: the disks of all "+
			`its nodes were rolled back, or another installation has its signing key; run "nerova node resume-company"`,
			batch.Number, n.config.Company)
		n.logger.Error("the node neither answers clients nor signs", "reason", reason)
		n.service.Stop(reason)
	}
}

// monitorRollback returns errRollbackChanged when n.isRolledBack is outdated.
func (m *stateMachine) monitorRollback() error {
	checkedCount := 0
	for timing.Sleep(m.ctx, rollbackPollInterval) {
		progress := m.service.GetProgress()
		count := len(progress.UnknownBatches) + len(progress.GenerationStarts)
		found := m.isRolledBack
		if count != checkedCount {
			_, found = m.findRollback()
		}
		checkedCount = count
		if found == m.isRolledBack {
			m.rollbackSearch.markChecked(progress)
			continue
		}
		m.service.Stop("it is restarting")
		if m.isRolledBack {
			timing.Sleep(m.ctx, supervisionInterval) // ResumeCompany answers first.
		}
		// The restarted node decides by the flushed state.
		return cmp.Or(m.flushUpTo(m.ctx, progress.AppliedIndex), errRollbackChanged)
	}
	return nil
}

func (a *adminAPI) ResumeCompany(
	ctx context.Context, request *nerovav1.ResumeCompanyRequest,
) (*nerovav1.AdminResponse, error) {
	return a.runChange(ctx, "resume", a.node.config.Company, func(ctx context.Context) error {
		return a.node.resumeCompany(ctx, request.GetGeneration())
	})
}

// resumeCompany starts generation, or for 0 the first one that the other companies confirm to be unused.
func (n *node) resumeCompany(ctx context.Context, generation uint64) error {
	progress, isOffline := n.service.GetProgress(), generation != 0
	current, config := uint64(len(progress.GenerationStarts)), progress.Keyring.Config
	switch _, found := n.findRollback(); {
	case !found && len(progress.UnknownBatches) > 0 && current > 1:
		return nil // The call is a repetition.
	case !found:
		return errors.New("this node has not found the company's disks rolled back")
	case n.getLeader() != n.config.Name:
		return errors.New("this node does not lead")
	}
	if !isOffline {
		generation = current + 1
		for _, used := range n.claimGeneration(ctx, n.link, config, 0) {
			generation = max(generation, used+1)
		}
	}
	if generation <= current || generation > companylog.MaxGeneration {
		return fmt.Errorf("generation is %d, expected %d to %d", generation, current+1, companylog.MaxGeneration)
	}
	// The entries that the nodes appended before they found the rollback have the indexes of lost ones.
	var firstIndex uint64
	if err := n.replica.Query(ctx, func(query *replica.Query) (err error) {
		firstIndex, err = query.FindCommonPrefixSize()
		return err
	}); err != nil {
		return fmt.Errorf("find the last anchor before the rollback: %w", err)
	}
	if err := n.reserveGeneration(ctx, config, current, generation, isOffline); err != nil {
		return err
	}
	var keys []ed25519.PublicKey
	for _, key := range n.loadUnretiredKeys() {
		keys = append(keys, getPublicKey(key))
	}
	record := replica.EncodeGenerationRecord(generation, keys, firstIndex)
	for uint64(len(n.service.GetProgress().GenerationStarts)) < generation {
		n.intake.AddLaneRecords([][]byte{record}) // A proposal can be lost.
		if !timing.Sleep(ctx, rollbackPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}
