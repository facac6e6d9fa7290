package tuning

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// By default Go lets the heap grow to twice its live size. Most of a node's live heap
// is its state cache, which has no pointers and costs a collection little, so doubling
// it only wastes memory (journal/scale.md).
const (
	minHeadroomBytes = 192 << 20
	// maxHeadroomBytes keeps a node with full budgets within the memory that docs/operate/operations.md advises.
	maxHeadroomBytes = 1 << 30
	// headroomInterval is both the period of the adjustment and the shortest time
	// between collections that a headroom below maxHeadroomBytes may cause.
	headroomInterval = 2 * time.Second
	defaultGCPercent = 100
	// raisedPercentInterval separates the samples while GOGC exceeds defaultGCPercent. Such a value was chosen for a
	// small live heap, and multiplies any growth of it.
	raisedPercentInterval = 20 * time.Millisecond
)

// With thousands of client connections a collection is a pause of about 30 ms, because each
// goroutine that allocates during it must first scan 64 KiB. More headroom makes the pauses
// too rare to set the p99 (journal/width.md).
const (
	goroutinesPerStep         = 1024
	stepHeadroomBytes         = 160 << 20
	maxGoroutineHeadroomBytes = 1 << 30
)

// smallHeadroomBytes replaces minHeadroomBytes after SetSmallHeap.
const smallHeadroomBytes = 16 << 20

var isHeapSmall atomic.Bool

// SetSmallHeap sets whether the process collects garbage as often as every headroomInterval, to save memory.
func SetSmallHeap(isSmall bool) { isHeapSmall.Store(isSmall) }

// computeGCPercent returns the GOGC value for a heap of liveBytes in a process that has
// goroutineCount goroutines and allocated allocatedBytes in the last headroomInterval.
func computeGCPercent(liveBytes, allocatedBytes uint64, goroutineCount int) int {
	const minGCPercent = 10
	allocatedBytes = min(allocatedBytes, maxHeadroomBytes)
	headroomBytes := max(minHeadroomBytes, allocatedBytes)
	if isHeapSmall.Load() {
		headroomBytes = max(smallHeadroomBytes, allocatedBytes)
	}
	goroutineHeadroomBytes := min(uint64(goroutineCount/goroutinesPerStep)*stepHeadroomBytes, maxGoroutineHeadroomBytes)
	percent := min(defaultGCPercent, max(minGCPercent, 100*headroomBytes/max(1, liveBytes)))
	return int(max(percent, 100*goroutineHeadroomBytes/max(1, liveBytes)))
}

// headroomLimiter chooses the GOGC value from samples of the heap.
type headroomLimiter struct {
	percent int
	// The current headroomInterval began at intervalStart, when the process had allocated initialTotalBytes.
	intervalStart     time.Time
	initialTotalBytes uint64
}

// recordSample updates percent, and returns the time until the next sample. totalBytes counts all allocations so far.
func (l *headroomLimiter) recordSample(now time.Time, liveBytes, totalBytes uint64, goroutineCount int) time.Duration {
	percent := computeGCPercent(liveBytes, totalBytes-l.initialTotalBytes, goroutineCount)
	if now.Sub(l.intervalStart) >= headroomInterval {
		*l = headroomLimiter{percent: percent, intervalStart: now, initialTotalBytes: totalBytes}
	} else if l.percent > defaultGCPercent {
		l.percent = min(l.percent, max(percent, defaultGCPercent))
	}
	if l.percent > defaultGCPercent {
		return raisedPercentInterval
	}
	return headroomInterval - now.Sub(l.intervalStart)
}

// limitHeadroom never returns.
func limitHeadroom() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	limiter := headroomLimiter{percent: defaultGCPercent, intervalStart: time.Now()}
	for delay := headroomInterval; ; {
		time.Sleep(delay)
		metrics.Read(samples)
		previousPercent := limiter.percent
		delay = limiter.recordSample(time.Now(), samples[0].Value.Uint64(), samples[1].Value.Uint64(), runtime.NumGoroutine())
		// SetGCPercent stops every thread, so an unchanged value is not set again.
		if limiter.percent != previousPercent {
			debug.SetGCPercent(limiter.percent)
		}
	}
}
