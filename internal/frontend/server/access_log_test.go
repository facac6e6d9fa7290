package server_test

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/frontend/dcsa"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// readAccessLines returns the text of the log at path, and the subject, operation, resource and outcome of its calls.
func readAccessLines(t *testing.T, path string) (text string, calls []string) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for line := range strings.Lines(string(data)) {
		var entry struct{ Msg, Subject, Operation, Resource, Outcome string }
		require.NoError(t, json.Unmarshal([]byte(line), &entry), line)
		if entry.Msg == "access" {
			calls = append(calls, strings.Join([]string{entry.Subject, entry.Operation, entry.Resource, entry.Outcome}, "|"))
		}
	}
	return string(data), calls
}

func TestAccessLogHasEachCallOfEachInterface(t *testing.T) {
	t.Parallel()
	ctx, testCluster := t.Context(), clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company, container := testCluster.Companies[0], clustertest.FormatContainerNumber(1)
	node, adminToken := company.Nodes[0], company.Profile.Token
	require.NoError(t, testCluster.Stop(ctx, node))
	settings, err := os.ReadFile(node.ConfigFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(node.ConfigFile, append(settings, "[access_log]\nfile = 'access.jsonl'\n"...), 0o600))
	gateProfile := *company.Profile
	gateProfile.Token, err = token.Issue(company.Files.GetPath(founding.TokensFileName),
		token.Grant{Name: "gate", Level: token.LevelWrite, Scope: token.Scope{Prefixes: []string{"gate/"}}})
	require.NoError(t, err)
	require.NoError(t, testCluster.StartAndWait(ctx, node))

	admin, gate := clustertest.NewClient(t, company), clustertest.NewClient(t, &cluster.Company{Profile: &gateProfile})
	value := []byte(`"passport"`)
	clustertest.Commit(t, admin, client.Put(`booking/"1"`, value), client.Update(&nerovav1.Update{
		Puts: []*nerovav1.Put{{Key: "booking/2", Value: value}}, Deletes: []*nerovav1.Delete{{Key: `booking/"1"`}},
	}))
	_, err = admin.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: "booking/2"})
	require.NoError(t, err)
	_, err = gate.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: "booking/2"})
	require.Error(t, err)
	_, err = gate.Submit(ctx, client.Put("booking/3", value))
	require.Error(t, err)
	connection, err := client.Dial(company.Profile, company.Profile.Nodes[0])
	require.NoError(t, err)
	defer connection.Close()
	_, err = nerovav1.NewLedgerClient(connection).ListRecords(ctx, &nerovav1.ListRecordsRequest{Prefix: "booking/"})
	require.NoError(t, err)
	_, err = nerovav1.NewAdminClient(connection).RemoveNode(ctx, &nerovav1.RemoveNodeRequest{Name: node.Name})
	require.Error(t, err)
	watch, err := nerovav1.NewLedgerClient(connection).Watch(ctx, &nerovav1.WatchRequest{View: nerovav1.View_PRIVATE})
	require.NoError(t, err)
	_, err = watch.Recv()
	require.NoError(t, err)
	for _, request := range [][2]string{
		{"/v1/records/booking/4"}, {"/metrics"}, {dcsa.PathPrefix + "unknown"},
		{"/v1/submit", `{"transactions":[{"put":{"key":"booking/2","value":"passport","expected_version":0}}]}`},
		{"/v1/submit", `{"passport"`}, {"/v1/import?file_name=fleet.csv", "container\n" + container},
	} {
		clustertest.RequestHTTP(t, node, adminToken, request[0], request[1])
	}
	require.Equal(t, http.StatusUnauthorized,
		clustertest.RequestHTTP(t, node, "nrv_INVALID", "/v1/records/booking/2?token=nrv_INVALID", "").StatusCode)
	require.NoError(t, testCluster.Stop(ctx, node))

	text, calls := readAccessLines(t, filepath.Join(filepath.Dir(node.ConfigFile), "access.jsonl"))
	require.Subset(t, calls, []string{
		`admin|put|booking/"1"|COMMITTED`, "admin|put|booking/2|COMMITTED", `admin|delete|booking/"1"|COMMITTED`,
		"admin|GetRecord|booking/2|OK", "gate|GetRecord|booking/2|PERMISSION_DENIED", "gate|put|booking/3|PERMISSION_DENIED",
		"admin|ListRecords|booking/|OK", "admin|Watch|private|STARTED", "admin|GetRecord|booking/4|NOT_FOUND",
		"admin|GET|/metrics|OK", "admin|GET|" + dcsa.PathPrefix + "unknown|NOT_FOUND", "admin|put|booking/2|REJECTED",
		"admin|POST|/v1/submit|INVALID_ARGUMENT", "admin|Import|fleet.csv|OK", "admin|register|" + container + "|COMMITTED",
		"|GET|/v1/records/booking/2|UNAUTHENTICATED",
	})
	require.NotRegexp(t, "passport|nrv_", text)
	text, calls = readAccessLines(t, node.LogFile)
	require.ElementsMatch(t, []string{
		"gate|GetRecord||PERMISSION_DENIED", "gate|put||PERMISSION_DENIED", "|GET||UNAUTHENTICATED",
		"admin|RemoveNode|" + node.Name + "|FAILED_PRECONDITION",
	}, calls)
	require.NotRegexp(t, "passport|nrv_|booking", text)
}
