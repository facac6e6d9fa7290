package node

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const supervisionInterval = 250 * time.Millisecond

// superviseReplica performs the periodic duties of the replica's driver.
func (m *stateMachine) superviseReplica() error {
	previous := &replica.Progress{}
	var quotaDebt storedQuotaDebt
	for interval := time.Duration(0); timing.Sleep(m.ctx, interval); interval = supervisionInterval {
		progress := m.service.GetProgress()
		if len(progress.UnknownBatches) != len(previous.UnknownBatches) {
			if err := m.checkRollback(progress); err != nil {
				m.service.Stop("its company's disks were rolled back")
				// The flush lets a restore start from this ledger, and a restart stop at once.
				return errors.Join(err, m.flushUpTo(m.ctx, progress.AppliedIndex))
			}
		}
		m.logChanges(previous, progress)
		previous = progress
		quotaDebt = m.storeQuotaDebt(quotaDebt)
		m.proposeActivation(progress.Rules)
		if err := m.superviseLanes(); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) logChanges(previous, progress *replica.Progress) {
	if progress.SharedPause != nil && previous.SharedPause == nil {
		n.logger.Error("the shared lane is paused; private writes go on", "error", progress.SharedPause)
	}
	if rules := progress.Rules; !maps.Equal(rules.Contracts, previous.Rules.Contracts) {
		n.logger.Info("private contracts are active", "versions", rules.Contracts)
	}
}

func (m *stateMachine) superviseLanes() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if hang := m.monitors[contract.Shared].checkProgress(); hang != nil {
		return m.deliverLocked(m.replica.ReportHang(hang))
	}
	if progress := m.service.GetProgress(); progress.Executed.Slot > progress.Applied.Slot {
		return m.deliverLocked(m.replica.RepeatLostMarkers())
	}
	return nil
}

// checkRollback fails if the shared chain holds a batch that the company's log did not create, but that a key
// has signed which this node would still use.
func (n *node) checkRollback(progress *replica.Progress) error {
	keys := n.loadSigningKeys()
	for _, batch := range progress.UnknownBatches {
		if slices.ContainsFunc(
			keys,
			func(key ed25519.PrivateKey) bool { return batch.SigningKey.Equal(key.Public()) },
		) {
			return fmt.Errorf("the shared chain holds batch %d of %s, which the company's log does not: the disks of "+
				"all its nodes were rolled back, or another installation has its signing key; "+
				"restore the company as generation %d from a backup, or from this node's %s (see docs/recovery.md)",
				batch.Number, progress.Company, len(progress.GenerationStarts)+1, n.getStorageDirectory())
		}
	}
	return nil
}

// describeLaneStall says which contract stops a lane, or returns "".
func (m *stateMachine) describeLaneStall() string {
	if err := m.monitors[contract.Private].checkProgress(); err != nil {
		return "all writes: " + err.Error()
	}
	if err := m.service.GetProgress().SharedPause; err != nil {
		return "shared writes: " + err.Error()
	}
	return ""
}
