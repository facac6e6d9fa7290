package node

import (
	"maps"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/pipeline"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const supervisionInterval = pipeline.TickInterval

// superviseReplica performs the periodic duties of the replica's driver.
func (m *stateMachine) superviseReplica() error {
	previous := &replica.Progress{}
	for interval := time.Duration(0); timing.WaitForTick(m.ctx, interval); interval = supervisionInterval {
		progress := m.service.GetProgress()
		m.logChanges(previous, progress)
		previous = progress
		m.blockClock.GetTime() // A follower must see each step of the clock too.
		if err := m.quotaDebt.storeDebt(); err != nil {
			m.Logger.Warn("cannot store the quota debt", "error", err)
		}
		if err := m.pipeline.Tick(m.monitors[contract.Shared].checkProgress); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) logChanges(previous, progress *replica.Progress) {
	if progress.SharedPause != nil && previous.SharedPause == nil {
		n.Logger.Error("the shared lane is paused; private writes go on", "error", progress.SharedPause)
	}
	if rules := progress.Rules; !maps.Equal(rules.Contracts, previous.Rules.Contracts) {
		n.Logger.Info("private contracts are active", "versions", rules.Contracts)
	}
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
