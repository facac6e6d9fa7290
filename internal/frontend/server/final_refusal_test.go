package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestOnlyAFinalRefusalIsRemembered(t *testing.T) {
	t.Parallel()
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	connection, err := client.Dial(company.Profile, company.Profile.Nodes[0])
	require.NoError(t, err)
	defer connection.Close()
	stub := nerovav1.NewLedgerClient(connection)
	remark := client.Remark(&client.Custody{
		Container: clustertest.FormatContainerNumber(1), Remark: "dented", Readers: []string{"stranger"},
	})
	for isFinal, expectedCode := range map[bool]codes.Code{false: codes.NotFound, true: codes.InvalidArgument} {
		id := client.NewRequestID()
		_, err := stub.Submit(t.Context(),
			&nerovav1.SubmitRequest{RequestId: id, FinalRefusal: isFinal, Transactions: []*nerovav1.Transaction{remark}})
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		require.ErrorContains(t, err, `= invalid request: transaction 0: reader "stranger" is not a member`)
		_, err = stub.GetRequest(t.Context(), &nerovav1.GetRequestRequest{RequestId: id, Linearizable: true})
		require.Equal(t, expectedCode, status.Code(err))
	}
}
