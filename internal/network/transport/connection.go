package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	tlsRecordBytes = 16 << 10
	// maxInlineBytes is the largest message that the sender's goroutine encrypts and writes itself, which saves
	// waking the writer goroutine (journal/transport.md). Larger messages are encrypted in parallel for each peer.
	maxInlineBytes = 32 << 10
	// queuedFrameOverheadBytes is charged for each queued message, so that empty messages are bounded too.
	queuedFrameOverheadBytes = 96

	pingFrame   = "\x01"
	pongFrame   = "\x02"
	pingTimeout = time.Second
	// retirementFrame follows the last packet on a surplus connection of a link.
	retirementFrame = "\x03"
	// maxControlFrameRate limits the keepalives, pings and pongs that one connection reads in a second.
	maxControlFrameRate = 100
)

var (
	errReplaced   = errors.New("replaced by another connection")
	errRetired    = errors.New("the peer retired a connection")
	errQueueFull  = errors.New("send queue is full")
	errFaultEnded = errors.New("messages were dropped by an injected fault")
)

// connection is an authenticated connection whose hellos have been exchanged.
type connection struct {
	endpoint    *endpoint
	socket      *socket
	tls         *tls.Conn
	peer        pki.Identity
	certificate *x509.Certificate
	peerHello   hello
	isDialer    bool
	// isPromoted is set at both ends of a connection that was a stream of probeService.
	isPromoted bool
	// dialNumber is from the dialer's hello, so both ends have the same.
	dialNumber uint64
	// peerStartTime is when the peer's Mesh or Link was created, on this node's monotonic clock.
	peerStartTime time.Time
	// session is set on the first connection of a link, and sessionIndex on each of its connections.
	session      *linkSession
	sessionIndex int
	// handleRetirement is set on a link's further connections. The session's mutex guards isRetired.
	handleRetirement func()
	isRetired        bool
	// lastState is what the session last read from the kernel.
	lastState tcpState
	// grantedBytes may be written without waiting for an injected bandwidth limit.
	grantedBytes int

	// The remaining fields are set by start, for message connections only.
	ctx        context.Context
	close      context.CancelCauseFunc
	wakeWriter chan struct{}
	pongs      chan struct{}
	readCount  *atomic.Uint64
	hasDropped atomic.Bool

	mutex      sync.Mutex
	queue      []queuedFrame
	queueBytes int
	// isWriterBusy gives the writer goroutine exclusive use of plaintext. Otherwise the mutex guards it.
	isWriterBusy   bool
	hasSent        bool // since the last keepalive tick
	plaintext      *bufio.Writer
	unflushedBytes int
	header         [frameHeaderBytes]byte
}

type queuedFrame struct {
	channel         Channel
	prefix, payload []byte
	dueTime         time.Time // zero unless a fault is injected
}

func (f *queuedFrame) getCost() int { return len(f.prefix) + len(f.payload) + queuedFrameOverheadBytes }

func (c *connection) getProtocol() string { return c.tls.ConnectionState().NegotiatedProtocol }

// start prepares the connection for messages. It is closed when ctx ends, when close is called, or when nothing
// arrives on the connections that share readCount.
func (c *connection) start(ctx context.Context, readCount *atomic.Uint64) {
	c.ctx, c.close = context.WithCancelCause(ctx)
	closeSocket := func() { _ = c.socket.Close() }
	context.AfterFunc(c.ctx, func() {
		if !errors.Is(context.Cause(c.ctx), errRedundant) {
			closeSocket()
			return
		}
		// The peer must not see this connection end before it has the surviving one, or it would report a disconnect,
		// which starts an election or a view change. Its handshake takes handshakeTimeout at most.
		c.socket.closeRead()
		time.AfterFunc(handshakeTimeout, closeSocket)
	})
	c.wakeWriter = make(chan struct{}, 1)
	c.pongs = make(chan struct{}, 1)
	c.plaintext = bufio.NewWriterSize(c.tls, tlsRecordBytes)
	c.readCount = readCount
	c.socket.enableBuffering(readCount)
}

