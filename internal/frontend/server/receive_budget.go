package server

import (
	"context"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// grpc-go buffers a whole message for each stream, returns connection-level flow
// control credit at once, and has no hook before a message is complete. The bytes
// in its buffers are therefore estimated for each connection, as those read minus
// those of the messages received, and the largest connection is closed when their
// sum exceeds the limit. Its client treats that as any lost connection.
const (
	// exemptReceiveBytes of each connection are not counted, so that small
	// messages take no shared lock.
	exemptReceiveBytes = 64 << 10
	// A message is credited with its size, 1/framingDivisor of it for TLS and
	// HTTP/2 framing, and callOverheadBytes for headers.
	framingDivisor    = 128
	callOverheadBytes = 512
)

// receiveBudget bounds the bytes of incomplete and unread gRPC messages on a node.
type receiveBudget struct {
	limitBytes int

	mutex        sync.Mutex
	totalBytes   int
	chargedBytes map[*meteredConnection]int
}

func newReceiveBudget(limitBytes int) *receiveBudget {
	return &receiveBudget{limitBytes: limitBytes, chargedBytes: map[*meteredConnection]int{}}
}

// setCharge replaces a connection's charge, and returns the connection to close, if any.
func (b *receiveBudget) setCharge(connection *meteredConnection, byteCount int) (evicted *meteredConnection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.totalBytes += byteCount - b.chargedBytes[connection]
	if b.chargedBytes[connection] = byteCount; byteCount == 0 {
		delete(b.chargedBytes, connection)
	}
	if b.totalBytes <= b.limitBytes {
		return nil
	}
	for candidate, candidateBytes := range b.chargedBytes {
		if candidateBytes > b.chargedBytes[evicted] {
			evicted = candidate
		}
	}
	b.totalBytes -= b.chargedBytes[evicted]
	delete(b.chargedBytes, evicted)
	return evicted
}

type meteredListener struct {
	net.Listener
	budget *receiveBudget
}

func (l meteredListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &meteredConnection{Conn: connection, budget: l.budget}, nil
}

// meteredConnection counts only while it has an authenticated call: gRPC discards
// the data of other streams.
type meteredConnection struct {
	net.Conn
	budget *receiveBudget

	mutex                    sync.Mutex
	callCount, bufferedBytes int
}

// meteredAddress lets a call find its connection through peer.FromContext.
type meteredAddress struct {
	net.Addr
	connection *meteredConnection
}

func (c *meteredConnection) RemoteAddr() net.Addr { return meteredAddress{c.Conn.RemoteAddr(), c} }

func (c *meteredConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.updateCounts(0, byteCount)
	return byteCount, err
}

func (c *meteredConnection) updateCounts(callDelta, byteDelta int) {
	c.mutex.Lock()
	previousBytes := c.bufferedBytes
	if c.callCount, c.bufferedBytes = c.callCount+callDelta, max(0, c.bufferedBytes+byteDelta); c.callCount == 0 {
		c.bufferedBytes = 0
	}
	var evicted *meteredConnection
	if max(previousBytes, c.bufferedBytes) > exemptReceiveBytes {
		evicted = c.budget.setCharge(c, max(0, c.bufferedBytes-exemptReceiveBytes))
	}
	c.mutex.Unlock()
	if evicted != nil {
		_ = evicted.Close() // Its reader reports the end.
	}
}

// beginMeteredCall returns the connection of a call, which must call endCall.
func beginMeteredCall(ctx context.Context) *meteredConnection {
	remote, _ := peer.FromContext(ctx)
	connection := remote.Addr.(meteredAddress).connection
	connection.updateCounts(1, 0)
	return connection
}

func (c *meteredConnection) endCall() { c.updateCounts(-1, 0) }

// receiveMessage calls receive and credits the message. The size of one that
// failed is unknown, so the largest is assumed.
func (c *meteredConnection) receiveMessage(message any, receive func(any) error) error {
	err, byteCount := receive(message), nerovav1.MaxRequestBytes
	if sized, hasSize := message.(interface{ SizeVT() int }); hasSize && err == nil {
		byteCount = sized.SizeVT()
	}
	c.updateCounts(0, -(byteCount + byteCount/framingDivisor + callOverheadBytes))
	return err
}

type meteredStream struct {
	grpc.ServerStream
	connection *meteredConnection
}

func (s meteredStream) RecvMsg(message any) error {
	return s.connection.receiveMessage(message, s.ServerStream.RecvMsg)
}

func meterStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	connection := beginMeteredCall(stream.Context())
	defer connection.endCall()
	return handler(server, meteredStream{stream, connection})
}

// meterUnaryMethods returns a copy of description whose unary methods are metered.
// An interceptor would run only after the request had been received.
func meterUnaryMethods(description grpc.ServiceDesc) *grpc.ServiceDesc {
	description.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		description.Methods[index].Handler = func(server any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			connection := beginMeteredCall(ctx)
			defer connection.endCall()
			return method.Handler(server, ctx, func(message any) error { return connection.receiveMessage(message, decode) }, interceptor)
		}
	}
	return &description
}
