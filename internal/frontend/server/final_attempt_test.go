package server_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestErrorsOfOneAttempt(t *testing.T) {
	t.Parallel()
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	node := company.Nodes[0]

	t.Run("no fault outside the transactions is a final refusal", func(t *testing.T) {
		id := client.NewRequestID()
		formatBody := func(fields string) string {
			return fmt.Sprintf(`{"request_id":%q,%s"transactions":[{"increment":{"key":"count","by":1}}]}`, id, fields)
		}
		first := requireHTTP(t, node, http.StatusOK, "/v1/submit", formatBody(""))
		requireHTTP(t, node, http.StatusBadRequest, "/v1/submit", formatBody(`"timeout_ms":80000,`))
		require.Equal(t, first,
			requireHTTP(t, node, http.StatusOK, "/v1/submit", formatBody(`"timeout_ms":80000,"final_refusal":true,`)))
		for _, field := range []string{
			`"timeout_ms":-1,`, `"timeout_ms":0.5,`, `"timeout_ms":5000000000,`, `"retry":2,`,
			`"timeout_ms":NaN,`, `"timeout_ms":,`, `"timeout_ms":1000,,`,
		} {
			requireHTTP(t, node, http.StatusBadRequest, "/v1/submit", formatBody(field))
			require.Contains(t,
				requireHTTP(t, node, http.StatusConflict, "/v1/submit", formatBody(field+`"final_refusal":true,`)),
				"is not final")
		}
		requireHTTP(t, node, http.StatusConflict, "/v1/submit?retry=2", formatBody(`"finalRefusal":true,`))
		requireHTTP(t, node, http.StatusBadRequest, "/v1/submit", `{"final_refusal":true,"transactions":[{"putt":{}}]}`)
	})

	t.Run("a position that the ledger lacks is no final refusal", func(t *testing.T) {
		requireHTTP(t, node, http.StatusOK, "/v1/submit", formatRequest("known", `{"put":{"key":"a","value":1}}`))
		lostPosition := company.Name + ".2:1"
		requireHTTP(t, node, http.StatusBadRequest, "/v1/records/a?minimum_position="+lostPosition, "")
		requireHTTP(t, node, http.StatusConflict, "/v1/requests/known?minimum_position="+lostPosition, "")
	})

	t.Run("no header or query parameter causes a final refusal", func(t *testing.T) {
		const submitBody = `{"request_id":"header","final_refusal":true,"transactions":[{"put":{"key":"a","value":1}}]}`
		requireHTTP(t, node, http.StatusOK, "/v1/submit", submitBody)
		for _, query := range []string{"linearizable=maybe", "unknown=1", "minimum_position=42", "linearizable=%"} {
			requireHTTP(t, node, http.StatusConflict, "/v1/requests/header?"+query, "")
		}
		httpClient, err := company.NewHTTPClient()
		require.NoError(t, err)
		for _, attempt := range []struct{ method, path, body, headerName, headerValue string }{
			{http.MethodPost, "/v1/submit", submitBody, "Grpc-Timeout", "30s"},
			{http.MethodGet, "/v1/requests/header", "", "Grpc-Timeout", "30s"},
			{http.MethodGet, "/v1/requests/header", "", nerovav1.MinimumPositionHeader, "port1:1"},
			{http.MethodGet, "/v1/requests/header", "", nerovav1.MinimumPositionHeader, "42"},
		} {
			request, err := http.NewRequestWithContext(t.Context(), attempt.method, node.HTTPURL+attempt.path,
				strings.NewReader(attempt.body))
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+company.Profile.Token)
			request.Header.Set(attempt.headerName, attempt.headerValue)
			response, err := httpClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusConflict, response.StatusCode, attempt)
		}
	})

	t.Run("a malformed minimum position fails only the reads of its frame", func(t *testing.T) {
		connection, err := client.Dial(company.Profile, company.Profile.Nodes[0])
		require.NoError(t, err)
		defer connection.Close()
		stream, err := nerovav1.NewLedgerClient(connection).Multiplex(t.Context())
		require.NoError(t, err)
		submit := &nerovav1.SubmitRequest{Transactions: []*nerovav1.Transaction{client.Put("key", nil)}}
		require.NoError(t, stream.Send(&nerovav1.MultiplexRequest{MinimumPosition: "42", Calls: []*nerovav1.Call{
			{Id: 1, Request: &nerovav1.Call_Submit{Submit: submit}},
			{Id: 2, Request: &nerovav1.Call_GetRecord{GetRecord: &nerovav1.GetRecordRequest{Key: "key"}}},
		}}))
		replies := map[uint64]*nerovav1.Reply{}
		for len(replies) < 2 {
			frame, err := stream.Recv()
			require.NoError(t, err)
			for _, reply := range frame.Replies {
				replies[reply.Id] = reply
			}
		}
		require.Equal(t, nerovav1.Status_COMMITTED, replies[1].GetSubmit().GetStatus())
		require.EqualValues(t, codes.InvalidArgument, replies[2].GetError().GetCode())
	})

	t.Run("an error lists only the transactions of its code", func(t *testing.T) {
		scopedToken, err := token.Issue(company.Files.GetPath(founding.TokensFileName),
			token.Grant{Name: "gate", Level: token.LevelWrite, Scope: token.Scope{Prefixes: []string{"gate/"}}})
		require.NoError(t, err)
		transactions := []string{
			`{"call":{"contract":"unknown"}}`, `{"put":{"key":"billing/1","value":1}}`,
			fmt.Sprintf(`{"put":{"key":"gate/%s","value":1}}`, strings.Repeat("x", 2000)),
		}
		for index, expected := range []codes.Code{codes.Unimplemented, codes.PermissionDenied, codes.InvalidArgument} {
			var response clustertest.HTTPResponse
			require.Eventually(t, func() bool {
				response = clustertest.RequestHTTP(t, node, scopedToken, "/v1/submit",
					formatRequest("mixed", transactions[index:]...))
				return response.StatusCode != http.StatusUnauthorized
			}, clustertest.Timeout, 50*time.Millisecond)
			var refusal nerovav1.Error
			require.NoError(t, apijson.Unmarshal([]byte(response.Body), &refusal))
			require.EqualValues(t, expected, refusal.Code)
			require.Len(t, refusal.InvalidTransactions, 1)
			require.Zero(t, refusal.InvalidTransactions[0].Index)
		}
	})
}
