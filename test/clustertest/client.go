package clustertest

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

// NewClient returns an SDK client of company, which is closed when the test ends.
func NewClient(t testing.TB, company *cluster.Company) *client.Client {
	t.Helper()
	companyClient, err := client.New(company.Profile, client.Options{RequestTimeout: Timeout})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, companyClient.Close()) })
	return companyClient
}

// Commit submits transactions as one request, requires all of them to commit and returns the last result.
func Commit(t testing.TB, sender *client.Client, transactions ...*nerovav1.Transaction) *nerovav1.Result {
	t.Helper()
	response, err := sender.Submit(t.Context(), transactions...)
	require.NoError(t, err)
	for _, result := range response.Results {
		require.Equal(t, nerovav1.Status_COMMITTED, result.Status, result.Reason)
	}
	return response.Results[len(response.Results)-1]
}

// FormatContainerNumber returns the valid ISO 6346 number with the given serial number.
func FormatContainerNumber(serialNumber int) string {
	prefix := fmt.Sprintf("TSTU%06d", serialNumber)
	return prefix + string(custody.ComputeCheckDigit(prefix))
}

// HTTPResponse is a response whose body has been read.
type HTTPResponse struct {
	StatusCode int
	Header     http.Header
	Body       string
}

// RequestHTTP sends a request to node as curl does: a GET, or a form-typed POST if body is not empty. target is a
// path or one of the node's URLs. An empty token sends no credential.
func RequestHTTP(t testing.TB, node *cluster.Node, token, target, body string) HTTPResponse {
	t.Helper()
	httpClient, err := node.Company.NewHTTPClient()
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet,
		node.HTTPURL+strings.TrimPrefix(target, node.HTTPURL), strings.NewReader(body))
	require.NoError(t, err)
	if body != "" {
		request.Method = http.MethodPost
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return HTTPResponse{StatusCode: response.StatusCode, Header: response.Header, Body: string(data)}
}
