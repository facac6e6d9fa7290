package intake

import (
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// A log entry, a batch and a block each cost processor time whatever they hold. All three are therefore spaced by
// multiples of one pacing interval, which grows with the utilization of the leader's processors, and not with the
// latency of its disks. journal/utilization-pacing.md has the measurements behind these values.
const (
	// maxEntryInterval is the pacing interval at full utilization, without saturatedEntryDelay.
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

// On saturated processors, threads wait longer for a processor than requests do for their entry, so longer intervals
// lower the latency. The saturation is the product of two ramps from 0 to 1: one over the utilization, and one over the
// log's byte rate, because a light load saves little by waiting, however busy other processes are.
const (
	minSaturatedUtilization, maxSaturatedUtilization = 0.55, 0.7
	minSaturatedByteRate, maxSaturatedByteRate       = 1 << 20, 4 << 20
	// saturatedEntryDelay is added to the pacing interval at a saturation of 1.
	saturatedEntryDelay = 5 * time.Millisecond
)

// loadMeter averages the samples of the leader's load.
type loadMeter struct {
	utilization, saturation float64
	// proposedBytes counts the uncompressed records that were proposed since sampleTime.
	proposedBytes int
	sampleTime    time.Time
}

// computeRamp rises linearly from 0 at low to 1 at high.
func computeRamp(value, low, high float64) float64 { return min(max((value-low)/(high-low), 0), 1) }

// RecordUtilization takes a sample of the busy fraction of the node's processors since the previous one.
func (c *Core) RecordUtilization(now time.Time, utilization float64) {
	load := &c.load
	byteRate := float64(load.proposedBytes) / max(now.Sub(load.sampleTime), maxEntryInterval).Seconds()
	load.proposedBytes, load.sampleTime = 0, now
	load.utilization = timing.UpdateAverage(load.utilization, utilization, utilizationWeight)
	saturation := computeRamp(load.utilization, minSaturatedUtilization, maxSaturatedUtilization) *
		computeRamp(byteRate, minSaturatedByteRate, maxSaturatedByteRate)
	load.saturation = timing.UpdateAverage(load.saturation, saturation, utilizationWeight)
}

// GetSaturation returns how far, from 0 to 1, the node's own load calls for longer intervals than the utilization does.
func (c *Core) GetSaturation() float64 { return c.load.saturation }

// GetPacingInterval returns the least mean time between entries while requests keep arriving.
func (c *Core) GetPacingInterval() time.Duration {
	interval := c.load.utilization*float64(maxEntryInterval) + c.load.saturation*float64(saturatedEntryDelay)
	return max(time.Duration(interval), c.MinInterval)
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
