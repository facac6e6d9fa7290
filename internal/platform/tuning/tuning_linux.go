package tuning

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const hugePageHeapBytes = 2 << 30

// AdviseHugePages asks for transparent huge pages under memory, which starts at a page boundary.
func AdviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// UseHugePages asks for transparent huge pages under the next 2 GiB of the
// heap, which the row cache reads at random. Go does not ask for them itself, so
// this marks large, untouched allocations and frees them for reuse.
func UseHugePages() {
	chunks := allocateChunks(hugePageHeapBytes)
	for _, chunk := range chunks {
		AdviseHugePages(chunk)
	}
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory() // The runtime would otherwise spend minutes returning them in small pieces.
}

// YieldThread lets the goroutines and the threads that wait for this processor run first.
func YieldThread() {
	runtime.Gosched()
	_, _ = unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0)
}
