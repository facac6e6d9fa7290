package fault

import (
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// signalEvent is the kernel's struct sigevent. A zero notification is SIGEV_SIGNAL.
type signalEvent struct {
	value                uintptr
	signal, notification int32
	_                    [64]byte
}

// stopProcess stops all threads for duration. A timer of the kernel resumes them, and repeats in case it has expired
// before the stop.
//
//nolint:gosec // Package unix has no wrappers for POSIX timers.
func stopProcess(duration time.Duration) error {
	event, timerID := signalEvent{signal: int32(unix.SIGCONT)}, int32(0)
	if _, _, errno := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC,
		uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timerID))); errno != 0 {
		return os.NewSyscallError("timer_create", errno)
	}
	defer func() { _, _, _ = unix.Syscall(unix.SYS_TIMER_DELETE, uintptr(timerID), 0, 0) }()
	period := unix.NsecToTimespec(duration.Nanoseconds())
	setting := unix.ItimerSpec{Interval: period, Value: period}
	if _, _, errno := unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(timerID), 0,
		uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		return os.NewSyscallError("timer_settime", errno)
	}
	// A signal to this thread takes effect before the call returns, so the timer is not deleted too early.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	return unix.Tgkill(os.Getpid(), unix.Gettid(), unix.SIGSTOP)
}
