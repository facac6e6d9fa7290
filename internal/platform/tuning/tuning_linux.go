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

// AdviseHugePages asks for transparent huge pages under memory, which starts at a page boundary.
func AdviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// UseHugePages asks for transparent huge pages under the first gibibyte of the
// heap, which the row cache reads at random. Go does not ask for them itself, so
// this marks large, untouched allocations and frees them for reuse.
func UseHugePages() {
	chunks := make([][]byte, hugePageHeapBytes/hugePageChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, hugePageChunkBytes)
		AdviseHugePages(chunks[index])
	}
	runtime.KeepAlive(chunks)
	runtime.GC()
}
