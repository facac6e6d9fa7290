package server

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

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
	return err
}

func TestReceiveBudgetClosesOnlyTheLargestConnection(t *testing.T) {
	const mebibyte = 1 << 20
	budget := newReceiveBudget(4 * mebibyte)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.StreamInterceptor(meterStream), grpc.StaticStreamWindowSize(flowControlWindowBytes))
	server.RegisterService(meterUnaryMethods(nerovav1.Ledger_ServiceDesc), idleLedger{})
	go func() { _ = server.Serve(meteredListener{listener, budget}) }()
	defer server.Stop()

	openStream := func() (nerovav1.LedgerClient, nerovav1.Ledger_MultiplexClient) {
		connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		stub := nerovav1.NewLedgerClient(connection)
		stream, err := stub.Multiplex(t.Context())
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
		_, err := healthy.Submit(t.Context(), request)
		require.NoError(t, err)
	}
	waitForTotal(0)

	_, stalledStream := openStream()
	require.NoError(t, stalledStream.Send(&nerovav1.MultiplexRequest{MinimumPosition: strings.Repeat("x", 3*mebibyte)}))
	waitForTotal(3 * mebibyte)
	_, err = healthy.Submit(t.Context(), request)
	require.NoError(t, err)
	_, err = stalledStream.Recv()
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.NoError(t, healthyStream.Send(&nerovav1.MultiplexRequest{}))
	waitForTotal(0)
}
