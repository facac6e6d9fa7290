package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// streamKeepaliveInterval is half of the longest silence of a stream. Proxies usually allow about a minute.
	streamKeepaliveInterval = 7500 * time.Millisecond
	streamHeaderBytes       = 4
	// maxTLSRecordBytes bounds the part of a frame that is copied behind its header, so that both share a record.
	maxTLSRecordBytes = 16 << 10
)

var errUnexpectedKeepalive = errors.New("the dialer of a stream has sent a keepalive")

// framedConn carries a byte stream in frames, each a big-endian uint32 length and that many bytes. The acceptor sends
// an empty frame while it is silent, so that a proxy keeps the connection during a long call. Such a frame extends no
// deadline. Read must not be called concurrently.
type framedConn struct {
	net.Conn
	isDialer bool

	header                      [streamHeaderBytes]byte
	headerCount, remainingBytes int

	// writeLock keeps frames whole, and guards record. It is held while Conn blocks, so it is a channel: virtual time
	// stops while a goroutine waits for a sync.Mutex.
	writeLock chan struct{}
	record    []byte

	// stateMutex guards the remaining fields. Conn has writeDeadline only during a Write, because a keepalive that
	// failed after an earlier deadline would break the TLS connection.
	stateMutex    sync.Mutex
	writeDeadline time.Time
	writerCount   int
	hasWritten    bool
}

func newFramedConn(conn net.Conn, isDialer bool) *framedConn {
	return &framedConn{Conn: conn, isDialer: isDialer, writeLock: make(chan struct{}, 1)}
}

func (c *framedConn) Read(buffer []byte) (int, error) {
	for c.remainingBytes == 0 && len(buffer) > 0 {
		count, err := io.ReadFull(c.Conn, c.header[c.headerCount:])
		if c.headerCount = (c.headerCount + count) % streamHeaderBytes; err != nil {
			return 0, err
		}
		if c.remainingBytes = int(binary.BigEndian.Uint32(c.header[:])); c.remainingBytes == 0 && !c.isDialer {
			return 0, errUnexpectedKeepalive
		}
	}
	count, err := c.Conn.Read(buffer[:min(len(buffer), c.remainingBytes)])
	if c.remainingBytes -= count; c.remainingBytes > 0 && errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

// Write sends data, which must be shorter than 2 GiB, as one frame.
func (c *framedConn) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	defer func() { _ = c.addWriters(-1) }() // The next call reports a closed connection.
	if err := c.addWriters(1); err != nil {
		return 0, err
	}
	c.writeLock <- struct{}{}
	defer func() { <-c.writeLock }()
	copiedCount := min(len(data), maxTLSRecordBytes-streamHeaderBytes)
	c.record = append(binary.BigEndian.AppendUint32(c.record[:0], uint32(len(data))), data[:copiedCount]...)
	if count, err := c.Conn.Write(c.record); err != nil || copiedCount == len(data) {
		return max(0, count-streamHeaderBytes), err
	}
	count, err := c.Conn.Write(data[copiedCount:])
	return copiedCount + count, err
}

func (c *framedConn) addWriters(change int) error {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	c.writerCount, c.hasWritten = c.writerCount+change, true
	return c.applyWriteDeadline()
}

func (c *framedConn) applyWriteDeadline() error {
	if c.writerCount == 0 {
		return c.Conn.SetWriteDeadline(time.Time{})
	}
	return c.Conn.SetWriteDeadline(c.writeDeadline)
}

func (c *framedConn) SetWriteDeadline(deadline time.Time) error {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	c.writeDeadline = deadline
	return c.applyWriteDeadline()
}

func (c *framedConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

// sendKeepalives sends one after each interval without a Write for which canSend is true, until ctx ends.
func (c *framedConn) sendKeepalives(ctx context.Context, canSend func() bool) {
	for timing.Sleep(ctx, streamKeepaliveInterval) {
		c.stateMutex.Lock()
		isSilent := !c.hasWritten && c.writerCount == 0
		c.hasWritten = false
		c.stateMutex.Unlock()
		if isSilent && canSend() {
			c.writeLock <- struct{}{}
			_, _ = c.Conn.Write(make([]byte, streamHeaderBytes)) // The next Write reports a failure.
			<-c.writeLock
		}
	}
}
