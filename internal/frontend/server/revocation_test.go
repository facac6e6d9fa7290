package server_test

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestRevocationEndsIdleCalls(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	node, profile, tokensFile := company.Nodes[0], *company.Profile, company.Files.GetPath(founding.TokensFileName)
	var err error
	profile.Token, err = token.Issue(tokensFile, token.Grant{Name: "gate", Level: token.LevelRead})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return clustertest.RequestHTTP(t, node, profile.Token, "/v1/status", "").StatusCode == http.StatusOK
	}, clustertest.Timeout, 20*time.Millisecond)
	connection, err := client.Dial(&profile, profile.Nodes[0])
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()

	const futurePosition = "carrier1:1000000"
	stub := nerovav1.NewLedgerClient(connection)
	multiplex, err := stub.Multiplex(ctx)
	require.NoError(t, err)
	watch, err := stub.Watch(ctx, &nerovav1.WatchRequest{After: futurePosition})
	require.NoError(t, err)
	unsentUnary, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true},
		nerovav1.Ledger_GetStatus_FullMethodName)
	require.NoError(t, err)
	// The node admits the calls of one connection in order, so it has admitted those above.
	_, err = stub.GetStatus(ctx, &nerovav1.GetStatusRequest{})
	require.NoError(t, err)
	time.AfterFunc(500*time.Millisecond, func() { _ = token.Revoke(tokensFile, "gate") }) // The calls show a failure.
	restWatch := clustertest.RequestHTTP(t, node, profile.Token, "/v1/watch?after="+futurePosition, "")

	require.Equal(t, http.StatusUnauthorized, restWatch.StatusCode)
	_, err = multiplex.Recv()
	require.Equal(t, codes.Unauthenticated, status.Code(err))
	_, err = watch.Recv()
	require.Equal(t, codes.Unauthenticated, status.Code(err))
	require.Equal(t, codes.Canceled, status.Code(unsentUnary.RecvMsg(&nerovav1.NodeStatus{})))
}

func TestRevocationEndsAnUnreadRESTWatch(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	node, tokensFile := company.Nodes[0], company.Files.GetPath(founding.TokensFileName)
	issued, err := token.Issue(tokensFile, token.Grant{Name: "gate", Level: token.LevelRead})
	require.NoError(t, err)
	// One line of the watch has 12 MB, more than the sockets hold.
	value := bytes.Repeat([]byte{1}, 1_000_000)
	puts := []*nerovav1.Put{
		{Key: "a", Value: value, ValueEncoding: "text"}, {Key: "b", Value: value, ValueEncoding: "text"},
	}
	clustertest.Commit(t, clustertest.NewClient(t, company), client.Update(&nerovav1.Update{Puts: puts}))
	require.Eventually(t, func() bool {
		return clustertest.RequestHTTP(t, node, issued, "/v1/status", "").StatusCode == http.StatusOK
	}, clustertest.Timeout, 20*time.Millisecond)

	httpClient, err := company.NewHTTPClient()
	require.NoError(t, err)
	var socket *net.TCPConn
	httpClient.Transport.(*http.Transport).DialContext = func(_ context.Context, _, address string) (net.Conn, error) {
		dialed, err := net.Dial("tcp", address)
		require.NoError(t, err)
		socket = dialed.(*net.TCPConn)
		return socket, socket.SetReadBuffer(64 << 10)
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.HTTPURL+"/v1/watch", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+issued)
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()

	require.NoError(t, token.Revoke(tokensFile, "gate"))
	// A write to a socket that the node has closed fails. The node's own write deadline is two minutes.
	require.Eventually(t, func() bool {
		_, err := socket.Write([]byte{0})
		return err != nil
	}, time.Minute, 100*time.Millisecond)
}
