package server_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestReceiptRevealsAnIncrementedRecordOnlyOnRequest(t *testing.T) {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company := started.Companies[0]
	carrier := clustertest.NewClient(t, company)
	submit := func(transaction string) (position string) {
		body := fmt.Sprintf(`{"transactions": [%s]}`, transaction)
		var response struct{ Results []struct{ Position string } }
		text := clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, "/v1/submit", body).Body
		require.NoError(t, json.Unmarshal([]byte(text), &response))
		require.Len(t, response.Results, 1, text)
		return response.Results[0].Position
	}
	submit(`{"put": {"key": "voyage", "value": {"slots": 10, "rate": "secret"}}}`)
	// The first two are rejected, and have the record as their base. The last has it only in its output.
	for _, fields := range []string{
		`"by": 1`, `"field": "slots", "by": -20, "min": 0`, `"field": "slots", "by": -2`, `"field": "slots", "by": -1`,
	} {
		request := &nerovav1.GetReceiptRequest{Position: submit(`{"increment": {"key": "voyage", ` + fields + `}}`)}
		_, err := carrier.GetReceipt(t.Context(), request)
		require.Equal(t, codes.FailedPrecondition, status.Code(err), "%s: %v", fields, err)

		request.Disclose = []string{"all"}
		document, err := carrier.GetReceipt(t.Context(), request)
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), "receipt.json")
		require.NoError(t, os.WriteFile(path, document, 0o600))
		arguments := []string{"receipt", "verify", "--genesis", started.GetGenesisFile(), path}
		require.Contains(t, clustertest.RunCommand(t, started, arguments...), "secret", fields)
		require.Contains(t, clustertest.RunCommand(t, started, append(arguments, "--json")...), "secret", fields)
	}
	counter := submit(`{"increment": {"key": "count", "by": 1}}`)
	_, err := carrier.GetReceipt(t.Context(), &nerovav1.GetReceiptRequest{Position: counter})
	require.NoError(t, err)
}
