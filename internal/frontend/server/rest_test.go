package server_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// requireHTTP sends a request with the company's admin token and returns the body.
func requireHTTP(t *testing.T, node *cluster.Node, expectedStatusCode int, target, body string) string {
	t.Helper()
	response := clustertest.RequestHTTP(t, node, node.Company.Profile.Token, target, body)
	require.Equal(t, expectedStatusCode, response.StatusCode, "%s %.200s: %s", target, body, response.Body)
	return response.Body
}

func formatRequest(requestID string, transactions ...string) string {
	return fmt.Sprintf(`{"request_id": %q, "transactions": [%s]}`, requestID, strings.Join(transactions, ","))
}

func TestREST(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	node := testCluster.Companies[0].Nodes[0]

	t.Run("values keep their bytes", func(t *testing.T) {
		for _, fields := range []string{
			`"value":{"z": 12345678901234567890.10, "a":[1e400, -0, "<\u00e9>"]}`, `"value":null`, `"value":"text"`,
			`"value":"not { JSON","value_encoding":"text"`, `"value":"","value_encoding":"text"`,
			`"value":"/wA=","value_encoding":"base64"`,
		} {
			requireHTTP(t, node, 200, "/v1/submit", formatRequest("", `{"put":{"key":"k",`+fields+`}}`))
			require.Contains(t, requireHTTP(t, node, 200, "/v1/records/k", ""), `{"key":"k",`+fields+`,"version":`)
		}
	})

	t.Run("any key works in a path", func(t *testing.T) {
		for _, key := range []string{
			"booking/NRV-1042", "a//b/", "a/../b", "50% off?#", "%41", "urn:x:y", "/leading", "ü +",
		} {
			requireHTTP(
				t,
				node,
				200,
				"/v1/submit",
				formatRequest(key, fmt.Sprintf(`{"put":{"key":%q,"value":%[1]q}}`, key)),
			)
			for _, path := range []string{url.PathEscape(key), (&url.URL{Path: key}).EscapedPath()} {
				var record struct{ Value string }
				require.NoError(t, json.Unmarshal([]byte(requireHTTP(t, node, 200, "/v1/records/"+path, "")), &record))
				require.Equal(t, key, record.Value)
				require.Contains(t, requireHTTP(t, node, 200, "/v1/requests/"+path, ""), "COMMITTED")
				var history struct{ Versions []struct{ Value string } }
				body := requireHTTP(t, node, 200, "/v1/record-versions/"+path, "")
				require.NoError(t, json.Unmarshal([]byte(body), &history))
				require.Equal(t, []struct{ Value string }{{key}}, history.Versions)
			}
		}
		require.Contains(t, requireHTTP(t, node, 200, "/v1/records?prefix=booking/", ""), "NRV-1042")
	})

	t.Run("a repeated request returns its first results", func(t *testing.T) {
		register := `{"register":{"container":"csqu 305438-3"}}`
		request := formatRequest("order-7", register, register, `{"handoff":{"container":"CSQU3054383","to":"port1"}}`)
		first := requireHTTP(t, node, 200, "/v1/submit", request)
		require.Contains(t, first, `"request_id":"order-7","status":"REJECTED"`)
		require.Contains(
			t,
			first,
			`"version":2,"holder":"port1","action":"transferred"}],"committed_count":2,"rejected_count":1`,
		)
		require.Equal(t, first, requireHTTP(t, node, 200, "/v1/submit", request))
		require.Equal(t, first, requireHTTP(t, node, 200, "/v1/requests/order-7?linearizable=true", ""))
		header := clustertest.RequestHTTP(t, node, node.Company.Profile.Token, "/v1/requests/order-7", "").Header
		require.Len(t, header.Values(nerovav1.PositionHeader), 1)
		requireHTTP(t, node, 409, "/v1/submit", formatRequest("order-7", register))
	})

	t.Run("bad input names its cause and writes nothing", func(t *testing.T) {
		const put = `{"put":{"key":"never","value":1}}`
		for expected, transaction := range map[string]string{
			`transactions[1].put: unknown field \"vaule\"`: `{"put":{"key":"a","vaule":1}}`,
			"cannot be combined with put":                  `{"put":{"key":"a","value":1},"delete":{"key":"a"}}`,
			`\"value\" is required`:                        `{"put":{"key":"a"}}`,
			"transactions[1]: the transaction has no":      `{}`,
			"mixes private and shared":                     `{"register":{"container":"CSQU3054383"}}`,
			"check digit":                                  `{"register":{"container":"CSQU3054384"}}`,
			"with an offset":                               `{"movement":{"container":"CSQU3054383","event_time":"2026-07-01T14:00:00"}}`,
			"must have shared = true":                      `{"call":{"contract":"custody","payload":"AA=="}}`,
			"limit is 1048576":                             `{"put":{"key":"a","value":"` + strings.Repeat("x", 1<<20) + `"}}`,
			"max depth":                                    `{"put":{"key":"a","value":` + strings.Repeat("[", 20_000) + `}}`,
			"more than 10000":                              strings.Repeat(put+",", 10_000) + put,
		} {
			require.Contains(t, requireHTTP(t, node, 400, "/v1/submit", formatRequest("", put, transaction)), expected)
		}
		requireHTTP(t, node, 404, "/v1/records/never", "")
		for target, expected := range map[string]string{
			"/v1/records/k?linearisable=true":                         "unknown query parameter",
			"/v1/containers?limit=5":                                  "expected one of holder,",
			"/v1/containers/CSQU3054383/holder?time=2099-07-07T12:00": "has no UTC offset",
			"/v1/status?linearizable=true":                            "takes no query parameters",
			"/v1/containers?page_token=zw":                            "page_token",
			"/v1/records?page_size=10001":                             "limit 10000",
			"/v1/entries/port1:0":                                     "not in the ledger of carrier1",
			"/v1/entries?view=shared&after=carrier1:0":                "not in the view",
			"/v1/watch?after=12":                                      "not of the form",
			"/v1/containers/CSQU3054383/holder":                       "a time is required",
			"/v1/containers/CSQU3054383/history?page_token=Nw":        "page_token",
		} {
			require.Contains(t, requireHTTP(t, node, 400, target, ""), expected)
		}
		require.Contains(t, requireHTTP(t, node, 404, "/v1/nothing", ""), "no route")
		require.Contains(t, requireHTTP(t, node, 404, "/v1/records/k", "1"), "every write is POST /v1/submit")
	})

	t.Run("a container number in a path may have an escaped slash", func(t *testing.T) {
		require.Contains(t, requireHTTP(t, node, 200, "/v1/containers/CSQU%20305438%2F3", ""), `"holder":"port1"`)
		require.Contains(
			t,
			requireHTTP(t, node, 200, "/v1/containers/CSQU305438%2f3/history", ""),
			`"action":"registered"`,
		)
	})

	t.Run("a page token is refused if it is truncated or from another list", func(t *testing.T) {
		page := &nerovav1.ListRecordsResponse{}
		require.NoError(t, apijson.Unmarshal([]byte(requireHTTP(t, node, 200, "/v1/records?page_size=1", "")), page))
		requireHTTP(t, node, 200, "/v1/records?page_token="+page.NextPageToken, "")
		for length := 1; length < len(page.NextPageToken); length++ {
			require.Contains(
				t,
				requireHTTP(t, node, 400, "/v1/records?page_token="+page.NextPageToken[:length], ""),
				"page_token",
			)
		}
		require.Contains(
			t,
			requireHTTP(t, node, 400, "/v1/containers?page_token="+page.NextPageToken, ""),
			"page_token",
		)
	})

	t.Run("a request id in the query is not ignored", func(t *testing.T) {
		body := requireHTTP(
			t,
			node,
			400,
			"/v1/submit?request_id=order-8",
			formatRequest("", `{"put":{"key":"never","value":1}}`),
		)
		require.Contains(t, body, "takes no query parameters")
		requireHTTP(t, node, 404, "/v1/records/never", "")
	})

	t.Run("a minimum position header is not ignored", func(t *testing.T) {
		httpClient, err := node.Company.NewHTTPClient()
		require.NoError(t, err)
		for _, path := range []string{"/v1/records/k", "/v2/events"} {
			for _, values := range [][]string{{"carrier1:999999\u00a0"}, {"shared:0", "carrier1:999999"}, {"port1:0"}} {
				request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.HTTPURL+path, nil)
				require.NoError(t, err)
				request.Header = http.Header{
					"Authorization":                {"Bearer " + node.Company.Profile.Token},
					nerovav1.MinimumPositionHeader: values,
				}
				response, err := httpClient.Do(request)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.Equal(t, 400, response.StatusCode, "%s %q", path, values)
			}
		}
	})

	t.Run("a time may omit its seconds and have an unescaped plus sign", func(t *testing.T) {
		for _, text := range []string{
			"2001-07-07T14:00:00+02:00", "2001-07-07T14:00%2B02:00", "2001-07-07+14:00+0200", "2001-07-07T12:00Z",
		} {
			require.Contains(
				t,
				requireHTTP(t, node, 404, "/v1/containers/CSQU3054383/holder?time="+text, ""),
				"registered after 2001-07-07T12:00:00.000Z",
			)
		}
		remark := `{"remark":{"container":"CSQU3054383","remark":"dent","event_time":"2026-07-01 14:00+02:00"}}`
		requireHTTP(t, node, 200, "/v1/submit", formatRequest("", remark))
		require.Contains(
			t,
			requireHTTP(t, node, 200, "/v1/containers/CSQU3054383/history", ""),
			"2026-07-01T14:00:00+02:00",
		)
	})

	t.Run("watch streams one entry on each line", func(t *testing.T) {
		httpClient, err := node.Company.NewHTTPClient()
		require.NoError(t, err)
		request, err := http.NewRequestWithContext(
			t.Context(),
			http.MethodGet,
			node.HTTPURL+"/v1/watch?view=private&after=now&transactions_only=true",
			nil,
		)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+node.Company.Profile.Token)
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		requireHTTP(
			t,
			node,
			200,
			"/v1/submit",
			formatRequest("", "{\"put\":{\"key\":\"watched\",\"value\":[\n1.50\n]}}"),
		)
		lines, entry := bufio.NewScanner(response.Body), &nerovav1.Entry{}
		for lines.Scan() && lines.Text() == "" {
		}
		require.NoError(t, apijson.Unmarshal(lines.Bytes(), entry))
		require.Equal(t, "[1.50]", string(entry.Transaction.GetPut().Value))
	})

	t.Run("a shared write without a quorum is pending and commits later", func(t *testing.T) {
		others := testCluster.ListNodes()[2:]
		require.NoError(t, testCluster.Pause(others...))
		request := `{"request_id":"stalled","timeout_ms":200,"transactions":[{"register":{"container":"TSTU0000010","as_marked":true}}]}`
		require.Contains(t, requireHTTP(t, node, 202, "/v1/submit", request), `"status":"PENDING"`)
		requireHTTP(t, node, 200, "/v1/submit", formatRequest("", `{"put":{"key":"gate","value":"open"}}`))
		// NOT_FOUND is not final: the leader can propose the private write first.
		require.Eventually(t, func() bool {
			return clustertest.RequestHTTP(
				t,
				node,
				node.Company.Profile.Token,
				"/v1/requests/stalled",
				"",
			).StatusCode != 404
		}, clustertest.Timeout, 20*time.Millisecond)
		requireHTTP(t, node, 202, "/v1/requests/stalled", "")
		require.NoError(t, testCluster.Resume(others...))
		require.Contains(
			t,
			requireHTTP(t, node, 200, "/v1/submit", strings.Replace(request, "200", "60000", 1)),
			`"action":"registered"`,
		)
	})
}

