package wal

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// supportsDirectIO reports whether file accepts direct I/O that is aligned to blockBytes.
func supportsDirectIO(file vfs.File) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	var status unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) != nil {
		return false
	}
	return status.Mask&unix.STATX_DIOALIGN != 0 && status.Dio_offset_align != 0 &&
		status.Dio_offset_align <= blockBytes && status.Dio_mem_align <= blockBytes &&
		status.Size%blockBytes == 0
}

// enableDirectReads makes reads of file bypass the page cache, where the file system supports it.
func enableDirectReads(file vfs.File) {
	if supportsDirectIO(file) {
		// On failure the reads stay buffered, which is correct too.
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	}
}

// enableSynchronousWrites switches file to O_DIRECT|O_DSYNC and reports whether it succeeded. A
// write is then durable when it returns, for about 30% less CPU time than write and fdatasync
// (journal/write-ahead-log.md). vfs.FS takes no open flags and fcntl cannot set O_DSYNC, so the
// descriptor is replaced. Writes still pass through any wrapper of file.
func enableSynchronousWrites(file vfs.File) bool {
	if !supportsDirectIO(file) {
		return false
	}
	path := fmt.Sprintf("/proc/self/fd/%d", file.Fd())
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_DIRECT|unix.O_DSYNC|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	return unix.Dup3(descriptor, int(file.Fd()), unix.O_CLOEXEC) == nil
}
