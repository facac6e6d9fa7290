package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config/token"
)

func waitForUnsentCount(t *testing.T, pool *memoryPool, expected int) {
	t.Helper()
	require.Eventually(t, func() bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		return pool.unsent.Len() == expected
	}, time.Minute, time.Millisecond)
}

func TestOrdinaryJSONPageNeedsNoMoreThanItHasWaitedFor(t *testing.T) {
	current := &call{budget: newMemoryBudget(), isJSON: true}
	require.NoError(t, current.reservePage(t.Context()))
	_, err := current.budget.pages.tryReserve(current.budget.pages.limit.Max - current.response.byteCount)
	require.NoError(t, err)
	record := &nerovav1.Record{Key: "booking/1", Value: bytes.Repeat([]byte("a"), 200), Version: 1}
	page := &nerovav1.ListRecordsResponse{Records: slices.Repeat([]*nerovav1.Record{record}, 10_000)}
	require.NoError(t, current.reserveJSON(t.Context(), page))
}

func TestPageForAnotherNodeDoesNotWaitForThePagesOfClients(t *testing.T) {
	forwarded := &call{budget: newMemoryBudget()}
	forwarded.credential.peerGrant = &token.Grant{Name: "node2", Level: token.LevelRead}
	_, err := forwarded.budget.pages.tryReserve(forwarded.budget.pages.limit.Max)
	require.NoError(t, err)
	require.NoError(t, forwarded.reservePage(t.Context()))
	require.Equal(t, pageWorkingBytes, forwarded.response.byteCount)
}

func TestJSONTextIsChargedBeforeItIsBuilt(t *testing.T) {
	budget := newMemoryBudget()
	reserveRecord := func(character string) error {
		record := &nerovav1.Record{Value: bytes.Repeat([]byte(character), 1<<20)}
		return (&call{budget: budget, isJSON: true}).reserveJSON(t.Context(), record)
	}
	for range budget.points.limit.Max / (2 * 6 << 20) {
		require.NoError(t, reserveRecord("<"))
	}
	require.ErrorIs(t, reserveRecord("<"), service.ErrOverloaded)
	require.NoError(t, reserveRecord("a"))
}

func TestResponseHoldsMemoryUntilItIsSentOrAbandoned(t *testing.T) {
	pool := newMemoryPool(admission.Limit{Max: pageWorkingBytes})
	server := startTestServer(t, func(server *Server) { server.budget.pages = pool })
	for _, ending := range []string{"read", "cancel", "disconnect", "evict"} {
		connection := server.openConnection(t)
		ctx, cancel := context.WithCancel(server.ctx)
		defer cancel()
		stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, "ListRecords")
		require.NoError(t, err)
		require.NoError(t, stream.SendMsg(&nerovav1.ListRecordsRequest{}))
		_, err = stream.Header()
		require.NoError(t, err)
		_, err = nerovav1.NewLedgerClient(connection).Submit(server.ctx, &nerovav1.SubmitRequest{})
		require.NoError(t, err)
		waitForUnsentCount(t, pool, 1)
		switch ending {
		case "read":
			require.NoError(t, stream.RecvMsg(&nerovav1.ListRecordsResponse{}))
		case "cancel":
			cancel()
		case "disconnect":
			require.NoError(t, connection.Close())
		case "evict":
			_, err := nerovav1.NewLedgerClient(server.openConnection(t)).
				ListRecords(server.ctx, &nerovav1.ListRecordsRequest{})
			require.NoError(t, err)
			require.Error(t, stream.RecvMsg(&nerovav1.ListRecordsResponse{}))
		}
		waitForUnsentCount(t, pool, 0)
	}
	_, err := pool.reserve(t.Context(), pool.limit.Max)
	require.NoError(t, err)
}

func TestIdleCallsAreChargedToTheMemoryBudget(t *testing.T) {
	const idleCallBytes, budgetBytes = 16 << 10, 1472 << 20 // An idle stream was measured at that size.
	budget := newMemoryBudget()
	socket := newConnectionTable(1, budget.received).admit(nil, nil)
	usedBytes := 0
	for (&call{budget: budget, connection: socket}).admitCall(&token.Grant{Name: strconv.Itoa(usedBytes)}) == nil {
		usedBytes += idleCallBytes
	}
	require.Greater(t, usedBytes, 10_000*idleCallBytes)
	for _, pool := range []*memoryPool{budget.pages, budget.receipts, budget.imports} {
		if _, err := pool.tryReserve(pool.limit.Max); err == nil {
			usedBytes += pool.limit.Max
		}
	}
	require.LessOrEqual(t, usedBytes, budgetBytes)
}

func TestIdleConnectionsGiveWayToNewOnes(t *testing.T) {
	const limit = 4
	server := startTestServer(t, func(server *Server) {
		server.connections = newConnectionTable(limit, server.budget.received)
	})
	watch, err := nerovav1.NewLedgerClient(server.openConnection(t)).Watch(server.ctx, &nerovav1.WatchRequest{})
	require.NoError(t, err)
	_, err = watch.Recv()
	require.NoError(t, err)
	closed := make(chan struct{}, 2*limit)
	for _, address := range slices.Repeat([]string{server.grpcAddress, server.httpAddress}, limit) {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		defer socket.Close()
		go func() {
			_, _ = io.ReadAll(socket)
			closed <- struct{}{}
		}()
	}
	for range limit + 1 {
		<-closed
	}
	require.Empty(t, closed, "the handshake timeout closes all at once")
	_, err = nerovav1.NewLedgerClient(server.openConnection(t)).Submit(server.ctx, &nerovav1.SubmitRequest{})
	require.NoError(t, err)
	for range 100 {
		_, err = watch.Recv()
		require.NoError(t, err)
	}
}

func TestRequestWithoutCredentialOrBodyIsClosed(t *testing.T) {
	t.Parallel()
	server := startTestServer(t, func(*Server) {})
	socket, err := (&tls.Dialer{Config: server.tlsConfig}).DialContext(t.Context(), "tcp", server.httpAddress)
	require.NoError(t, err)
	defer socket.Close()
	_, err = io.WriteString(socket, "POST /v1/submit HTTP/1.1\r\nHost: node\r\nContent-Length: 10\r\n\r\n")
	require.NoError(t, err)
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(idleTimeout/2)))
	response, err := io.ReadAll(socket)
	require.NoError(t, err)
	require.Contains(t, string(response), "401")
}

func TestPageWhoseTextOutgrowsAFullPoolIsNotRefused(t *testing.T) {
	current := &call{budget: newMemoryBudget(), isJSON: true}
	pages := current.budget.pages
	require.NoError(t, current.reservePage(t.Context()))
	_, err := pages.tryReserve(pages.limit.Max - jsonPageWorkingBytes)
	require.NoError(t, err)
	page := &nerovav1.ListRecordsResponse{Records: []*nerovav1.Record{{Value: make([]byte, maxPageBytes)}}}
	require.NoError(t, current.reserveJSON(t.Context(), page))
	require.Greater(t, current.response.byteCount, jsonPageWorkingBytes)
	_, err = pages.tryReserve(jsonPageWorkingBytes)
	require.NoError(t, err, "the page must have returned its first reservation")
}
