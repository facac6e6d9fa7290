package wal

import (
	"golang.org/x/sys/unix"
	"os"
	"runtime"
	"syscall"
	"unsafe"
)

var useAIO = os.Getenv("X_AIO") != ""

type iocb struct {
	data         uint64
	key, rw      uint32
	op           uint16
	prio         int16
	fd           uint32
	buf, n       uint64
	off          int64
	r            uint64
	flags, resfd uint32
}
type ev struct {
	data, obj uint64
	res, res2 int64
}

var ctx uintptr
var efd int
var ef *os.File
var rc syscall.RawConn
var cb iocb
var cbp = &cb
var e ev
var ts unix.Timespec

func aioWrite(fd uintptr, b []byte, off int64) error {
	if ctx == 0 {
		if _, _, er := syscall.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&ctx)), 0); er != 0 {
			panic(er)
		}
		efd, _ = unix.Eventfd(0, unix.EFD_NONBLOCK)
		ef = os.NewFile(uintptr(efd), "e")
		rc, _ = ef.SyscallConn()
	}
	cb = iocb{op: 1, fd: uint32(fd), buf: uint64(uintptr(unsafe.Pointer(&b[0]))), n: uint64(len(b)), off: off, flags: 1, resfd: uint32(efd)}
	sub := false
	rc.Read(func(uintptr) bool {
		if !sub {
			sub = true
			if _, _, er := syscall.RawSyscall(unix.SYS_IO_SUBMIT, ctx, 1, uintptr(unsafe.Pointer(&cbp))); er != 0 {
				panic(er)
			}
			return false
		}
		n, _, _ := syscall.RawSyscall6(unix.SYS_IO_GETEVENTS, ctx, 0, 1, uintptr(unsafe.Pointer(&e)), uintptr(unsafe.Pointer(&ts)), 0)
		return n == 1
	})
	runtime.KeepAlive(b)
	if e.res != int64(len(b)) {
		panic(e.res)
	}
	return nil
}
