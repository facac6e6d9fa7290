package node

import (
	"fmt"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// blockClock is the clock by which a node stamps and checks blocks.
type blockClock struct {
	mutex     sync.Mutex
	startTime time.Time
	filter    timing.StepFilter
	ordering  orderingProgress
}

// orderingProgress counts the proposers that an agent has seen fail since the last applied slot.
type orderingProgress struct {
	runner                       *agent.Runner
	appliedSlot, viewChangeCount uint64
}

// isStalled takes the status of runner. It reports that a quorum is reachable, and yet more proposers have failed in a
// row than can be faulty, and that the agent has refused a block as ahead of its clock.
func (p *orderingProgress) isStalled(runner *agent.Runner, status agent.Status, faultCount int) bool {
	if runner != p.runner || status.AppliedSlot != p.appliedSlot || status.MissingEntryCount > 0 ||
		countUnreachableCompanies(status) > faultCount {
		*p = orderingProgress{runner, status.AppliedSlot, status.ViewChangeCount}
	}
	return status.HasRefusedFutureBlock && status.ViewChangeCount > p.viewChangeCount+uint64(faultCount)
}

func countUnreachableCompanies(status agent.Status) (count int) {
	for _, company := range status.Companies {
		if !company.IsReachable {
			count++
		}
	}
	return count
}

// readBlockClock returns the trusted time, and the step of the system clock that it leaves out.
func (n *node) readBlockClock() (now time.Time, distrustedStep time.Duration) {
	progress, clock := n.service.GetProgress(), &n.blockClock
	agreedTime := time.UnixMilli(progress.GetPresentSharedTime())
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	now = time.Now()
	if clock.startTime.IsZero() {
		clock.startTime = now
	}
	// The hidden step may be a correction, which the shared time cannot confirm while no block is accepted.
	if runner := n.agent.Load(); runner != nil &&
		clock.ordering.isStalled(runner, runner.GetStatus(), progress.Keyring.Config.FaultCount) {
		agreedTime = now
	}
	now = clock.filter.FilterTime(now.Sub(clock.startTime), now, agreedTime)
	return now, clock.filter.GetDistrustedStep()
}

func (n *node) getBlockTime() time.Time {
	now, _ := n.readBlockClock()
	return now
}

// listClockWarnings says what is wrong with the system clock or the shared time.
func (n *node) listClockWarnings() (warnings []string) {
	now, step := n.readBlockClock()
	if step != 0 {
		warnings = append(warnings, fmt.Sprintf("the clock of node %s stepped forward by %s; blocks ignore that for %s",
			n.Config.Name, step.Round(time.Second), timing.StepDistrustDuration))
	}
	if lead := time.UnixMilli(n.service.GetProgress().GetPresentSharedTime()).Sub(now); lead > 3*agent.ClockTolerance {
		warnings = append(
			warnings,
			fmt.Sprintf("the shared time is %s ahead of the clock of node %s; if that clock is "+
				`right, run "nerova governance correct-time"`, lead.Round(time.Second), n.Config.Name),
		)
	}
	return warnings
}
