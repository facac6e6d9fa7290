package server

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// openCalls begins up to limit calls on a new connection of table, and returns their number.
func openCalls(table *connectionTable, limit int, isAdmin bool) (callCount int) {
	socket := table.admit(nil, nil)
	for callCount < limit && socket.beginCall(isAdmin) == nil {
		callCount++
	}
	return callCount
}

// fillCalls opens all calls that table admits, and requires that slots remain for new connections and administrators.
func fillCalls(t *testing.T, table *connectionTable) {
	require.Greater(t, openCalls(table, 2*maxCallCount, true), 1000)
	for range firstCallSlotCount {
		require.Equal(t, 1, openCalls(table, 2, false))
	}
	require.Zero(t, openCalls(table, 1, false))
	for range adminCallSlotCount {
		require.Equal(t, 1, openCalls(table, 2, true))
	}
	require.Zero(t, openCalls(table, 1, true))
	require.LessOrEqual(t, table.budget.shared.usedBytes.Load(), int64(sharedMemoryBytes))
}

func TestOpenCallsAreChargedAndLeaveRoomForTheLargestResponse(t *testing.T) {
	budget := newMemoryBudget()
	table := newConnectionTable(maxConnectionCount, budget)
	fillCalls(t, table)
	require.Greater(t, table.callCount, maxConnectionCount)
	imported, err := budget.imports.tryReserve(budget.imports.limitBytes * 3 / 4)
	require.NoError(t, err)
	_, err = budget.receipts.tryReserve(receiptWorkingBytes)
	require.Error(t, err)
	time.AfterFunc(evictionInterval, imported.release)
	_, err = budget.receipts.reserve(t.Context(), receiptWorkingBytes)
	require.NoError(t, err)
}

func TestFullPoolsLeaveRoomForCalls(t *testing.T) {
	budget := newMemoryBudget()
	for _, pool := range []*memoryPool{budget.imports, budget.receipts, budget.pages} {
		for err := error(nil); err == nil; {
			_, err = pool.tryReserve(1 << 20)
		}
	}
	fillCalls(t, newConnectionTable(maxConnectionCount, budget))
}

func TestIncompleteHeadersAreCharged(t *testing.T) {
	sendLines := func(socket net.Conn) error {
		_, err := io.WriteString(socket, "GET / HTTP/1.1\r\n"+strings.Repeat("A:\r\n", 1500))
		return err
	}
	sendFrame := func(socket net.Conn) error {
		_, err := io.WriteString(socket, http2.ClientPreface)
		require.NoError(t, err)
		framer := http2.NewFramer(socket, socket)
		require.NoError(t, framer.WriteSettings())
		return framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0x82}})
	}
	for _, protocol := range []string{"http/1.1", "h2", "grpc"} {
		budget := newReceiveBudget(3 * headerBlockBytes / 2)
		server := startTestServer(t, func(server *Server) { server.budget.arrivingHeaders = budget })
		address, config, sendHeaders := server.httpAddress, server.tlsConfig.Clone(), sendFrame
		config.NextProtos = []string{http2.NextProtoTLS}
		switch protocol {
		case "http/1.1":
			config.NextProtos, sendHeaders = nil, sendLines
		case "grpc":
			address = server.grpcAddress
		}
		waitForUsage := func(description string, isReached func(chargedBytes, connectionCount int) bool) {
			require.Eventually(t, func() bool {
				budget.mutex.Lock()
				defer budget.mutex.Unlock()
				return isReached(budget.totalBytes, len(server.connections.slots))
			}, time.Minute, time.Millisecond, "%s: %s", protocol, description)
		}
		var sockets []net.Conn
		for range 2 {
			socket, err := (&tls.Dialer{Config: config}).DialContext(t.Context(), "tcp", address)
			require.NoError(t, err)
			require.NoError(t, sendHeaders(socket))
			sockets = append(sockets, socket)
		}
		waitForUsage("one connection is closed", func(chargedBytes, connectionCount int) bool {
			return chargedBytes > 0 && connectionCount == 1
		})
		for _, socket := range sockets {
			_ = socket.Close() // The node has closed one.
		}
		waitForUsage("the charge ends", func(chargedBytes, _ int) bool { return chargedBytes == 0 })
	}
}

func TestCompleteHeadersReleaseTheirArrivalCharge(t *testing.T) {
	for _, isHTTP2 := range []bool{false, true} {
		server := startTestServer(t, func(*Server) {})
		transport := &http.Transport{TLSClientConfig: server.tlsConfig.Clone(), ForceAttemptHTTP2: isHTTP2}
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+server.httpAddress+"/", nil)
		require.NoError(t, err)
		request.Header.Set("Baggage", strings.Repeat("a", largeHeaderBytes))
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		require.Equal(t, isHTTP2, response.ProtoMajor == 2)
		budget := server.budget.arrivingHeaders
		require.Eventually(t, func() bool {
			budget.mutex.Lock()
			defer budget.mutex.Unlock()
			return budget.totalBytes == 0
		}, time.Minute, time.Millisecond)
		require.NoError(t, response.Body.Close())
	}
}
