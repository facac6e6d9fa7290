package rowtable

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/nerova-freight/ledger/internal/platform/tuning"
)

// minMappedBytes keeps small tables on the Go heap, where they cost no system call.
const minMappedBytes = 64 << 10

// region is zeroed memory that must be released explicitly.
type region []byte

// allocateRegion panics if the system has no memory, as an allocation on the heap would.
func allocateRegion(byteCount int) region {
	if byteCount < minMappedBytes {
		return make(region, byteCount)
	}
	memory, err := unix.Mmap(-1, 0, byteCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("rowtable: allocating %d bytes: %v", byteCount, err))
	}
	tuning.AdviseHugePages(memory)
	return memory
}

func (r region) release() {
	if len(r) >= minMappedBytes {
		_ = unix.Munmap(r) // It fails only for memory that is not mapped.
	}
}
