package server_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/frontend/dcsa"
	"github.com/nerova-freight/ledger/internal/storage/archive"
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

// stopAndEnableAccessLog returns the path of the access log that node writes after its next start.
func stopAndEnableAccessLog(t *testing.T, testCluster *cluster.Cluster, node *cluster.Node) string {
	require.NoError(t, testCluster.Stop(t.Context(), node))
	settings, err := os.ReadFile(node.ConfigFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(node.ConfigFile, append(settings, "[access_log]\nfile = 'access.jsonl'\n"...), 0o600))
	return filepath.Join(filepath.Dir(node.ConfigFile), "access.jsonl")
}

func TestAccessLogHasEachCallOfEachInterface(t *testing.T) {
	t.Parallel()
	ctx, testCluster := t.Context(), clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company, container := testCluster.Companies[0], clustertest.FormatContainerNumber(1)
	node, adminToken := company.Nodes[0], company.Profile.Token
	accessFile := stopAndEnableAccessLog(t, testCluster, node)
	var err error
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
		{"/v1/submit", `{"passport"`}, {"/v1/import?file_name=fleet.csv&mode=register", "container\n" + container},
	} {
		clustertest.RequestHTTP(t, node, adminToken, request[0], request[1])
	}
	require.Equal(t, http.StatusUnauthorized,
		clustertest.RequestHTTP(t, node, "nrv_INVALID", "/v1/records/booking/2?token=nrv_INVALID", "").StatusCode)
	require.NoError(t, testCluster.Stop(ctx, node))

	text, calls := readAccessLines(t, accessFile)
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

func TestAccessLogHasBackupsByDefault(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	node := testCluster.Companies[0].Nodes[0]
	value := []byte(`"` + strings.Repeat("x", 40<<10) + `"`) // Only a full block is written to a segment.
	clustertest.Commit(t, clustertest.NewClient(t, testCluster.Companies[0]),
		client.Put("booking/1", value), client.Put("booking/2", value), client.Put("booking/3", value))
	clustertest.RunCommand(t, testCluster, "backup", "create", "--config", node.ConfigFile, t.TempDir())
	require.NoError(t, testCluster.Stop(t.Context(), node))

	_, calls := readAccessLines(t, node.LogFile)
	require.Subset(t, calls, []string{node.Name + "|CopyLedger||OK", node.Name + "|CopySegment|private/0|OK"})
}

func TestAccessLogHasContinuousBackupByDefault(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	node := testCluster.Companies[0].Nodes[0]
	require.NoError(t, testCluster.Stop(t.Context(), node))
	settings, err := os.ReadFile(node.ConfigFile)
	require.NoError(t, err)
	archiveDirectory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(archiveDirectory, archive.MarkerFileName), nil, 0o600))
	settings = fmt.Appendf(settings, "[archive]\nurl = %q\n", archiveDirectory)
	require.NoError(t, os.WriteFile(node.ConfigFile, settings, 0o600))
	require.NoError(t, testCluster.StartAndWait(t.Context(), node))
	sdk := clustertest.NewClient(t, testCluster.Companies[0])
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		_, err := sdk.Submit(t.Context(), client.Put("booking/1", []byte("1")))
		require.NoError(collect, err)
		text, err := os.ReadFile(node.LogFile)
		require.NoError(collect, err)
		for _, call := range []string{`"UploadBaseBackup","resource":"bases/`, `"UploadLog","resource":"log/`} {
			require.Regexp(collect, `"subject":"`+node.Name+`".*"operation":`+call+`.*"outcome":"OK"`, string(text))
		}
	}, time.Minute, 100*time.Millisecond)
}

func TestAccessLogHasOnlyKnownFilters(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company, node := testCluster.Companies[0], testCluster.Companies[0].Nodes[0]
	accessFile := stopAndEnableAccessLog(t, testCluster, node)
	require.NoError(t, testCluster.StartAndWait(t.Context(), node))
	for _, path := range []string{
		"/v2/events", "/v2/events?equipmentReference=csqu+305438+3&UNLocationCode=NLRTM&limit=5",
		"/v2/events?vesselIMONumber=9321483&token=nrv_INVALID&cursor=nrv_INVALID&eventType=nrv_INVALID",
		"/v1/containers?holder=carrier1&on_hold=true&page_size=5", "/v1/containers?location=NLRTM&page_token=nrv_INVALID",
		"/v1/corrections?company=carrier1",
	} {
		clustertest.RequestHTTP(t, node, company.Profile.Token, path, "")
	}
	require.NoError(t, testCluster.Stop(t.Context(), node))

	text, calls := readAccessLines(t, accessFile)
	require.Subset(t, calls, []string{
		"admin|GET|/v2/events|OK", "admin|GET|/v2/events?UNLocationCode=NLRTM&equipmentReference=CSQU3054383|OK",
		"admin|GET|/v2/events?vesselIMONumber=9321483|INVALID_ARGUMENT",
		"admin|ListContainers|holder=carrier1&on_hold=true|OK", "admin|GET|/v1/containers|INVALID_ARGUMENT",
		"admin|ListCorrections|carrier1|OK",
	})
	require.NotContains(t, text, "nrv_")
}

func TestAccessLogHasTheErrorThatEndsARESTWatch(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company, node := testCluster.Companies[0], testCluster.Companies[0].Nodes[0]
	accessFile := stopAndEnableAccessLog(t, testCluster, node)
	bearerToken, err := token.Issue(company.Files.GetPath(founding.TokensFileName),
		token.Grant{Name: "visitor", Level: token.LevelRead})
	require.NoError(t, err)
	require.NoError(t, testCluster.StartAndWait(t.Context(), node))
	httpClient, err := company.NewHTTPClient()
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.HTTPURL+"/v1/watch?view=private", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+bearerToken)
	response, err := httpClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	clustertest.RunCommand(t, testCluster, "token", "revoke", "visitor", "--dir", company.Files.Directory)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), `{"error":`)
	require.NoError(t, testCluster.Stop(t.Context(), node))

	_, calls := readAccessLines(t, accessFile)
	require.Subset(t, calls, []string{"visitor|Watch|private|STARTED", "visitor|Watch|private|UNAUTHENTICATED"})
}
