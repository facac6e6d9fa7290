package intake

import (
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// A log entry, a batch and a block each cost processor time whatever they hold. All three are therefore spaced by
// multiples of one pacing interval, which grows with the utilization of the leader's processors, and not with the
// latency of its disks. journal/utilization-pacing.md has the measurements behind these values.
const (
	// maxEntryInterval is the pacing interval at full utilization.
	maxEntryInterval = 8 * time.Millisecond
	// intervalsPerBatch paces batches. Each costs every company a signature check,
	// and adds about 110 bytes to the shared chain.
	intervalsPerBatch = 2
	// entriesPerCommit spreads the entries over a commit, so that a burst does not occupy all syncs at once.
	entriesPerCommit = 4
	// burstCount events may follow each other without a wait.
	burstCount = 2
	// averageWeight is the number of samples that the commit latency is averaged over.
	averageWeight = 16
	// utilizationWeight damps the feedback from the interval to the utilization.
	utilizationWeight = 2
)

// RecordUtilization takes a sample of the busy fraction of the node's processors.
func (c *Core) RecordUtilization(utilization float64) {
	sample := time.Duration(utilization * float64(maxEntryInterval))
	c.loadInterval = timing.UpdateAverage(c.loadInterval, sample, utilizationWeight)
}

// GetPacingInterval returns the least mean time between entries while requests keep arriving.
func (c *Core) GetPacingInterval() time.Duration { return max(c.loadInterval, c.MinInterval) }

// updateAverage caps the sample, so that one stall does not slow later entries.
func updateAverage(average, sample time.Duration) time.Duration {
	return timing.UpdateAverage(average, min(sample, 2*maxEntryInterval), averageWeight)
}

// pacer limits the long-term rate of an event to one for each interval.
type pacer struct{ dueTime time.Time }

func (p *pacer) recordEvent(now time.Time, interval time.Duration) {
	if earliest := now.Add(-(burstCount - 1) * interval); p.dueTime.Before(earliest) {
		p.dueTime = earliest
	}
	p.dueTime = p.dueTime.Add(interval)
}

// restartInterval notes an event that did not wait for the pacer.
func (p *pacer) restartInterval(now time.Time, interval time.Duration) { p.dueTime = now.Add(interval) }
