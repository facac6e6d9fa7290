package tuning

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hugePageHeapBytes = 1 << 30
	// hugePageChunkBytes bounds what one allocation touches: the runtime clears
	// all of an allocation if any of its pages has been used before.
	hugePageChunkBytes = 16 << 20
	// timerSlack is also in the systemd unit.
	timerSlack = 300 * time.Microsecond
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

// StartWithTimerSlack starts command with a timer slack that keeps the Go
// runtime's monitor thread from waking every 70 microseconds. That thread starts
// before main, so only the parent can set its slack.
func StartWithTimerSlack(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }() // 0 restores the default.
	return command.Start()
}
