package rawio

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

var On = os.Getenv("X_RAW") != ""

type Conn struct {
	*net.TCPConn
	rc syscall.RawConn
}

func Wrap(c net.Conn) net.Conn {
	t, ok := c.(*net.TCPConn)
	if !On || !ok {
		return c
	}
	rc, _ := t.SyscallConn()
	return &Conn{t, rc}
}
func (c *Conn) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	var n uintptr
	var e syscall.Errno
	err := c.rc.Read(func(fd uintptr) bool {
		n, _, e = syscall.RawSyscall(0, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
		return e != syscall.EAGAIN
	})
	if err != nil {
		return 0, err
	}
	if e != 0 {
		return 0, e
	}
	if n == 0 {
		return 0, io.EOF
	}
	return int(n), nil
}
func Write(fd int, b []byte) (int, error) {
	if !On || len(b) == 0 {
		return syscall.Write(fd, b)
	}
	n, _, e := syscall.RawSyscall(1, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
	if e != 0 {
		return 0, e
	}
	return int(n), nil
}
func (c *Conn) Write(b []byte) (n int, err error) {
	c.rc.Write(func(fd uintptr) bool { n, _ = Write(int(fd), b); return true })
	if n >= len(b) {
		return n, nil
	}
	m, err := c.TCPConn.Write(b[n:])
	return n + m, err
}

type L struct{ net.Listener }

func (l L) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(c), nil
}
