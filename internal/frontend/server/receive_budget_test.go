package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/config/token"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// idleLedger answers Submit, and receives one message of a Multiplex stream.
type idleLedger struct{ nerovav1.LedgerServer }

func (idleLedger) Submit(context.Context, *nerovav1.SubmitRequest) (*nerovav1.SubmitResponse, error) {
	return &nerovav1.SubmitResponse{}, nil
}

func (idleLedger) Multiplex(stream nerovav1.Ledger_MultiplexServer) error {
	_, err := stream.Recv()
	if err == nil {
		err = stream.Send(&nerovav1.MultiplexResponse{})
	}
	<-stream.Context().Done()
	return cmp.Or(err, context.Cause(stream.Context()))
}

const mebibyte = 1 << 20

// ListRecords returns a page of 1 MiB.
func (idleLedger) ListRecords(
	ctx context.Context,
	request *nerovav1.ListRecordsRequest,
) (*nerovav1.ListRecordsResponse, error) {
	response := &nerovav1.ListRecordsResponse{Records: []*nerovav1.Record{{Value: make([]byte, mebibyte)}}}
	return response, convertError(reserveScan(ctx, request))
}

// Watch sends pages until the client leaves.
func (idleLedger) Watch(_ *nerovav1.WatchRequest, stream nerovav1.Ledger_WatchServer) (err error) {
	for err == nil {
		err = stream.Send(&nerovav1.EntryPage{Cursor: strings.Repeat("x", 20_000)})
	}
	return err
}

func newTestCredential(t *testing.T) credential {
	path := filepath.Join(t.TempDir(), "tokens.toml")
	bearerToken, err := token.Issue(path, token.Grant{Name: "test", Level: token.LevelWrite})
	require.NoError(t, err)
	tokens, err := token.Open(path, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return credential{tokens: tokens, bearerToken: bearerToken}
}

// testServer is a Server whose gRPC service "test" is an idleLedger.
type testServer struct {
	*Server
	ctx                      context.Context
	grpcAddress, httpAddress string
	tlsConfig                *tls.Config
}

func startTestServer(t *testing.T, configure func(*Server)) *testServer {
	certificateSource, presented := httptest.NewTLSServer(nil), newTestCredential(t)
	certificateSource.Close()
	server, err := New(Options{
		Tokens: presented.tokens, Logger: slog.New(slog.DiscardHandler),
		Genesis:   consortiumtest.New("pbft", 4, 1).Config,
		TLSConfig: &tls.Config{Certificates: certificateSource.TLS.Certificates},
	})
	require.NoError(t, err)
	configure(server)
	description := nerovav1.Ledger_ServiceDesc
	description.ServiceName = "test"
	server.RegisterService(&description, idleLedger{}, token.LevelRead)
	var listeners [2]net.Listener
	for index := range listeners {
		listeners[index], err = new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
	}
	go func() { _ = server.Serve(t.Context(), listeners[0], listeners[1]) }()
	return &testServer{
		Server:      server,
		ctx:         metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+presented.bearerToken),
		grpcAddress: listeners[0].Addr().String(),
		httpAddress: listeners[1].Addr().String(),
		tlsConfig:   certificateSource.Client().Transport.(*http.Transport).TLSClientConfig,
	}
}

// testConnection directs the calls of a LedgerClient to the service "test".
type testConnection struct{ *grpc.ClientConn }

func (c testConnection) Invoke(
	ctx context.Context,
	method string,
	request, response any,
	options ...grpc.CallOption,
) error {
	return c.ClientConn.Invoke(ctx, "/test/"+path.Base(method), request, response, options...)
}

func (c testConnection) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	return c.ClientConn.NewStream(ctx, description, "/test/"+path.Base(method), options...)
}

func (s *testServer) openConnection(t *testing.T) testConnection {
	connection, err := grpc.NewClient("passthrough:///"+s.grpcAddress,
		grpc.WithTransportCredentials(credentials.NewTLS(s.tlsConfig)), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return testConnection{connection}
}

func TestFlowControlFramesAreNotCharged(t *testing.T) {
	server := startTestServer(t, func(server *Server) { server.connections.received.limitBytes = 1 })
	stream, err := nerovav1.NewLedgerClient(server.openConnection(t)).Watch(server.ctx, &nerovav1.WatchRequest{})
	require.NoError(t, err)
	for range 5000 {
		_, err := stream.Recv()
		require.NoError(t, err)
	}
}

func TestReceiveBudgetClosesOnlyTheLargestConnection(t *testing.T) {
	server := startTestServer(t, func(server *Server) { server.connections.received.limitBytes = 4 * mebibyte })
	budget := server.connections.received
	openStream := func() (nerovav1.LedgerClient, nerovav1.Ledger_MultiplexClient) {
		stub := nerovav1.NewLedgerClient(server.openConnection(t))
		stream, err := stub.Multiplex(server.ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&nerovav1.MultiplexRequest{}))
		_, err = stream.Recv()
		require.NoError(t, err)
		return stub, stream
	}
	waitForTotal := func(expectedBytes int) {
		t.Helper()
		require.Eventually(t, func() bool {
			budget.mutex.Lock()
			defer budget.mutex.Unlock()
			return budget.totalBytes <= expectedBytes && budget.totalBytes >= expectedBytes-exemptReceiveBytes
		}, time.Minute, time.Millisecond)
	}

	healthy, healthyStream := openStream()
	request := &nerovav1.SubmitRequest{RequestId: strings.Repeat("x", 3*mebibyte/2)}
	for range 20 {
		_, err := healthy.Submit(server.ctx, request)
		require.NoError(t, err)
	}
	waitForTotal(0)

	_, stalledStream := openStream()
	require.NoError(t, stalledStream.Send(&nerovav1.MultiplexRequest{MinimumPosition: strings.Repeat("x", 3*mebibyte)}))
	waitForTotal(3 * mebibyte)
	_, err := healthy.Submit(server.ctx, request)
	require.NoError(t, err)
	_, err = stalledStream.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.NoError(t, healthyStream.Send(&nerovav1.MultiplexRequest{}))
	waitForTotal(0)
}
