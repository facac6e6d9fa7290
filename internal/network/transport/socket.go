package transport

import (
	"bufio"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nerova-freight/ledger/internal/network/link"
)

const (
	socketReadBufferBytes = 64 << 10
	// socketFlushBytes is how much ciphertext is collected for one write system call.
	socketFlushBytes = 128 << 10
	// maxSocketOutputBytes is exceeded only if a peer provokes TLS control records without reading them.
	maxSocketOutputBytes = 8 * socketFlushBytes
	maxIdleTimeoutCount  = 5
)

// socket lies between TLS and TCP. crypto/tls makes one system call for each 16 KiB record, so after
// enableBuffering, socket reads ahead and collects the written records until a flush. Write then never blocks.
type socket struct {
	net.Conn
	rawConn syscall.RawConn // nil unless Conn is a socket of the operating system
	input   *bufio.Reader   // nil until enableBuffering
	// sentBytes is shared by the sockets of an endpoint.
	sentBytes *atomic.Uint64
	// progress is owned by the goroutine that reads.
	progress progressMeter

	outputMutex sync.Mutex
	output      []byte
	spareOutput []byte // owned by the caller of flush
	// writeOutput is stored so that tryFlush allocates no closure.
	writeOutput func(descriptor uintptr) bool
}

func newSocket(tcp net.Conn, sentBytes *atomic.Uint64) *socket {
	s := &socket{Conn: tcp, sentBytes: sentBytes}
	if system, isSystemSocket := tcp.(syscall.Conn); isSystemSocket {
		s.rawConn, _ = system.SyscallConn() // It fails only for a nil connection.
	}
	return s
}

// control calls use with the socket's descriptor, if it has one and is open.
func (s *socket) control(use func(descriptor uintptr)) {
	if s.rawConn != nil {
		_ = s.rawConn.Control(use)
	}
}

// tcpState is the kernel's view of a connection.
type tcpState struct {
	minRoundTrip time.Duration
	// freeBytes would leave at once if they were written now.
	freeBytes int
	// segments are cumulative, and wrap around.
	segments link.SegmentCounts
}

func (s *socket) getTCPState() (state tcpState, isKnown bool) {
	s.control(func(descriptor uintptr) { state, isKnown = readTCPState(descriptor) })
	return state, isKnown
}

// closeRead ends a running Read, and tells the peer nothing.
func (s *socket) closeRead() {
	if tcp, canCloseRead := s.Conn.(interface{ CloseRead() error }); canCloseRead {
		_ = tcp.CloseRead()
	}
}

// enableBuffering also gives Read the timeout of an idleTimeoutReader.
func (s *socket) enableBuffering(readCount *atomic.Uint64) {
	s.input = bufio.NewReaderSize(idleTimeoutReader{s.Conn, readCount}, socketReadBufferBytes)
	s.writeOutput = func(descriptor uintptr) bool {
		// An error is left for the blocking flush to report.
		if count, err := syscall.Write(int(descriptor), s.output); err == nil {
			s.sentBytes.Add(uint64(count))
			s.output = s.output[:copy(s.output, s.output[count:])]
		}
		return true
	}
}

// idleTimeoutReader fails once nothing has arrived for idleTimeout on any connection that shares readCount. Under heavy
// loss some one of many connections is often silent for that long, so one alone gets maxIdleTimeoutCount of them.
type idleTimeoutReader struct {
	connection net.Conn
	readCount  *atomic.Uint64
}

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	for timeoutCount := 1; ; timeoutCount++ {
		readCount := r.readCount.Load()
		if err := r.connection.SetReadDeadline(time.Now().Add(idleTimeout)); err != nil {
			return 0, err
		}
		count, err := r.connection.Read(buffer)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			r.readCount.Add(1)
			return count, err
		}
		if r.readCount.Load() == readCount || timeoutCount == maxIdleTimeoutCount {
			return count, err
		}
	}
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.input == nil {
		return s.Conn.Read(buffer)
	}
	count, err := s.input.Read(buffer)
	s.progress.recordRead(count)
	return count, err
}

func (s *socket) Write(data []byte) (int, error) {
	if s.input == nil {
		return s.writeUnbuffered(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if len(s.output)+len(data) > maxSocketOutputBytes {
		return 0, errors.New("socket output buffer is full")
	}
	s.output = append(s.output, data...)
	return len(data), nil
}

func (s *socket) writeUnbuffered(data []byte) (int, error) {
	count, err := s.Conn.Write(data)
	s.sentBytes.Add(uint64(count))
	return count, err
}

// tryFlush writes as much output as the kernel accepts without blocking, and reports whether that was all of it.
// It must not run concurrently with flush.
func (s *socket) tryFlush() bool {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	return s.rawConn != nil && s.rawConn.Write(s.writeOutput) == nil && len(s.output) == 0
}

// flush blocks until all output is written.
func (s *socket) flush() error {
	s.outputMutex.Lock()
	s.output, s.spareOutput = s.spareOutput[:0], s.output
	s.outputMutex.Unlock()
	if len(s.spareOutput) == 0 {
		return nil
	}
	_, err := s.writeUnbuffered(s.spareOutput)
	return err
}
