package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	rollbackPollInterval = 50 * time.Millisecond
	// leadershipCheckTimeout limits one attempt of getLostBatchNumber to reach a majority.
	leadershipCheckTimeout = 5 * time.Second
)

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

// monitorRollback stops the node once the other companies hold a batch that its company's log did not create.
func (m *stateMachine) monitorRollback() error {
	m.rollbackSearch.startTime = max(time.Now().UnixMilli(), m.service.GetProgress().SharedTime)
	checkedCount := 0
	for interval := time.Duration(0); timing.Sleep(m.ctx, interval); interval = rollbackPollInterval {
		progress := m.service.GetProgress()
		var err error
		if len(progress.UnknownBatches) != checkedCount {
			checkedCount, err = len(progress.UnknownBatches), m.checkRollback(progress)
		}
		if number := m.getLostBatchNumber(); err == nil && number != 0 {
			err = m.newRollbackError(progress, "another company", number)
		}
		if err != nil {
			m.service.Stop("its company's disks were rolled back")
			// The flush lets a restore start from this ledger, and a restart stop at once.
			return errors.Join(err, m.flushUpTo(m.ctx, progress.AppliedIndex))
		}
		m.rollbackSearch.markChecked(progress)
	}
	return nil
}

// getLostBatchNumber returns agent.Status.LostBatchNumber if a majority confirms that the agent's term has not ended,
// and else 0. The agent of a deposed leader takes its successor's batches for lost ones.
func (n *node) getLostBatchNumber() uint64 {
	term := n.service.GetView().Term // The agent is replaced before the view.
	runner := n.agent.Load()
	if runner == nil {
		return 0
	}
	number := runner.GetStatus().LostBatchNumber
	if number == 0 {
		return 0
	}
	ctx, cancel := context.WithTimeout(n.ctx, leadershipCheckTimeout)
	defer cancel()
	if n.service.WaitForReadIndex(ctx) != nil || n.log.Status().Term != term {
		return 0
	}
	return number
}

// checkRollback fails if the shared chain holds a batch that the company's log did not create, unless a restore
// explains it: the company is past its first generation, and this node would not use the batch's key.
func (n *node) checkRollback(progress *replica.Progress) error {
	keys := n.loadSigningKeys()
	for _, batch := range progress.UnknownBatches {
		isBatchKey := func(key ed25519.PrivateKey) bool { return batch.SigningKey.Equal(key.Public()) }
		if len(progress.GenerationStarts) == 1 || slices.ContainsFunc(keys, isBatchKey) {
			return n.newRollbackError(progress, "the shared chain", batch.Number)
		}
	}
	return nil
}

func (n *node) newRollbackError(progress *replica.Progress, holder string, batchNumber uint64) error {
	return fmt.Errorf("%s holds batch %d of %s, which the company's log does not: the disks of "+
		"all its nodes were rolled back, or another installation has its signing key; "+
		"restore the company as generation %d from a backup, or from this node's %s (see docs/operate/recovery.md)",
		holder, batchNumber, progress.Company, len(progress.GenerationStarts)+1, n.GetStorageDirectory())
}
