package wal

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// supportsDirectIO reports whether blockBytes is a sufficient alignment for direct I/O on file. A file system
// without direct I/O refuses O_DIRECT.
func supportsDirectIO(file vfs.File) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	var status unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN|unix.STATX_SIZE, &status)
	return err == nil && isAlignmentSufficient(&status, unix.Getpagesize())
}

func isAlignmentSufficient(status *unix.Statx_t, pageBytes int) bool {
	alignment := int(max(status.Dio_offset_align, status.Dio_mem_align))
	if status.Mask&unix.STATX_DIOALIGN == 0 {
		alignment = pageBytes // Linux before 6.1 reports no alignment, and has no logical block larger than a page.
	}
	return alignment != 0 && alignment <= blockBytes && status.Size%blockBytes == 0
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