func TestEveryRouteAndMethodNeedsItsLevel(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	company := testCluster.Companies[0]
	node, tokensFile := company.Nodes[0], company.Files.GetPath(founding.TokensFileName)
	var description struct{ Paths map[string]any }
	require.NoError(
		t,
		json.Unmarshal([]byte(clustertest.RequestHTTP(t, node, "", "/openapi.json", "").Body), &description),
	)
	require.Contains(t, description.Paths, "/v1/records/{key}")
	description.Paths["/v2/events"] = nil
	for _, presented := range []string{"", testCluster.Companies[1].Profile.Token} {
		for path := range description.Paths {
			require.Equal(t, 401, clustertest.RequestHTTP(t, node, presented, path, "").StatusCode, path)
		}
		profile := *company.Profile
		profile.Token = presented
		connection, err := client.Dial(&profile, profile.Nodes[0])
		require.NoError(t, err)
		for _, method := range nerovav1.Ledger_ServiceDesc.Methods {
			err := connection.Invoke(
				t.Context(),
				"/nerova.v1.Ledger/"+method.MethodName,
				&nerovav1.GetStatusRequest{},
				&nerovav1.NodeStatus{},
			)
			require.Equal(t, codes.Unauthenticated, status.Code(err), method.MethodName)
		}
		// An oversized message shows that the check precedes reading it.
		_, err = nerovav1.NewLedgerClient(connection).
			Submit(t.Context(), &nerovav1.SubmitRequest{RequestId: strings.Repeat("x", nerovav1.MaxRequestBytes)})
		require.Equal(t, codes.Unauthenticated, status.Code(err))
		require.NoError(t, connection.Close())
	}

	clients := map[token.Level]*client.Client{}
	for _, level := range []token.Level{token.LevelRead, token.LevelWrite} {
		profile := *company.Profile
		var err error
		profile.Token, err = token.Issue(tokensFile, token.Grant{Name: level.String(), Level: level})
		require.NoError(t, err)
		clients[level] = clustertest.NewClient(t, &cluster.Company{Profile: &profile})
		require.Eventually(t, func() bool {
			_, err := clients[level].GetStatus(t.Context())
			return err == nil
		}, clustertest.Timeout, 50*time.Millisecond)
	}
	_, err := clients[token.LevelRead].Submit(t.Context(), client.Put("a", nil))
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	_, err = clients[token.LevelWrite].Submit(t.Context(), client.Call("governance", nil, true))
	require.Equal(t, codes.PermissionDenied, status.Code(err))
	clustertest.Commit(t, clients[token.LevelWrite], client.Put("a", nil))

	certified := *company.Profile
	certified.Token, certified.CertificateFile = "", filepath.Join(t.TempDir(), "client.pem")
	require.NoError(
		t,
		company.Files.IssueClientCertificate(
			token.Grant{Name: "gate", Level: token.LevelRead},
			certified.CertificateFile,
		),
	)
	certifiedNode := &cluster.Node{Company: &cluster.Company{Profile: &certified}, HTTPURL: node.HTTPURL}
	require.Eventually(t, func() bool {
		return clustertest.RequestHTTP(t, certifiedNode, "", "/v1/records/a", "").StatusCode == 200
	}, clustertest.Timeout, 50*time.Millisecond)
	_, err = clustertest.NewClient(t, certifiedNode.Company).Submit(t.Context(), client.Put("a", nil))
	require.ErrorContains(t, err, `credential "gate" has level read`)

	require.NoError(t, token.Revoke(tokensFile, token.LevelRead.String()))
	require.Eventually(t, func() bool {
		_, err := clients[token.LevelRead].GetRecord(t.Context(), &nerovav1.GetRecordRequest{Key: "a"})
		return status.Code(err) == codes.Unauthenticated
	}, clustertest.Timeout, 50*time.Millisecond, "a revocation must end an open stream")
}