// send writes or queues a message, which is prefix followed by payload, without blocking. It keeps payload but not
// prefix. It returns false if the message does not fit in the queue.
func (c *connection) send(channel Channel, prefix, payload []byte) bool {
	frame := queuedFrame{channel: channel, payload: payload}
	condition := c.getCondition()
	if channel != controlChannel && c.shouldDrop(condition.DropsSend) {
		return true
	}
	if condition.Delay > 0 || condition.BytesPerSecond > 0 {
		frame.dueTime = time.Now().Add(condition.Delay)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(payload) > MaxMessageBytes || c.queueBytes+len(payload) > MaxQueueBytes {
		return false
	}
	c.hasSent = true
	if !c.isWriterBusy && len(payload) <= maxInlineBytes && frame.dueTime.IsZero() {
		// bufio.Writer keeps an error, so the writer goroutine reports it.
		_, _ = c.plaintext.Write(appendFrameHeader(c.header[:0], channel, len(prefix)+len(payload)))
		_, _ = c.plaintext.Write(prefix)
		_, _ = c.plaintext.Write(payload)
		if c.plaintext.Flush() == nil && c.socket.tryFlush() {
			return true
		}
	} else {
		frame.prefix = slices.Clone(prefix)
		c.queue = append(c.queue, frame)
		c.queueBytes += frame.getCost()
	}
	if !c.isWriterBusy {
		c.isWriterBusy = true
		c.wakeWriter <- struct{}{}
	}
	return true
}

// runWriter writes queued frames and keepalives until the connection closes.
func (c *connection) runWriter() {
	keepalive := time.NewTicker(keepaliveInterval)
	defer keepalive.Stop()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-keepalive.C:
			c.sendKeepalive()
		case <-c.wakeWriter:
			if err := c.drainQueue(); err != nil {
				c.close(err)
				return
			}
		}
	}
}

func (c *connection) sendKeepalive() {
	c.mutex.Lock()
	isIdle := !c.hasSent
	c.hasSent = false
	c.mutex.Unlock()
	if !c.shouldDrop(false) && isIdle && !c.getCondition().isPartitioned() {
		c.send(controlChannel, nil, nil)
	}
}

func (c *connection) drainQueue() error {
	var frames []queuedFrame
	for {
		writtenBytes := 0
		for _, frame := range frames {
			if err := c.writeFrame(frame); err != nil {
				return err
			}
			writtenBytes += frame.getCost()
		}
		if err := c.flush(); err != nil {
			return err
		}
		clear(frames)
		c.mutex.Lock()
		c.queueBytes -= writtenBytes
		frames, c.queue = c.queue, frames[:0]
		c.isWriterBusy = len(frames) > 0
		c.mutex.Unlock()
		if len(frames) == 0 {
			return nil
		}
	}
}

func (c *connection) writeFrame(frame queuedFrame) error {
	if !frame.dueTime.IsZero() && time.Until(frame.dueTime) > 0 {
		if err := c.flush(); err != nil {
			return err
		}
		if !timing.Sleep(c.ctx, time.Until(frame.dueTime)) {
			return context.Cause(c.ctx)
		}
	}
	header := appendFrameHeader(c.header[:0], frame.channel, len(frame.prefix)+len(frame.payload))
	for _, data := range [...][]byte{header, frame.prefix, frame.payload} {
		if err := c.writeData(data); err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) writeData(data []byte) error {
	flushBytes := socketFlushBytes
	if c.getCondition().BytesPerSecond > 0 {
		flushBytes = shapedWriteBytes / 4
	}
	for len(data) > 0 {
		count, err := c.waitForBandwidth(c.ctx, min(len(data), socketFlushBytes))
		if err != nil {
			return err
		}
		if _, err := c.plaintext.Write(data[:count]); err != nil {
			return err
		}
		c.unflushedBytes += count
		data = data[count:]
		if c.unflushedBytes >= flushBytes || len(data) > 0 {
			if err := c.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *connection) flush() error {
	c.unflushedBytes = 0
	if err := c.plaintext.Flush(); err != nil {
		return err
	}
	return c.socket.flush()
}

// runReader passes messages of up to maxBytes to handle until the connection closes. handleProgress may be nil.
func (c *connection) runReader(maxBytes int, handleProgress func(int, time.Duration), handle func(Channel, []byte)) {
	reader := &frameReader{source: c.tls, maxBytes: maxBytes}
	c.socket.progress.report = handleProgress
	controlLimit := rate.NewLimiter(maxControlFrameRate, maxControlFrameRate)
	for c.ctx.Err() == nil {
		channel, payload, err := reader.readFrame()
		c.socket.progress.finishFrame()
		switch {
		case err != nil:
			c.close(err)
		case channel == controlChannel:
			_ = controlLimit.Wait(c.ctx) // It fails only when the connection is closed.
			c.handleControlFrame(payload)
		case !c.shouldDrop(c.getCondition().DropsReceive):
			handle(channel, payload)
		}
	}
}

func (c *connection) handleControlFrame(payload []byte) {
	switch string(payload) {
	case pingFrame:
		c.send(controlChannel, nil, []byte(pongFrame))
	case retirementFrame:
		if c.handleRetirement != nil {
			c.handleRetirement()
		}
	case pongFrame:
		select {
		case c.pongs <- struct{}{}:
		default:
		}
	}
}

// isPeerResponsive reports whether the peer answers a ping within pingTimeout.
func (c *connection) isPeerResponsive() bool {
	select {
	case <-c.pongs: // the late answer to an earlier ping
	default:
	}
	c.send(controlChannel, nil, []byte(pingFrame))
	select {
	case <-c.pongs:
		return true
	case <-c.ctx.Done():
	case <-time.After(pingTimeout):
	}
	return false
}
