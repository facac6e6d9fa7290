package bench

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// The generator and the SDK allocate about this much for a write in an automatic batch, and for one
	// that is a request of its own.
	batchedWriteBytes   = 1000
	unbatchedWriteBytes = 2600
	// collectionInterval is the intended time between collections. On a saturated machine each stops the
	// generator for up to 12 ms.
	collectionInterval = 10 * time.Second
	// From minDeferringConnectionCount connections on, a collection is a pause of tens of milliseconds:
	// every goroutine that allocates during it must first scan 64 KiB.
	minDeferringConnectionCount = 1000
	// maxDeferredDuration covers a default run. A longer one has collections, since touching its memory would delay its
	// start by most of a minute.
	maxDeferredDuration = 70 * time.Second
	// maxMemoryFraction leaves the rest of the container's or machine's memory to local nodes.
	maxMemoryFraction = 0.25
	minGrowthBytes    = 768 << 20
	touchedChunkBytes = 8 << 20
	// touchedFraction stays below the 95% of a memory limit from which the runtime releases pages.
	touchedFraction = 0.94
)

// fixHeapSize collects, gives the heap a fixed size, and touches as much of it as a run can use.
// A size in proportion to the live heap would follow the writes in flight, and take its page faults just
// when the target is slow. The heap grows again if the live data come to fill half of it.
func fixHeapSize(rate float64, duration time.Duration, connectionCount int) (restore func()) {
	maxBytes, err := memlimit.ApplyRatio(memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem),
		maxMemoryFraction)()
	if err != nil || os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return func() {}
	}
	runtime.GC()
	usedBytes := readMetric("/memory/classes/total:bytes") - readMetric("/memory/classes/heap/free:bytes") - readMetric(
		"/memory/classes/heap/released:bytes",
	)
	growthBytes, runBytes := planHeapGrowth(rate, duration, connectionCount)
	growthBytes = min(max(growthBytes, 2*usedBytes), maxBytes)
	previousPercent := debug.SetGCPercent(-1)
	// The limit precedes the collection of touchHeap. The runtime scales the memory that it retains by the ratio of the
	// heap's goal to that of the last collection, so it would otherwise release pages until the next one.
	limitBytes := usedBytes + growthBytes
	previousLimit := debug.SetMemoryLimit(int64(limitBytes))
	touchHeap(min(uint64(touchedFraction*float64(growthBytes)), runBytes))
	return startChecks(func() bool { return readMetric("/gc/heap/live:bytes") < limitBytes/2 }, func() {
		debug.SetGCPercent(previousPercent)
		debug.SetMemoryLimit(previousLimit)
	})
}

// planHeapGrowth returns the bytes that may be allocated between two collections, and how many of them a run can use.
func planHeapGrowth(rate float64, duration time.Duration, connectionCount int) (growthBytes, runBytes uint64) {
	runBytes = uint64(rate * min(duration, maxDeferredDuration).Seconds() * unbatchedWriteBytes)
	growthBytes = max(minGrowthBytes, uint64(rate*min(duration, collectionInterval).Seconds()*batchedWriteBytes))
	if connectionCount >= minDeferringConnectionCount {
		// Real clients do not share one heap, so no collection is to fall in the run. One starts at 70% of
		// the way to the limit, at the earliest.
		growthBytes = max(growthBytes, runBytes*3/2)
	}
	return growthBytes, runBytes
}

func readMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// touchHeap takes the page faults for byteCount bytes of growth. On a virtual machine the first use of a
// page can stall a thread for milliseconds.
func touchHeap(byteCount uint64) {
	chunks := make([][]byte, byteCount/touchedChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, touchedChunkBytes)
		for offset := 0; offset < touchedChunkBytes; offset += os.Getpagesize() {
			chunks[index][offset] = 1
		}
	}
	runtime.KeepAlive(chunks)
	runtime.GC()
}
