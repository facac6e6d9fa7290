package background

import (
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// controlInterval is the time over which commits are averaged.
	controlInterval = 50 * time.Millisecond
	// initialShare is what a short job gets on a busy node.
	initialShare = 0.25
	// riseTime is how long the share takes from 0 to its maximum.
	riseTime = 5 * time.Second
	// Commits are late if they take lateFactor times the baseline, and lateMargin more.
	lateFactor = 1.5
	lateMargin = time.Millisecond
	// baselineWeight is the number of intervals that the baseline mostly reflects.
	baselineWeight = 32
	// A node without a commit for idleTime has none to yield to.
	idleTime = time.Second
)

// controller sets the share: it halves after an interval with late commits, and rises slowly after one without.
// The baseline is the commit time without background work, so a disk that is always slow does not lower the share.
type controller struct {
	share, maxShare float64
	baseline        time.Duration

	lastCommitTime, lastWorkTime time.Time
	intervalStart                time.Time
	commitCount                  int
	totalCommitTime              time.Duration
}

func newController(maxShare float64) controller {
	return controller{share: min(initialShare, maxShare), maxShare: maxShare}
}

func (c *controller) getShare(now time.Time) float64 {
	if now.Sub(c.lastCommitTime) > idleTime {
		return c.maxShare
	}
	return c.share
}

func (c *controller) recordWork(now time.Time) { c.lastWorkTime = now }

func (c *controller) recordCommit(now time.Time, duration time.Duration) {
	c.lastCommitTime, c.commitCount, c.totalCommitTime = now, c.commitCount+1, c.totalCommitTime+duration
	if now.Sub(c.intervalStart) >= controlInterval {
		c.endInterval(now, c.totalCommitTime/time.Duration(c.commitCount))
		c.intervalStart, c.commitCount, c.totalCommitTime = now, 0, 0
	}
}

func (c *controller) endInterval(now time.Time, commitTime time.Duration) {
	if c.baseline == 0 {
		c.baseline = commitTime
	}
	// A job can be in a pause of up to maxDebt.
	hasWork := c.intervalStart.Sub(c.lastWorkTime) <= maxDebt && !c.lastWorkTime.IsZero()
	if !hasWork || c.share == MinShare || commitTime < c.baseline {
		c.baseline = timing.UpdateAverage(c.baseline, commitTime, baselineWeight)
	}
	switch {
	case !hasWork:
		c.share = min(initialShare, c.maxShare)
	case commitTime > time.Duration(lateFactor*float64(c.baseline))+lateMargin:
		c.share = max(c.share/2, MinShare)
	default:
		elapsed := min(now.Sub(c.intervalStart), idleTime)
		c.share = min(c.share+c.maxShare*float64(elapsed)/float64(riseTime), c.maxShare)
	}
}
