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
)

const (
	// exitTimeout allows for a killed process, which keeps its lock until the kernel has released its memory.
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
	if err := lockFile(file); err != nil {
		return nil, errors.Join(fmt.Errorf("another process already runs %s: %w", configFile, err), file.Close())
	}
	if err := file.Truncate(0); err == nil {
		fmt.Fprintln(file, os.Getpid())
	}
	return func() { _ = file.Close() }, nil
}

// lockFile waits up to exitTimeout for the lock's holder to exit.
func lockFile(file *os.File) error {
	for deadline := time.Now().Add(exitTimeout); ; time.Sleep(lockRetryInterval) {
		err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK})
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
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
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) != nil || lock.Type == syscall.F_UNLCK {
		return 0
	}
	return max(int(lock.Pid), 0)
}
