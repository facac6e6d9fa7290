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
}

// readBlockClock returns the trusted time, and the step of the system clock that it leaves out.
func (n *node) readBlockClock() (now time.Time, distrustedStep time.Duration) {
	sharedTime, clock := time.UnixMilli(n.service.GetProgress().GetPresentSharedTime()), &n.blockClock
	clock.mutex.Lock()
	defer clock.mutex.Unlock()
	now = time.Now()
	if clock.startTime.IsZero() {
		clock.startTime = now
	}
	now = clock.filter.FilterTime(now.Sub(clock.startTime), now, sharedTime)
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
			n.config.Name, step.Round(time.Second), timing.StepDistrustDuration))
	}
	if lead := time.UnixMilli(n.service.GetProgress().GetPresentSharedTime()).Sub(now); lead > 3*agent.ClockTolerance {
		warnings = append(
			warnings,
			fmt.Sprintf("the shared time is %s ahead of the clock of node %s; if that clock is "+
				`right, run "nerova governance correct-time"`, lead.Round(time.Second), n.config.Name),
		)
	}
	return warnings
}
