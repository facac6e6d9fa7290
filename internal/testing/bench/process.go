package bench

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/platform/tuning"
)

// The generator's own stalls count as the target's latency, and local nodes lack the CPU that it takes.
// journal/workload-generator.md has the measurements behind these values.
const (
	// gcPercent trades the generator's memory for CPU while its heap has no fixed size.
	gcPercent = 400
	// A run starts on minProcessorCount processors and one more for each ratePerProcessor and each
	// connectionsPerProcessor. More only waste CPU: the Go scheduler wakes a thread for an idle processor
	// whenever a goroutine becomes runnable.
	minProcessorCount       = 2
	ratePerProcessor        = 50_000
	connectionsPerProcessor = 1000
	// The processors double whenever more than maxUtilization of them was used in a checkInterval.
	maxUtilization = 0.6
	checkInterval  = 250 * time.Millisecond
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
	restoreCollector := fixHeapSize(rate, duration, connectionCount)
	restoreProcessors := limitProcessors(minProcessorCount + int(rate/ratePerProcessor) +
		connectionCount/connectionsPerProcessor)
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
	lastTime, lastCPUTime := time.Now(), getOwnCPUTime()
	return startChecks(func() bool {
		now, cpuTime := time.Now(), getOwnCPUTime()
		if coreCount := float64(cpuTime-lastCPUTime) / float64(now.Sub(lastTime)); coreCount > maxUtilization*float64(count) {
			count *= 2
			runtime.GOMAXPROCS(min(count, maxCount))
		}
		lastTime, lastCPUTime = now, cpuTime
		return count < maxCount
	}, func() { runtime.GOMAXPROCS(maxCount) })
}

// startChecks calls check after each checkInterval until it returns false or stop is called, and then
// calls finish. stop waits for that.
func startChecks(check func() (shouldContinue bool), finish func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for timing.Sleep(ctx, checkInterval) && check() {
		}
		finish()
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// getOwnCPUTime returns the CPU time of this process.
func getOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
