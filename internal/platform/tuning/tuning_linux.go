package tuning

import (
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	hugePageHeapBytes = 1 << 30
	// hugePageChunkBytes bounds what one allocation touches: the runtime clears
	// all of an allocation if any of its pages has been used before.
	hugePageChunkBytes = 16 << 20
)

// UseHugePages asks for transparent huge pages under the first gibibyte of the
// heap, which the row cache reads at random. Go does not ask for them itself, so
// this marks large, untouched allocations and frees them for reuse.
func UseHugePages() {
	chunks := make([][]byte, hugePageHeapBytes/hugePageChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, hugePageChunkBytes)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE)
	}
	runtime.KeepAlive(chunks)
	runtime.GC()
}
