package server

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestIdleCallsEndButAWatchDoesNot(t *testing.T) {
	t.Parallel()
	server := startTestServer(t, func(server *Server) { server.streamIdleTimeout = 5 * credentialCheckInterval })
	watch, err := nerovav1.NewLedgerClient(server.openConnection(t)).Watch(server.ctx, &nerovav1.WatchRequest{})
	require.NoError(t, err)
	connection := server.openConnection(t)
	unary, err := connection.NewStream(server.ctx, &grpc.StreamDesc{}, "Submit")
	require.NoError(t, err)
	stream, err := nerovav1.NewLedgerClient(connection).Multiplex(server.ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&nerovav1.MultiplexRequest{}))
	_, err = stream.Recv()
	require.NoError(t, err)

	_, err = stream.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.Error(t, unary.RecvMsg(&nerovav1.SubmitResponse{}))
	require.Eventually(t, func() bool { return server.policy.Calls.GetUsage() == 1 }, time.Minute, time.Millisecond)
	for range 2000 { // These pages exceed the flow control window.
		_, err = watch.Recv()
		require.NoError(t, err)
	}
}

func TestSlowUploadIsNotIdle(t *testing.T) {
	const timeout = 3 * credentialCheckInterval
	current := &call{policy: admission.NewPolicy()}
	current.connection = newConnectionTable(1, newReceiveBudget()).admit(nil, nil)
	require.NoError(t, current.admitCall(&token.Grant{}))
	current.streamID = current.connection.openStream()
	for range 10 {
		current.connection.addStreamBytes(current.streamID, 1, false)
		for range 3 {
			require.NoError(t, current.checkIdleTime(timeout))
		}
	}
	require.Error(t, current.checkIdleTime(timeout))
}

func TestAdministratorsKeepConnections(t *testing.T) {
	policy := admission.NewPolicy()
	var descriptors syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors))
	table := newConnectionTable(getConnectionLimit(), newReceiveBudget())
	admitCall := func(level token.Level) error {
		return (&call{policy: policy, connection: table.admit(nil, nil)}).admitCall(&token.Grant{Level: level})
	}
	for range min(16_384, descriptors.Cur/2) {
		require.NoError(t, admitCall(token.LevelWrite))
	}
	require.ErrorIs(t, admitCall(token.LevelWrite), admission.ErrOverloaded)
	require.Equal(t, 1, table.idle.Len(), "a new connection can replace the refused one")
	require.NoError(t, admitCall(token.LevelAdmin))
}

func TestIncompleteHeadersTimeOut(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		clientSocket, serverSocket := net.Pipe()
		readErrors := make(chan error, 1)
		go func() {
			_, err := io.ReadAll(&frameReader{Conn: serverSocket, connection: new(connection)})
			readErrors <- err
		}()
		framer, fragment := http2.NewFramer(clientSocket, nil), []byte{0}
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: fragment}))
		require.NoError(t, framer.WriteContinuation(1, true, fragment))
		time.Sleep(time.Hour)
		require.Empty(t, readErrors)
		startTime := time.Now()
		require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: fragment}))
		time.Sleep(handshakeTimeout / 2)
		require.NoError(t, framer.WriteContinuation(3, false, fragment))
		require.ErrorIs(t, <-readErrors, os.ErrDeadlineExceeded)
		require.Equal(t, handshakeTimeout, time.Since(startTime))
	})
}
