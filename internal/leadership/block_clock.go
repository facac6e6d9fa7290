package leadership

import (
	"fmt"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// BlockClock is the clock by which a node stamps and checks blocks. It measures the steps of the system clock from its
// first reading on. A follower must read it periodically too, because it may lead next.
type BlockClock struct {
	NodeName string
	Service  *service.Service
	// GetAgent returns nil unless the node leads.
	GetAgent func() *agent.Runner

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
		status.CountUnreachableCompanies() > faultCount {
		*p = orderingProgress{runner, status.AppliedSlot, status.ViewChangeCount}
	}
	return status.HasRefusedFutureBlock && status.ViewChangeCount > p.viewChangeCount+uint64(faultCount)
}

// readTime returns the trusted time, and the step of the system clock that it leaves out.
func (c *BlockClock) readTime() (now time.Time, distrustedStep time.Duration) {
	progress := c.Service.GetProgress()
	agreedTime := time.UnixMilli(progress.GetPresentSharedTime())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now = time.Now()
	if c.startTime.IsZero() {
		c.startTime = now
	}
	// The hidden step may be a correction, which the shared time cannot confirm while no block is accepted.
	if runner := c.GetAgent(); runner != nil &&
		c.ordering.isStalled(runner, runner.GetStatus(), progress.Keyring.Config.FaultCount) {
		agreedTime = now
	}
	now = c.filter.FilterTime(now.Sub(c.startTime), now, agreedTime)
	return now, c.filter.GetDistrustedStep()
}

// GetTime returns the trusted time.
func (c *BlockClock) GetTime() time.Time {
	now, _ := c.readTime()
	return now
}

// ListWarnings says what is wrong with the system clock or the shared time.
func (c *BlockClock) ListWarnings() (warnings []string) {
	now, step := c.readTime()
	if step != 0 {
		warnings = append(warnings, fmt.Sprintf("the clock of node %s stepped forward by %s; blocks ignore that for %s",
			c.NodeName, step.Round(time.Second), timing.StepDistrustDuration))
	}
	if lead := time.UnixMilli(c.Service.GetProgress().GetPresentSharedTime()).Sub(now); lead > 3*agent.ClockTolerance {
		warnings = append(
			warnings,
			fmt.Sprintf("the shared time is %s ahead of the clock of node %s; if that clock is "+
				`right, run "nerova governance correct-time"`, lead.Round(time.Second), c.NodeName),
		)
	}
	return warnings
}
