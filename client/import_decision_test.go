package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

func TestAttemptsOfOneDecisionHaveOneID(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient, refusal := newClient(t, profile, client.Options{}), status.Error(codes.PermissionDenied, "refused")
	for _, answers := range [][]error{{status.Error(codes.Unavailable, "stopping"), refusal}, {refusal}} {
		for _, answer := range answers {
			nodes[0].importErrors <- answer
		}
		_, err := ledgerClient.Import(t.Context(), &nerovav1.ImportRequest{Resolve: "CSQU3054383/0", Apply: true})
		require.Error(t, err)
	}
	ids := *nodes[0].decisionIDs.Load()
	require.Len(t, ids, 3)
	require.Equal(t, ids[0], ids[1])
	require.NotEqual(t, ids[0], ids[2])
}
