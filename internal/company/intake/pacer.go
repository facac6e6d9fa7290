package intake

import (
	"time"

	"github.com/nerova-freight/ledger/internal/platform/pacing"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// burstCount entries may follow each other without a wait.
	burstCount = 2
	// averageWeight is the number of samples that the commit latency is averaged over.
	averageWeight = 16
	// maxCommitSample keeps one stall from slowing later entries.
	maxCommitSample = 16 * time.Millisecond
)

// entryPacer limits the long-term rate of entries to one for each interval of package pacing.
type entryPacer struct {
	dueTime time.Time
	// commitLatency is the moving average of the time from proposal to apply.
	commitLatency time.Duration
}

func (p *entryPacer) recordCommit(latency time.Duration) {
	p.commitLatency = timing.UpdateAverage(p.commitLatency, min(latency, maxCommitSample), averageWeight)
}

func (p *entryPacer) recordEntry(now time.Time, interval time.Duration) {
	if earliest := now.Add(-(burstCount - 1) * interval); p.dueTime.Before(earliest) {
		p.dueTime = earliest
	}
	p.dueTime = p.dueTime.Add(interval)
}

// restartInterval notes an entry that did not wait for the pacer.
func (p *entryPacer) restartInterval(now time.Time, interval time.Duration) {
	p.dueTime = now.Add(interval)
}

// getEntryInterval returns the least mean time between entries while requests keep arriving.
func (c *Core) getEntryInterval() time.Duration {
	var queueing pacing.Queueing
	if c.GetQueueing != nil {
		queueing = c.GetQueueing()
	}
	return max(pacing.ComputeEntryInterval(queueing.GetTotal(), c.pacer.commitLatency), c.MinInterval)
}
