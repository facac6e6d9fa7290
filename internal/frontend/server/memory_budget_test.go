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

func waitForUnsentCount(t *testing.T, pool *admission.MemoryPool, expected int) {
	t.Helper()
	require.Eventually(t, func() bool { return pool.CountUnsent() == expected }, time.Minute, time.Millisecond)
}

func TestOrdinaryJSONPageNeedsNoMoreThanItHasWaitedFor(t *testing.T) {
	current := &call{policy: admission.NewPolicy(), isJSON: true}
	require.NoError(t, current.reservePage(t.Context()))
	_, err := current.policy.Memory.Pages.TryReserve(current.policy.Memory.Pages.GetLimit() - current.response.GetBytes())
	require.NoError(t, err)
	record := &nerovav1.Record{Key: "booking/1", Value: bytes.Repeat([]byte("a"), 200), Version: 1}
	page := &nerovav1.ListRecordsResponse{Records: slices.Repeat([]*nerovav1.Record{record}, 10_000)}
	require.NoError(t, current.reserveJSON(t.Context(), page))
}

func TestPageForAnotherNodeDoesNotWaitForThePagesOfClients(t *testing.T) {
	forwarded := &call{policy: admission.NewPolicy()}
	forwarded.credential.peerGrant = &token.Grant{Name: "node2", Level: token.LevelRead}
	_, err := forwarded.policy.Memory.Pages.TryReserve(forwarded.policy.Memory.Pages.GetLimit())
	require.NoError(t, err)
	require.NoError(t, forwarded.reservePage(t.Context()))
	require.Equal(t, pageWorkingBytes, forwarded.response.GetBytes())
}

func TestJSONTextIsChargedBeforeItIsBuilt(t *testing.T) {
	policy := admission.NewPolicy()
	reserveRecord := func(character string) error {
		record := &nerovav1.Record{Value: bytes.Repeat([]byte(character), 1<<20)}
		return (&call{policy: policy, isJSON: true}).reserveJSON(t.Context(), record)
	}
	for range policy.Memory.Points.GetLimit() / (2 * 6 << 20) {
		require.NoError(t, reserveRecord("<"))
	}
	require.ErrorIs(t, reserveRecord("<"), service.ErrOverloaded)
	require.NoError(t, reserveRecord("a"))
}

func TestResponseHoldsMemoryUntilItIsSentOrAbandoned(t *testing.T) {
	pool := admission.NewMemoryPool(admission.Limit{Max: pageWorkingBytes})
	server := startTestServer(t, func(server *Server) { server.policy.Memory.Pages = pool })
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
	_, err := pool.Reserve(t.Context(), pool.GetLimit())
	require.NoError(t, err)
}

func TestIdleCallsAreChargedToTheMemoryBudget(t *testing.T) {
	const idleCallBytes, budgetBytes = 16 << 10, 1472 << 20 // An idle stream was measured at that size.
	policy := admission.NewPolicy()
	socket := newConnectionTable(1, newReceiveBudget()).admit(nil, nil)
	usedBytes := 0
	for (&call{policy: policy, connection: socket}).admitCall(&token.Grant{Name: strconv.Itoa(usedBytes)}) == nil {
		usedBytes += idleCallBytes
	}
	require.Greater(t, usedBytes, 10_000*idleCallBytes)
	for _, pool := range []*admission.MemoryPool{policy.Memory.Pages, policy.Memory.Receipts, policy.Memory.Imports} {
		if _, err := pool.TryReserve(pool.GetLimit()); err == nil {
			usedBytes += pool.GetLimit()
		}
	}
	require.LessOrEqual(t, usedBytes, budgetBytes)
}

func TestIdleConnectionsGiveWayToNewOnes(t *testing.T) {
	const limit = 4
	server := startTestServer(t, func(server *Server) {
		server.connections = newConnectionTable(limit, newReceiveBudget())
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
	current := &call{policy: admission.NewPolicy(), isJSON: true}
	pages := current.policy.Memory.Pages
	require.NoError(t, current.reservePage(t.Context()))
	_, err := pages.TryReserve(pages.GetLimit() - jsonPageWorkingBytes)
	require.NoError(t, err)
	page := &nerovav1.ListRecordsResponse{Records: []*nerovav1.Record{{Value: make([]byte, maxPageBytes)}}}
	require.NoError(t, current.reserveJSON(t.Context(), page))
	require.Greater(t, current.response.GetBytes(), jsonPageWorkingBytes)
	_, err = pages.TryReserve(jsonPageWorkingBytes)
	require.NoError(t, err, "the page must have returned its first reservation")
}
