// Package peercall makes a typed call to another node, on a transport stream of its own.
//
// The caller sends one request. The callee sends any number of progress replies, and then a response or an error. Each
// of these is one line of JSON:
//
//	{"body": value} | {"body": value, "progress": true} | {"error": text}
//
// Either side ends the call by closing the stream.
package peercall

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"time"
)

const (
	defaultTimeout  = 5 * time.Second
	defaultMaxBytes = 8 << 10
	// maxErrorLength characters fit into defaultMaxBytes, even if each needs an escape sequence.
	maxErrorLength = 1000
)

// Dialer opens a stream to a service of a peer. ctx covers the handshake only.
type Dialer interface {
	DialStream(ctx context.Context, peer, service string) (net.Conn, error)
}

// DialFunc is a function that implements Dialer.
type DialFunc func(ctx context.Context, peer, service string) (net.Conn, error)

// DialStream calls f.
func (f DialFunc) DialStream(ctx context.Context, peer, service string) (net.Conn, error) {
	return f(ctx, peer, service)
}

// Listener passes each stream of a service to a handler. It closes the stream when the handler returns or the node
// stops.
type Listener interface {
	HandleStream(service string, handler func(peer string, stream net.Conn))
}

// Network both opens and accepts streams.
type Network interface {
	Dialer
	Listener
}

// None is a request or a response without contents.
type None struct{}

// Service defines a call. Request and Response are encoded as JSON.
type Service[Request, Response any] struct {
	Name string
	// Timeout limits the call on both sides, including the dial. Each progress reply restarts it. 0 means 5 s.
	Timeout time.Duration
	// MaxBytes limits each encoded request and reply. 0 means 8 KiB.
	MaxBytes int
}

// RemoteError is the text of the error that the peer's handler has returned.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

type message[Body any] struct {
	Body       Body    `json:"body,omitzero"`
	IsProgress bool    `json:"progress,omitzero"`
	Error      *string `json:"error,omitzero"`
}

// Call returns the response of peer. The error wraps a RemoteError if the handler has failed, and
// context.DeadlineExceeded after the timeout.
func (s Service[Request, Response]) Call(
	ctx context.Context, dialer Dialer, peer string, request Request,
) (Response, error) {
	return s.CallWithProgress(ctx, dialer, peer, request, func(Response) {})
}

// CallWithProgress is Call for a service with progress replies, which it passes to onProgress.
func (s Service[Request, Response]) CallWithProgress(
	ctx context.Context, dialer Dialer, peer string, request Request, onProgress func(Response),
) (response Response, err error) {
	call := s.startCall(ctx)
	defer call.finish()
	stream, err := dialer.DialStream(call.ctx, peer, s.Name)
	if err == nil {
		defer stream.Close()
		call.attachStream(stream)
		err = call.writeMessage(message[Request]{Body: request})
	}
	for err == nil {
		var reply message[Response]
		switch err = call.readMessage(&reply); {
		case err != nil:
		case reply.Error != nil:
			err = RemoteError(*reply.Error)
		case !reply.IsProgress:
			return reply.Body, nil
		default:
			call.restartTimeout()
			onProgress(reply.Body)
		}
	}
	return response, fmt.Errorf("call %s at %s: %w", s.Name, peer, cmp.Or(context.Cause(call.ctx), err))
}

// Handle serves the calls that arrive at listener. The handler's context ends at the timeout, when the caller or the
// node closes the stream, or after the reply is written. The caller gets the text of the handler's error, so a service
// for other companies must return none that holds private data.
func (s Service[Request, Response]) Handle(
	listener Listener, handler func(ctx context.Context, peer string, request Request) (Response, error),
) {
	s.HandleWithProgress(listener, func(ctx context.Context, peer string, request Request, _ func(Response)) (
		Response, error,
	) {
		return handler(ctx, peer, request)
	})
}

// HandleWithProgress is Handle for a handler that can outlast the timeout by calling sendProgress before it returns.
func (s Service[Request, Response]) HandleWithProgress(
	listener Listener,
	handler func(ctx context.Context, peer string, request Request, sendProgress func(Response)) (Response, error),
) {
	listener.HandleStream(s.Name, func(peer string, stream net.Conn) {
		call := s.startCall(context.Background())
		defer call.finish()
		call.attachStream(stream)
		var request message[Request]
		err := call.readMessage(&request)
		if err == nil {
			go call.cancelAtClose()
			var response Response
			response, err = handler(call.ctx, peer, request.Body, func(progress Response) {
				call.restartTimeout()
				if err := call.writeMessage(message[Response]{Body: progress, IsProgress: true}); err != nil {
					call.cancel(err)
				}
			})
			if err == nil && call.ctx.Err() == nil { // A response can be wrong if the handler's context has ended.
				err = call.writeMessage(message[Response]{Body: response})
			}
		}
		if err != nil {
			text := fmt.Sprintf("%.*s", maxErrorLength, err)
			_ = call.writeMessage(message[None]{Error: &text}) // The caller reports a broken stream.
		}
	})
}

// call is one side of a call. Its stream is closed when ctx ends.
type call struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	timeout  time.Duration
	timer    *time.Timer
	maxBytes int
	stream   net.Conn
	lines    *bufio.Scanner
}

func (s Service[Request, Response]) startCall(ctx context.Context) *call {
	c := &call{timeout: cmp.Or(s.Timeout, defaultTimeout), maxBytes: cmp.Or(s.MaxBytes, defaultMaxBytes)}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	c.timer = time.AfterFunc(c.timeout, func() {
		c.cancel(fmt.Errorf("no reply within %s: %w", c.timeout, context.DeadlineExceeded))
	})
	return c
}

func (c *call) attachStream(stream net.Conn) {
	c.stream, c.lines = stream, bufio.NewScanner(stream)
	c.lines.Buffer(nil, c.maxBytes)
	context.AfterFunc(c.ctx, func() { _ = stream.Close() })
}

func (c *call) restartTimeout() { c.timer.Reset(c.timeout) }

func (c *call) finish() {
	c.timer.Stop()
	c.cancel(nil)
}

// cancelAtClose follows the request, after which a read returns only once either node has closed the stream.
func (c *call) cancelAtClose() {
	_, err := c.stream.Read(make([]byte, 1))
	c.cancel(err)
}

func (c *call) writeMessage(value any) error {
	line, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if len(line) >= c.maxBytes {
		return fmt.Errorf("the message has %d bytes, expected fewer than %d", len(line), c.maxBytes)
	}
	_, err = c.stream.Write(append(line, '\n'))
	return err
}

func (c *call) readMessage(value any) error {
	if !c.lines.Scan() {
		return fmt.Errorf("read a message of at most %d bytes: %w", c.maxBytes, cmp.Or(c.lines.Err(), io.ErrUnexpectedEOF))
	}
	return json.Unmarshal(c.lines.Bytes(), value)
}
