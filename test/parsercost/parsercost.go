// Package parsercost checks that a parser's time and memory for each byte do not grow with its input.
package parsercost

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const (
	// sizeRatio is that of the two inputs. A quadratic parser costs 256 times as much for the larger one.
	sizeRatio    = 16
	maxCostRatio = 64
	// Costs below these floors pass, since a small input can take less than one tick of the clock.
	timeFloor       = 500 * time.Millisecond
	allocationFloor = 4 << 20
	maxRunCount     = 3
)

// RepeatText returns about byteCount bytes of unit, in which each "#" becomes the number of its repetition.
func RepeatText(unit string, byteCount int) string {
	var text strings.Builder
	for number := 0; text.Len() < byteCount; number++ {
		text.WriteString(strings.ReplaceAll(unit, "#", fmt.Sprintf("%x", number)))
	}
	return text.String()
}

// RequireLinearCost compares the costs of the functions that newParse returns for maxBytes and for a small part of it.
// It counts the time of the calling thread on a processor, so neither the machine's speed nor its load decides.
func RequireLinearCost(t *testing.T, name string, maxBytes int, newParse func(byteCount int) (parse func())) {
	t.Helper()
	smallTime, smallBytes := measureCost(t, newParse(maxBytes/sizeRatio))
	timeLimit, byteLimit := timeFloor+maxCostRatio*smallTime, allocationFloor+maxCostRatio*smallBytes
	// Other goroutines of the process add to both costs, so the lowest of several runs counts.
	minTime, minBytes := time.Duration(math.MaxInt64), uint64(math.MaxUint64)
	for runCount := 0; runCount < maxRunCount && (minTime > timeLimit || minBytes > byteLimit); runCount++ {
		largeTime, largeBytes := measureCost(t, newParse(maxBytes))
		minTime, minBytes = min(minTime, largeTime), min(minBytes, largeBytes)
	}
	require.LessOrEqual(t, minTime, timeLimit, "the processor time for %q", name)
	require.LessOrEqual(t, minBytes, byteLimit, "the allocated bytes for %q", name)
}

func measureCost(t *testing.T, parse func()) (processorTime time.Duration, allocatedBytes uint64) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after runtime.MemStats
	var start, end unix.Timespec
	runtime.ReadMemStats(&before)
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	parse()
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end))
	runtime.ReadMemStats(&after)
	return time.Duration(end.Nano() - start.Nano()), after.TotalAlloc - before.TotalAlloc
}
