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
	// headroomInterval is both the period of the adjustment and the shortest time
	// between collections that a reduced headroom may cause.
	headroomInterval = 2 * time.Second
	defaultGCPercent = 100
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
	headroomBytes := max(minHeadroomBytes, allocatedBytes)
	if isHeapSmall.Load() {
		headroomBytes = max(smallHeadroomBytes, allocatedBytes)
	}
	goroutineHeadroomBytes := min(uint64(goroutineCount/goroutinesPerStep)*stepHeadroomBytes, maxGoroutineHeadroomBytes)
	percent := min(defaultGCPercent, max(minGCPercent, 100*headroomBytes/max(1, liveBytes)))
	return int(max(percent, 100*goroutineHeadroomBytes/max(1, liveBytes)))
}

// limitHeadroom never returns.
func limitHeadroom() {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	currentPercent, previousTotalBytes := defaultGCPercent, uint64(0)
	for range time.Tick(headroomInterval) {
		metrics.Read(samples)
		totalBytes := samples[1].Value.Uint64()
		// SetGCPercent stops every thread, so an unchanged value is not set again.
		if percent := computeGCPercent(samples[0].Value.Uint64(), totalBytes-previousTotalBytes,
			runtime.NumGoroutine()); percent != currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
		previousTotalBytes = totalBytes
	}
}
