package client_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/network/pki/pkitest"
)

// commitOnAnyNode commits one put, and returns the node that received it. The nodes must share their frames.
func commitOnAnyNode(t *testing.T, ledgerClient *client.Client, nodes []*fakeNode) *fakeNode {
	future := startPuts(t, ledgerClient, "a")[0]
	frame := receive(t, nodes[0].frames)
	frame.commit("")
	requireCommitted(t, future, "a")
	return frame.node
}

func TestClientsSpreadOverTheNodes(t *testing.T) {
	nodes, profile := startFakeNodes(t, "other", "other", "other")
	nodes[1].frames, nodes[2].frames = nodes[0].frames, nodes[0].frames
	clientCounts := map[string]int{}
	for count := 0; count < 500 && len(clientCounts) < len(nodes); count++ {
		clientCounts[commitOnAnyNode(t, newClient(t, profile, client.Options{}), nodes).name]++
	}
	require.Len(t, clientCounts, len(nodes))
}

func TestClientStaysThroughAnElectionAndLeavesAFaultyNode(t *testing.T) {
	for _, isSlow := range []bool{true, false} {
		nodes, profile := startFakeNodes(t, "other", "other")
		nodes[1].frames = nodes[0].frames
		ledgerClient, err := client.New(profile, client.Options{}) // Its pings bring the reports.
		require.NoError(t, err)
		defer ledgerClient.Close()
		ledgerClient.Start(t.Context(), client.Put("a", make([]byte, 100<<10))) // It is too large to be repeated.
		current, other := receive(t, nodes[0].frames).node, nodes[0]
		if other == current {
			other = nodes[1]
		}
		for _, leader := range []string{other.name, current.name} {
			current.report.Store(&nerovav1.MultiplexResponse{Node: current.name, Leader: leader})
			pingCount := current.pingCount.Load()
			require.Eventually(
				t,
				func() bool { return current.pingCount.Load() > pingCount+2 },
				testTimeout,
				time.Millisecond,
			)
			require.Empty(t, other.frames)
		}

		report := &nerovav1.MultiplexResponse{Node: current.name}
		if isSlow {
			report.Leader, report.SlowNodes = "other", []string{current.name}
		}
		current.report.Store(report)
		require.Same(t, other, receive(t, other.frames).node)
	}
}

func TestClientLeavesTheLeaderForAFollower(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0", "node0")
	nodes[1].isSilent.Store(true)
	ledgerClient, err := client.New(profile, client.Options{})
	require.NoError(t, err)
	defer ledgerClient.Close()
	future := startPuts(t, ledgerClient, "a")[0]
	receive(t, nodes[0].frames)
	nodes[1].isSilent.Store(false)
	receive(t, nodes[1].frames).commit("")
	requireCommitted(t, future, "a")
}

func TestWriteOutlastsAnAddressThatLeadsToAnotherServer(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{})
	commitOnAnyNode(t, ledgerClient, nodes)
	nodes[0].server.Stop()

	authority := pkitest.NewAuthority(t, "other").KeyPair
	encoded, err := authority.EncodePEM()
	require.NoError(t, err)
	certificate, err := tls.X509KeyPair(encoded, encoded)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", profile.Nodes[0].GRPCAddress)
	require.NoError(t, err)
	defer listener.Close()
	future := startPuts(t, ledgerClient, "b")[0]
	go func() {
		for range 3 {
			if socket, err := listener.Accept(); err == nil {
				_ = tls.Server(socket, &tls.Config{Certificates: []tls.Certificate{certificate}}).Handshake()
				_ = socket.Close()
			}
		}
		nodes[0].startServer(t, listener)
	}()
	receive(t, nodes[0].frames).commit("")
	requireCommitted(t, future, "b")
}

func TestClientLeavesANodeThatRefusesItsWrites(t *testing.T) {
	nodes, profile := startFakeNodes(t, "other", "other")
	nodes[1].frames = nodes[0].frames
	future := startPuts(t, newClient(t, profile, client.Options{}), "a")[0]
	frame := receive(t, nodes[0].frames)
	for refusing := frame.node; frame.node == refusing; frame = receive(t, nodes[0].frames) {
		frame.refuse(codes.Unavailable)
	}
	frame.commit("")
	requireCommitted(t, future, "a")
}

func TestWriterUsesTheLeaderOnlyWhileThatHasCapacity(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0", "node0", "node0")
	nodes[1].frames, nodes[2].frames = nodes[0].frames, nodes[0].frames
	ledgerClient, index := newClient(t, profile, client.Options{}), 0
	writeUntil := func(isOnLeader bool) (writeCount int) {
		for _, node := range nodes {
			node.report.Store(&nerovav1.MultiplexResponse{Node: node.name, Leader: "node0", LeaderHasCapacity: isOnLeader})
		}
		for deadline := time.Now().Add(testTimeout); ; writeCount++ {
			require.True(t, time.Now().Before(deadline))
			// A client leaves a busy leader at once only after many transactions.
			transactions := slices.Repeat([]*nerovav1.Transaction{client.Put("a", nil)}, 100)
			results := make(chan error, 1)
			require.NoError(t, ledgerClient.SubmitAsync(client.NewRequestID(), transactions,
				func(_ *nerovav1.SubmitResponse, err error) { results <- err }))
			frame := receive(t, nodes[0].frames)
			if index > 0 {
				require.Equal(t, fmt.Sprint("carrier1:", index), frame.MinimumPosition, "reads include the last write")
			}
			index++
			frame.commit(fmt.Sprint("carrier1:", index))
			require.NoError(t, receive(t, results))
			if isOnLeader == (frame.node == nodes[0]) {
				return writeCount
			}
		}
	}
	writeUntil(false)
	require.Greater(t, writeUntil(true), 0)
	require.GreaterOrEqual(t, index, 32, "a few writes repay no handshake")
	writeUntil(false)
}
