package e2e_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

func TestUnaryErrorNamesItsInvalidTransactions(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useDefaultConfig)
	profile := c.Companies[0].Profile
	profile.Token = c.issueGateToken(c.Companies[0])
	connection, err := client.Dial(profile, profile.Nodes[0])
	require.NoError(t, err)
	defer connection.Close()
	submit := func(id, key string, count int) (code codes.Code, details []any, trailerBytes int) {
		request := &nerovav1.SubmitRequest{RequestId: id, FinalRefusal: true}
		for range count {
			request.Transactions = append(request.Transactions, client.Put(key, nil))
		}
		_, err := nerovav1.NewLedgerClient(connection).Submit(c.newContext(), request)
		refusal := status.Convert(err)
		return refusal.Code(), refusal.Details(), proto.Size(refusal.Proto())
	}
	for key, expectedCode := range map[string]codes.Code{
		"office/1": codes.PermissionDenied, "gate/" + strings.Repeat("k", 2000): codes.InvalidArgument,
	} {
		code, details, trailerBytes := submit(client.NewRequestID(), key, 1000)
		require.Equal(t, expectedCode, code)
		require.Len(t, details, 1)
		require.Greater(t, len(details[0].(*nerovav1.Error).InvalidTransactions), 1)
		require.Less(t, trailerBytes, 4<<10)
	}
	code, details, _ := submit("undated", "office/1", 1)
	require.Equal(t, codes.PermissionDenied, code)
	require.Empty(t, details, "this denial is not final")
}
