package tuning

import (
	"errors"
	"net"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hugePageHeapBytes = 1 << 30
	// hugePageChunkBytes bounds what one allocation touches: the runtime clears
	// all of an allocation if any of its pages has been used before.
	hugePageChunkBytes = 16 << 20
)

// AdviseHugePages asks for transparent huge pages under memory, which starts at a page boundary.
func AdviseHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// UseHugePages asks for transparent huge pages under the first gibibyte of the
// heap, which the row cache reads at random. Go does not ask for them itself, so
// this marks large, untouched allocations and frees them for reuse.
func UseHugePages() {
	chunks := make([][]byte, hugePageHeapBytes/hugePageChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, hugePageChunkBytes)
		AdviseHugePages(chunks[index])
	}
	runtime.KeepAlive(chunks)
	runtime.GC()
}

// SetUserTimeout sets TCP_USER_TIMEOUT, if socket is a TCP connection. A timeout of 0 is the system's default.
func SetUserTimeout(socket net.Conn, timeout time.Duration) error {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	raw, err := tcpSocket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}
