package tuning

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// By default Go lets the heap grow to twice its live size. Most of a node's live heap
// is its state cache, which has no pointers and costs a collection little, so doubling
// it only wastes memory (journal/scale.md).
const (
	minHeadroomBytes = 192 << 20
	// smallHeapHeadroomBytes is added to Go's headroom, since each collection stops and wakes every thread.
	smallHeapHeadroomBytes = 64 << 20
	// headroomInterval is both the period of the adjustment and the shortest time
	// between collections that a reduced headroom may cause.
	headroomInterval = 3 * time.Second
)

// With thousands of client connections a collection is a pause of about 30 ms, because each
// goroutine that allocates during it must first scan 64 KiB. More headroom makes the pauses
// too rare to set the p99 (journal/width.md).
const (
	goroutinesPerStep         = 1024
	stepHeadroomBytes         = 160 << 20
	maxGoroutineHeadroomBytes = 1 << 30
)

// computeHeadroom returns by how much a heap of liveBytes may grow, in a process that has
// goroutineCount goroutines and allocates allocatedBytes in a headroomInterval.
func computeHeadroom(liveBytes, allocatedBytes uint64, goroutineCount int) uint64 {
	headroomBytes := min(max(minHeadroomBytes, allocatedBytes, liveBytes/10), liveBytes+smallHeapHeadroomBytes)
	goroutineHeadroomBytes := min(uint64(goroutineCount/goroutinesPerStep)*stepHeadroomBytes, maxGoroutineHeadroomBytes)
	return max(headroomBytes, goroutineHeadroomBytes)
}

// limitHeadroom never returns. untouchedBytes of the live heap take no memory.
func limitHeadroom(untouchedBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	var currentPercent, allocatedBytes uint64
	for ticks := time.Tick(headroomInterval); ; <-ticks {
		previousTotalBytes := samples[1].Value.Uint64()
		metrics.Read(samples)
		// The estimate falls slowly, because the runtime returns memory whenever the headroom shrinks.
		allocatedBytes = max(samples[1].Value.Uint64()-previousTotalBytes, allocatedBytes/8*7)
		liveBytes := max(samples[0].Value.Uint64(), untouchedBytes+smallHeapHeadroomBytes)
		headroomBytes := computeHeadroom(liveBytes-untouchedBytes, allocatedBytes, runtime.NumGoroutine())
		// SetGCPercent stops every thread, so an unchanged value is not set again.
		if percent := 100 * headroomBytes / liveBytes; percent != currentPercent {
			debug.SetGCPercent(int(percent))
			currentPercent = percent
		}
	}
}
