package bench

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

const (
	// unbatchedWriteBytes is what the generator and the SDK allocate for a write that is a request of its own.
	unbatchedWriteBytes = 2600
	// From minDeferringConnectionCount connections on, a collection is a pause of tens of milliseconds:
	// every goroutine that allocates during it must first scan 64 KiB.
	minDeferringConnectionCount = 1000
	// memoryShareDivisor leaves the rest of the available memory to local nodes.
	memoryShareDivisor = 4
	touchedChunkBytes  = 8 << 20
)

// prepareHeap collects, and touches the memory that the heap will grow into. Real clients with many
// connections do not share one heap, so it then also defers the next collection until writeCount writes
// have been sent, as far as the memory allows.
func prepareHeap(writeCount float64, connectionCount int) (restore func()) {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/total:bytes"}}
	metrics.Read(samples)
	liveBytes, goalBytes, totalBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	maxBytes := getAvailableBytes() / memoryShareDivisor
	growthBytes := min(max(goalBytes, liveBytes)-liveBytes, maxBytes)
	runBytes := uint64(min(writeCount*unbatchedWriteBytes, float64(maxBytes)))
	restore = func() {}
	if os.Getenv("GOGC") != "" {
		return restore
	}
	if connectionCount >= minDeferringConnectionCount && runBytes > growthBytes/2 {
		growthBytes = max(growthBytes, runBytes)
		// A collection starts at 70% of the way to the limit, at the earliest.
		previousLimit, previousPercent := debug.SetMemoryLimit(int64(totalBytes+growthBytes*3/2)), debug.SetGCPercent(-1)
		restore = func() {
			debug.SetGCPercent(previousPercent)
			debug.SetMemoryLimit(previousLimit)
		}
	}
	touchHeap(growthBytes)
	return restore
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

// getAvailableBytes returns the machine's available memory, or the container's limit if that is lower. It
// returns 0 outside Linux.
func getAvailableBytes() uint64 {
	procFS, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	memory, err := procFS.Meminfo()
	if err != nil || memory.MemAvailableBytes == nil {
		return 0
	}
	availableBytes := *memory.MemAvailableBytes
	for _, path := range []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"} {
		text, _ := os.ReadFile(path) // A missing file, like the text "max", means no limit.
		if limitBytes, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			availableBytes = min(availableBytes, limitBytes)
		}
	}
	return availableBytes
}
