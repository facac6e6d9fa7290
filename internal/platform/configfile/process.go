package configfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// exitTimeout allows for a holder of the lock that is about to exit, or whose state cannot be read.
	exitTimeout       = 2 * time.Second
	lockRetryInterval = 20 * time.Millisecond
)

func getProcessLockPath(configFile string) string {
	return strings.TrimSuffix(configFile, filepath.Ext(configFile)) + ".pid"
}

// AcquireProcessLock marks this process as running configFile until release is called or the process exits. It holds a
// POSIX lock on a file beside the configuration, and the kernel reports the holder, so a stale file or a reused process
// ID is never mistaken for it. It does nothing if that directory is read-only, as it is under a service manager.
func AcquireProcessLock(configFile string) (release func(), err error) {
	if _, err := os.Stat(configFile); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(getProcessLockPath(configFile), os.O_RDWR|os.O_CREATE, 0o644)
	if IsReadOnlyError(err) {
		return func() {}, nil
	}
	if err != nil {
		return nil, err
	}
	if err := lockFile(file, isProcessExiting); err != nil {
		return nil, errors.Join(fmt.Errorf("another process already runs %s: %w", configFile, err), file.Close())
	}
	if err := file.Truncate(0); err == nil {
		fmt.Fprintln(file, os.Getpid())
	}
	return func() { _ = file.Close() }, nil
}

// lockFile waits up to exitTimeout for the lock's holder to exit, and then for as long as isExiting is true of it. A
// killed process keeps its lock until its disk writes have ended and the kernel has released its memory.
func lockFile(file *os.File, isExiting func(processID int) bool) error {
	for deadline := time.Now().Add(exitTimeout); ; time.Sleep(lockRetryInterval) {
		if isExiting(findLockHolder(file)) {
			deadline = time.Now().Add(exitTimeout)
		}
		isLastAttempt := time.Now().After(deadline)
		err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK})
		if err == nil || isLastAttempt {
			return err
		}
	}
}

// isProcessExiting reports whether the process has begun to exit or has been sent SIGKILL. It is false without /proc.
func isProcessExiting(processID int) bool {
	const exitingFlag = 0x4 // PF_EXITING
	process, err := procfs.NewProc(processID)
	if err != nil {
		return false
	}
	if stat, err := process.Stat(); err == nil && stat.Flags&exitingFlag != 0 {
		return true
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", processID))
	_, text, _ := strings.Cut(string(status), "ShdPnd:")
	var pendingSignals uint64
	_, err = fmt.Sscanf(text, "%x", &pendingSignals)
	return err == nil && pendingSignals&(1<<(syscall.SIGKILL-1)) != 0
}

// IsReadOnlyError reports whether err means that this process may not write to a directory.
func IsReadOnlyError(err error) bool {
	return errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

// FindProcess returns the ID of the other process that runs configFile, or 0.
func FindProcess(configFile string) int {
	file, err := os.Open(getProcessLockPath(configFile))
	if err != nil {
		return 0
	}
	defer file.Close()
	return findLockHolder(file)
}

func findLockHolder(file *os.File) int {
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) != nil || lock.Type == syscall.F_UNLCK {
		return 0
	}
	return max(int(lock.Pid), 0)
}
