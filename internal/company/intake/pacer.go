package intake

import (
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// journal/performance.md has the measurements behind these values.
const (
	// The interval between log entries follows the commit latency within these
	// bounds, so leaders back off together when a disk or the CPUs are busy.
	minEntryInterval = time.Millisecond
	maxEntryInterval = 6 * time.Millisecond
	// entriesPerBatch paces batches. Each costs every company a signature check,
	// and adds about 110 bytes to the shared chain.
	entriesPerBatch = 3
	// burstCount events may follow each other without a wait.
	burstCount = 2
	// averageWeight is the number of samples that the commit latency is averaged over.
	averageWeight = 16
)

func getEntryInterval(commitLatency time.Duration) time.Duration {
	return min(max(commitLatency*3/2, minEntryInterval), maxEntryInterval)
}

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
