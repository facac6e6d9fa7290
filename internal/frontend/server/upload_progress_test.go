package server_test

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// throttledWriter passes on at most 16 KiB in 50 ms while isSlow is set.
type throttledWriter struct {
	io.Writer
	isSlow *atomic.Bool
}

func (w throttledWriter) Write(data []byte) (int, error) {
	if w.isSlow.Load() {
		time.Sleep(time.Duration(len(data)) * 50 * time.Millisecond / (16 << 10)) // The link's bandwidth.
	}
	return w.Writer.Write(data)
}

func TestNodeIsNotSilentDuringASlowUpload(t *testing.T) {
	t.Parallel()
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	upstream, err := net.Dial("tcp", company.Profile.Nodes[0].GRPCAddress)
	require.NoError(t, err)
	defer upstream.Close()
	var isSlow atomic.Bool
	go func() {
		if socket, err := listener.Accept(); err == nil {
			defer socket.Close()
			go func() { _, _ = io.Copy(throttledWriter{upstream, &isSlow}, socket) }()
			_, _ = io.Copy(socket, upstream)
		}
	}()
	connection, err := client.Dial(company.Profile, client.Node{GRPCAddress: listener.Addr().String()})
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	stream, err := nerovav1.NewLedgerClient(connection).Multiplex(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&nerovav1.MultiplexRequest{}))
	_, err = stream.Recv()
	require.NoError(t, err)

	isSlow.Store(true)
	put := client.Put("manifest", make([]byte, 1_000_000))
	submit := &nerovav1.SubmitRequest{Transactions: []*nerovav1.Transaction{put}}
	require.NoError(t, stream.Send(&nerovav1.MultiplexRequest{
		Calls: []*nerovav1.Call{{Request: &nerovav1.Call_Submit{Submit: submit}}},
	}))
	frame, err := stream.Recv()
	require.NoError(t, err)
	require.Empty(t, frame.Replies, "the first frame must precede the end of the upload")
	isSlow.Store(false)
	for len(frame.Replies) == 0 {
		frame, err = stream.Recv()
		require.NoError(t, err)
	}
	require.Equal(t, nerovav1.Status_COMMITTED, frame.Replies[0].GetSubmit().GetStatus())
}
