// Package tuning adjusts how the kernel and the Go runtime treat a node's process. Each
// adjustment only saves CPU or memory, so a kernel that refuses one is not an error.
// journal/performance.md has the measurements.
package tuning

import (
	"os"
	"sync"
)

// The runtime clears all of an allocation if any of its pages has been used before, so the ballast has small chunks.
const ballastChunkCount, ballastChunkBytes = 64, 1 << 20

// heapBallast is never touched. It spaces out the collections of a small heap,
// each of which stops and wakes every thread.
var heapBallast [ballastChunkCount][]byte

var ballastOnce sync.Once

// AllocateBallast makes the collections of a small heap rare, for the rest of the process.
func AllocateBallast() {
	ballastOnce.Do(func() {
		for index := range heapBallast {
			heapBallast[index] = make([]byte, ballastChunkBytes)
		}
	})
}

// PrepareHeap is called once, at the start of a node's process.
func PrepareHeap() {
	AllocateBallast()
	UseHugePages()
	if os.Getenv("GOGC") == "" {
		go limitHeadroom()
	}
}
