package server

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/config/token"
)

// observedBuffer is an empty buffer. gRPC calls its Ref after it has found the stream open, and before it queues the
// message.
type observedBuffer struct {
	mem.SliceBuffer
	handleRef func()
}

func (b observedBuffer) Ref() { b.handleRef() }

func TestResponseIsReleasedIfItsCallIsCancelledWhileItIsQueued(t *testing.T) {
	referenced, reset := make(chan struct{}, 2), make(chan struct{})
	handleRef := func() {
		referenced <- struct{}{}
		<-reset
	}
	sendErrors := make(chan error, 1)
	server := startTestServer(t, func(server *Server) {
		sendResponse := func(_ any, stream grpc.ServerStream) error {
			reserved, err := getCall(stream.Context()).beginResponse(stream.Context(), mebibyte)
			if err == nil {
				encoded := mem.BufferSlice{observedBuffer{handleRef: handleRef}}
				err = stream.SendMsg(releaseWhenSent(stream.Context(), encoded, reserved))
			}
			sendErrors <- err
			return err
		}
		streams := []grpc.StreamDesc{{StreamName: "Send", Handler: sendResponse, ServerStreams: true}}
		server.RegisterService(&grpc.ServiceDesc{ServiceName: "cancelled", Streams: streams}, nil, token.LevelRead)
	})
	connection := server.openConnection(t)
	ctx, cancel := context.WithCancel(server.ctx)
	defer cancel()
	stream, err := connection.ClientConn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/cancelled/Send")
	require.NoError(t, err)
	<-referenced
	cancel()
	require.Error(t, stream.RecvMsg(&nerovav1.EntryPage{}))
	// The server handles the reset before a later call of the connection.
	_, err = nerovav1.NewLedgerClient(connection).Submit(server.ctx, &nerovav1.SubmitRequest{})
	close(reset)
	require.NoError(t, err)
	require.NoError(t, <-sendErrors)
	waitForUnsentCount(t, server.policy.Memory.Points, 0)
}

// gRPC keeps such a stream, and buffers its data, until the client has read the response.
func TestEndedStreamIsChargedWhileItsResponseIsUnsent(t *testing.T) {
	contexts := make(chan context.Context, 1)
	server := startTestServer(t, func(server *Server) {
		sendResponse := func(_ any, stream grpc.ServerStream) error {
			contexts <- stream.Context()
			encoded, err := encodeResponse(&nerovav1.Record{Value: make([]byte, mebibyte)})
			if err != nil {
				return err
			}
			return stream.SendMsg(releaseWhenSent(stream.Context(), encoded))
		}
		streams := []grpc.StreamDesc{{StreamName: "Send", Handler: sendResponse, ServerStreams: true, ClientStreams: true}}
		server.RegisterService(&grpc.ServiceDesc{ServiceName: "ended", Streams: streams}, nil, token.LevelRead)
	})
	waitForCharge := func(isCharged bool) {
		t.Helper()
		require.Eventually(t, func() bool {
			server.connections.received.mutex.Lock()
			defer server.connections.received.mutex.Unlock()
			return server.connections.received.totalBytes > 0 == isCharged
		}, time.Minute/2, time.Millisecond)
	}
	for _, ending := range []string{"read", "cancel", "disconnect"} {
		connection := server.openConnection(t).ClientConn
		ctx, cancel := context.WithCancel(server.ctx)
		defer cancel()
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, "/ended/Send")
		require.NoError(t, err)
		<-(<-contexts).Done()
		require.NoError(t, stream.SendMsg(&nerovav1.Record{Value: make([]byte, mebibyte)}))
		waitForCharge(true)
		switch ending {
		case "read":
			require.NoError(t, stream.RecvMsg(&nerovav1.Record{}))
		case "cancel":
			cancel()
		case "disconnect":
			require.NoError(t, connection.Close())
		}
		waitForCharge(false)
	}
}
