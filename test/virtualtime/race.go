//go:build race

package virtualtime

import (
	"runtime"
	"sync"
)

var processorCountMutex sync.Mutex

// serializeTimers sets GOMAXPROCS to 1 until restore is called.
//
// Go 1.26 runs all timers of a bubble in one race detector context. A receive from an expired timer runs that timer on
// the receiver's thread, so two such receives in parallel corrupt the context and crash the process. Races are still
// detected with one processor, because the detector follows synchronization and not timing.
func serializeTimers() (restore func()) {
	processorCountMutex.Lock()
	processorCount := runtime.GOMAXPROCS(1)
	return func() {
		runtime.GOMAXPROCS(processorCount)
		processorCountMutex.Unlock()
	}
}
