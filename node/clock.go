package node

import (
	"fmt"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// blockClock is the clock by which a node stamps and checks blocks.
type blockClock struct {
	nodeName string
	service  *service.Service

	mutex     sync.Mutex
	startTime time.Time
	filter    timing.StepFilter
}

func newBlockClock(nodeName string, service *service.Service) *blockClock {
	clock := &blockClock{nodeName: nodeName, service: service}
	clock.readTime() // Steps are measured from the first reading.
	return clock
}

// readTime returns the trusted time, and the step of the system clock that it leaves out.
func (c *blockClock) readTime() (now time.Time, ignoredStep time.Duration) {
	sharedTime := time.UnixMilli(c.service.GetProgress().GetPresentSharedTime())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now = time.Now()
	if c.startTime.IsZero() {
		c.startTime = now
	}
	now = c.filter.FilterTime(now.Sub(c.startTime), now, sharedTime)
	return now, c.filter.GetIgnoredStep()
}

func (c *blockClock) getBlockTime() time.Time {
	now, _ := c.readTime()
	return now
}

// listWarnings says what is wrong with the system clock or the shared time.
func (c *blockClock) listWarnings() (warnings []string) {
	now, step := c.readTime()
	if step != 0 {
		warnings = append(warnings, fmt.Sprintf("the clock of node %s stepped forward by %s; blocks ignore that for %s",
			c.nodeName, step.Round(time.Second), timing.StepIgnoreDuration))
	}
	if lead := time.UnixMilli(c.service.GetProgress().GetPresentSharedTime()).Sub(now); lead > 3*agent.ClockTolerance {
		warnings = append(
			warnings,
			fmt.Sprintf("the shared time is %s ahead of the clock of node %s; if that clock is "+
				`right, run "nerova governance correct-time"`, lead.Round(time.Second), c.nodeName),
		)
	}
	return warnings
}
