package fault

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// blockThread suspends the thread's timer slack, which in a sandbox would add up to 1 ms to duration.
func blockThread(duration time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
	for deadline := time.Now().Add(duration); duration > 0; duration = time.Until(deadline) {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(duration))), nil) // The loop handles EINTR.
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) // 0 restores the default.
}
