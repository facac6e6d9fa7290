package server_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/founding"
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
	for _, isFinal := range []bool{false, true} {
		id := client.NewRequestID()
		_, err := stub.Submit(t.Context(),
			&nerovav1.SubmitRequest{RequestId: id, FinalRefusal: isFinal, Transactions: []*nerovav1.Transaction{remark}})
		require.Equal(t, codes.InvalidArgument, status.Code(err))
		require.ErrorContains(t, err, `= invalid request: transaction 0: reader "stranger" is not a member`)
		_, err = stub.GetRequest(t.Context(), &nerovav1.GetRequestRequest{RequestId: id, Linearizable: true})
		require.Equal(t, codes.NotFound, status.Code(err), "other contents can still use the id")
		require.Equal(t, isFinal, strings.Contains(err.Error(), `finally refused: transaction 0: reader "stranger"`), err)
	}
}

func TestDenialNamesTransactionsUnderFinalRefusalOnlyIfNoAttemptCanRun(t *testing.T) {
	t.Parallel()
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	scopedToken, err := token.Issue(company.Files.GetPath(founding.TokensFileName),
		token.Grant{Name: "gate", Level: token.LevelWrite, Scope: token.Scope{Prefixes: []string{"gate/"}}})
	require.NoError(t, err)
	submit := func(credential, id string) (response clustertest.HTTPResponse) {
		body := fmt.Sprintf(`{"request_id":%q,"final_refusal":true,"transactions":[`+
			`{"put":{"key":"gate/a","value":1}},{"put":{"key":"other/x","value":1}}]}`, id)
		require.Eventually(t, func() bool {
			response = clustertest.RequestHTTP(t, company.Nodes[0], credential, "/v1/submit", body)
			return response.StatusCode != http.StatusUnauthorized
		}, clustertest.Timeout, 50*time.Millisecond)
		return response
	}
	requireDenial := func(id string, isFinal bool) {
		response := submit(scopedToken, id)
		require.Equal(t, http.StatusForbidden, response.StatusCode)
		require.Equal(t, isFinal, strings.Contains(response.Body, "invalid_transactions"), response.Body)
		require.Equal(t, isFinal, strings.Contains(response.Body, "this refusal is final"), response.Body)
	}
	refusedID, committedID := client.NewRequestID(), client.NewRequestID()
	for range 2 {
		requireDenial(refusedID, true)
		require.Equal(t, http.StatusBadRequest, submit(company.Profile.Token, refusedID).StatusCode)
	}
	require.Contains(t, submit(company.Profile.Token, committedID).Body, "COMMITTED")
	requireDenial(committedID, false)
	requireDenial("guessable", false)
	require.Contains(t, submit(company.Profile.Token, "guessable").Body, "COMMITTED")
}
