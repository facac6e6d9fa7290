package server_test

import (
	"context"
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
