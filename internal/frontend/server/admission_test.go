package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/config/token"
)

const largeHeaderBytes = 60_000

func TestLargeHeadersAreChargedUntilTheirCallEnds(t *testing.T) {
	server := startTestServer(t, func(server *Server) {
		filler := &admission.Ticket{HeaderBytes: admission.HeaderMemory.Max - 3*largeHeaderBytes/2}
		require.NoError(t, server.policy.AdmitCall(filler, nil))
		server.Handle("/empty", token.LevelRead, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	})
	stub, padding := nerovav1.NewLedgerClient(server.openConnection(t)), strings.Repeat("a", largeHeaderBytes)
	padded := metadata.AppendToOutgoingContext(server.ctx, "baggage", padding)
	streamContext, endStream := context.WithCancel(padded)
	defer endStream()
	_, err := stub.Multiplex(streamContext)
	require.NoError(t, err)
	_, err = stub.Submit(padded, &nerovav1.SubmitRequest{})
	require.Equal(t, codes.ResourceExhausted, status.Code(err))
	_, err = stub.Submit(server.ctx, &nerovav1.SubmitRequest{})
	require.NoError(t, err, "ordinary headers need no room")

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+server.httpAddress+"/empty", nil)
	require.NoError(t, err)
	outgoing, _ := metadata.FromOutgoingContext(server.ctx)
	request.Header = http.Header{"Authorization": outgoing["authorization"], "Baggage": {padding}}
	getStatusCode := func() int {
		response, err := (&http.Transport{TLSClientConfig: server.tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.Equal(t, http.StatusTooManyRequests, getStatusCode())
	endStream()
	require.Eventually(t, func() bool { return getStatusCode() == http.StatusOK }, time.Minute, time.Millisecond)
}

func TestLargeHeadersWithoutACredentialAreCharged(t *testing.T) {
	server := startTestServer(t, func(server *Server) {
		_, err := server.policy.Memory.Anonymous.TryReserve(server.policy.Memory.Anonymous.GetLimit())
		require.NoError(t, err)
	})
	sendRequest := func(fieldCount int) error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+server.httpAddress+"/", nil)
		require.NoError(t, err)
		request.Header["A"] = make([]string, fieldCount)
		response, err := (&http.Transport{TLSClientConfig: server.tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	require.NoError(t, sendRequest(20))
	require.Error(t, sendRequest(10_000))
}

func TestLargeHeadersAreNotKeptForAnUnreadBody(t *testing.T) {
	server := startTestServer(t, func(*Server) {})
	config := server.tlsConfig.Clone()
	config.NextProtos = nil
	socket, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", server.httpAddress)
	require.NoError(t, err)
	defer socket.Close()
	_, err = io.WriteString(socket,
		"POST /v1/submit HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n"+strings.Repeat("A:\r\n", 10_000)+"\r\n")
	require.NoError(t, err)
	// The node itself would end the wait for the body after handshakeTimeout.
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(handshakeTimeout*9/10)))
	response, err := io.ReadAll(socket)
	require.NoError(t, err)
	require.Contains(t, string(response), "401 Unauthorized")
}

func TestUnreadResponsesWithoutACredentialAreBounded(t *testing.T) {
	for _, path := range []string{"/openapi.json", "/v1/status", "/unknown"} {
		server := startTestServer(t, func(server *Server) {
			server.policy.Memory.Anonymous = admission.NewMemoryPool(admission.Limit{Max: 3 * anonymousRequestBytes / 2})
		})
		config := server.tlsConfig.Clone()
		config.NextProtos = []string{http2.NextProtoTLS}
		// countResets sends requests without a flow control window for their bodies.
		countResets := func(requestCount int) (resetCount int) {
			socket, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", server.httpAddress)
			require.NoError(t, err)
			t.Cleanup(func() { _ = socket.Close() })
			_, err = io.WriteString(socket, http2.ClientPreface)
			require.NoError(t, err)
			framer := http2.NewFramer(socket, socket)
			require.NoError(t, framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
			for index := range requestCount {
				var block bytes.Buffer
				for name, value := range map[string]string{":method": "GET", ":scheme": "https", ":path": path} {
					require.NoError(t, hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: name, Value: value}))
				}
				require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{
					StreamID: uint32(2*index + 1), BlockFragment: block.Bytes(), EndStream: true, EndHeaders: true,
				}))
			}
			for answeredCount := 0; answeredCount+resetCount < requestCount; {
				frame, err := framer.ReadFrame()
				require.NoError(t, err)
				switch frame.(type) {
				case *http2.HeadersFrame:
					answeredCount++
				case *http2.RSTStreamFrame:
					resetCount++
				}
			}
			return resetCount
		}
		require.Equal(t, 1, countResets(3), path)
		require.Zero(t, countResets(1), "one request of a connection needs no room")
	}
}
