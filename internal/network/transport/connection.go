package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	tlsRecordBytes = 16 << 10
	// maxInlineBytes is the largest message that the sender's goroutine encrypts and writes itself, which saves
	// waking the writer goroutine (journal/transport.md). Larger messages are encrypted in parallel for each peer.
	maxInlineBytes = 32 << 10
	// queuedFrameOverheadBytes is charged for each queued message, so that empty messages are bounded too.
	queuedFrameOverheadBytes = 64
	// replacedLingerTime keeps a duplicate connection open until the peer has registered the surviving one. Otherwise
	// the peer could report a disconnect, which starts an election or a view change.
	replacedLingerTime = 200 * time.Millisecond
)

var (
	errReplaced   = errors.New("replaced by another connection")
	errQueueFull  = errors.New("send queue is full")
	errFaultEnded = errors.New("messages were dropped by an injected fault")
)

// connection is an authenticated connection whose hellos have been exchanged.
type connection struct {
	socket      *socket
	tls         *tls.Conn
	peer        pki.Identity
	certificate *x509.Certificate
	peerHello   hello
	isDialer    bool
	faults      Faults

	// The remaining fields are set by start, for message connections only.
	ctx        context.Context
	close      context.CancelCauseFunc
	wakeWriter chan struct{}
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
	channel Channel
	payload []byte
	dueTime time.Time // zero unless a delay is injected
}

// start prepares the connection for messages. It is closed when ctx ends or close is called.
func (c *connection) start(ctx context.Context) error {
	c.ctx, c.close = context.WithCancelCause(ctx)
	context.AfterFunc(c.ctx, func() {
		if errors.Is(context.Cause(c.ctx), errReplaced) {
			_ = c.socket.CloseRead() // ends runReader
			time.Sleep(replacedLingerTime)
		}
		_ = c.socket.Close()
	})
	c.wakeWriter = make(chan struct{}, 1)
	c.plaintext = bufio.NewWriterSize(c.tls, tlsRecordBytes)
	return c.socket.enableBuffering()
}

// send writes or queues a message without blocking. It returns false if the message does not fit in the queue.
func (c *connection) send(channel Channel, payload []byte) bool {
	frame := queuedFrame{channel: channel, payload: payload}
	if condition := getCondition(c.faults, c.peer); channel != controlChannel && c.shouldDrop(condition.DropsSend) {
		return true
	} else if condition.Delay > 0 {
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
		_, _ = c.plaintext.Write(appendFrameHeader(c.header[:0], channel, len(payload)))
		_, _ = c.plaintext.Write(payload)
		if c.plaintext.Flush() == nil && c.socket.tryFlush() {
			return true
		}
	} else {
		c.queue = append(c.queue, frame)
		c.queueBytes += len(payload) + queuedFrameOverheadBytes
	}
	if !c.isWriterBusy {
		c.isWriterBusy = true
		c.wakeWriter <- struct{}{}
	}
	return true
}

// shouldDrop records an injected drop. It closes the connection if an earlier message was dropped and the fault has
// ended, because the layers above assume that a connection has no gaps.
func (c *connection) shouldDrop(isDropped bool) bool {
	if isDropped {
		c.hasDropped.Store(true)
		return true
	}
	if c.hasDropped.Load() {
		if condition := getCondition(c.faults, c.peer); !condition.DropsSend && !condition.DropsReceive {
			c.close(errFaultEnded)
			return true
		}
	}
	return false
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
	if !c.shouldDrop(false) && isIdle && !getCondition(c.faults, c.peer).isPartitioned() {
		c.send(controlChannel, nil)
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
			writtenBytes += len(frame.payload) + queuedFrameOverheadBytes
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
	if _, err := c.plaintext.Write(appendFrameHeader(c.header[:0], frame.channel, len(frame.payload))); err != nil {
		return err
	}
	c.unflushedBytes += frameHeaderBytes
	for payload := frame.payload; ; {
		count, err := c.plaintext.Write(payload[:min(len(payload), socketFlushBytes)])
		if c.unflushedBytes += count; err == nil && c.unflushedBytes >= socketFlushBytes {
			err = c.flush()
		}
		if payload = payload[count:]; err != nil || len(payload) == 0 {
			return err
		}
	}
}

func (c *connection) flush() error {
	c.unflushedBytes = 0
	if err := c.plaintext.Flush(); err != nil {
		return err
	}
	return c.socket.flush()
}

// runReader passes messages to handle until the connection closes.
func (c *connection) runReader(handle func(Channel, []byte)) {
	reader := &frameReader{source: c.tls, maxBytes: MaxMessageBytes}
	for c.ctx.Err() == nil {
		channel, payload, err := reader.readFrame()
		if err != nil {
			c.close(err)
		} else if channel != controlChannel && !c.shouldDrop(getCondition(c.faults, c.peer).DropsReceive) {
			handle(channel, payload)
		}
	}
}
