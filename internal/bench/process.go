package bench

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"github.com/nerova-freight/ledger/internal/tuning"
)

// The generator's own stalls count as the target's latency, and local nodes lack the CPU that it takes.
// journal/workload-generator.md has the measurements behind these values.
const (
	// gcPercent trades the generator's memory for CPU.
	gcPercent = 400
	// A run starts on minProcessorCount processors and one more for each ratePerProcessor and each
	// connectionsPerProcessor. More only waste CPU: the Go scheduler wakes a thread for an idle processor
	// whenever a goroutine becomes runnable.
	minProcessorCount       = 2
	ratePerProcessor        = 50_000
	connectionsPerProcessor = 1000
	// The processors double whenever more than maxUtilization of them was used in a utilizationInterval.
	maxUtilization      = 0.6
	utilizationInterval = 250 * time.Millisecond
)

// PrepareProcess is called once, at the start of a process whose Runners have OwnsProcess set.
func PrepareProcess() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	tuning.UseHugePages()
}

// adjustRuntime prepares the process for a run, until restore is called.
func adjustRuntime(rate float64, duration time.Duration, connectionCount int) (restore func()) {
	restoreCollector := prepareHeap(rate*duration.Seconds(), connectionCount)
	restoreProcessors := limitProcessors(minProcessorCount + int(rate/ratePerProcessor) + connectionCount/connectionsPerProcessor)
	return func() {
		restoreProcessors()
		restoreCollector()
	}
}

// limitProcessors sets GOMAXPROCS to initialCount, and raises it as the CPU use requires.
func limitProcessors(initialCount int) (restore func()) {
	if os.Getenv("GOMAXPROCS") != "" {
		return func() {}
	}
	maxCount := runtime.GOMAXPROCS(0)
	count := min(initialCount, maxCount)
	runtime.GOMAXPROCS(count)
	stopped := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for count < maxCount {
			startTime, startCPUTime := time.Now(), getOwnCPUTime()
			select {
			case <-stopped:
				return
			case <-time.After(utilizationInterval):
			}
			if coreCount := float64(getOwnCPUTime()-startCPUTime) / float64(time.Since(startTime)); coreCount > maxUtilization*float64(count) {
				count = min(2*count, maxCount)
				runtime.GOMAXPROCS(count)
			}
		}
	})
	return func() {
		close(stopped)
		running.Wait()
		runtime.GOMAXPROCS(maxCount)
	}
}

// getOwnCPUTime returns the CPU time of this process.
func getOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
