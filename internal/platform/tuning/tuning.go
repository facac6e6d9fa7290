// Package tuning adjusts how the kernel and the Go runtime treat a node's process. Each
// adjustment only saves CPU or memory, so a kernel that refuses one is not an error.
// journal/performance.md has the measurements.
package tuning

import (
	"os"
	"sync"
)

const ballastBytes = 64 << 20

// heapBallast is never touched. It spaces out the collections of a small heap,
// each of which stops and wakes every thread.
var heapBallast []byte //nolint:unused // Only its size matters.

var ballastOnce sync.Once

// AllocateBallast makes the collections of a small heap rare, for the rest of the process.
func AllocateBallast() { ballastOnce.Do(func() { heapBallast = make([]byte, ballastBytes) }) }

// PrepareHeap is called once, at the start of a node's process.
func PrepareHeap() {
	AllocateBallast()
	UseHugePages()
	if os.Getenv("GOGC") == "" {
		go limitHeadroom()
	}
}
