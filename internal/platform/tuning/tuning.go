// Package tuning adjusts how the kernel and the Go runtime treat a node's process. Each
// adjustment only saves CPU or memory, so a kernel that refuses one is not an error.
// journal/performance.md has the measurements.
package tuning

import "os"

// The runtime returns free memory to the kernel once it exceeds a tenth of the heap, and on a virtual machine the next
// use of such a page can stall for milliseconds. An untouched ballast raises that tenth (journal/tail-latency.md).
const (
	ballastBytes = 2 << 30
	// heapChunkBytes bounds what one allocation touches: the runtime clears
	// all of an allocation if any of its pages has been used before.
	heapChunkBytes = 16 << 20
)

var heapBallast [][]byte

// allocateChunks returns byteCount bytes of the heap without touching them.
func allocateChunks(byteCount int64) [][]byte {
	chunks := make([][]byte, byteCount/heapChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, heapChunkBytes)
	}
	return chunks
}

// PrepareHeap is called once, at the start of a node's process.
func PrepareHeap() {
	isAutomatic := os.Getenv("GOGC") == ""
	// Both variables would count the ballast as memory in use.
	if isAutomatic && os.Getenv("GOMEMLIMIT") == "" {
		heapBallast = allocateChunks(ballastBytes)
	}
	UseHugePages()
	if isAutomatic {
		go limitHeadroom(uint64(len(heapBallast)) * heapChunkBytes)
	}
}
