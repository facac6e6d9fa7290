package tuning

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var usedBuffer []byte

func TestBallastAndHugePageHeapStayUntouchedAfterUsedPages(t *testing.T) {
	getPeakBytes := func() int64 {
		var usage unix.Rusage
		require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
		return int64(usage.Maxrss) << 10 //nolint:unconvert // Maxrss has 32 bits on some architectures.
	}
	// This leaves used, free pages at the end of the heap.
	usedBuffer = make([]byte, 8<<20)
	usedBuffer = nil
	runtime.GC()
	initialBytes := getPeakBytes()
	AllocateBallast()
	require.Less(t, getPeakBytes()-initialBytes, int64(ballastChunkCount*ballastChunkBytes/2))
	UseHugePages()
	require.Less(t, getPeakBytes()-initialBytes, int64(hugePageHeapBytes/2))
}
