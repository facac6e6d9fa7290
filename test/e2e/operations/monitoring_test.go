package operations

import (
	"bytes"
	"encoding/json"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestStatusNamesTheCauseOfAStall(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 3})
	ctx, company := newTestContext(t), testCluster.Companies[0]
	waitForReason := func(expected string) {
		t.Helper()
		waitUntil(t, "the stall reason matches "+expected, func() bool {
			return regexp.MustCompile(expected).MatchString(getStatus(t, testCluster, company).StallReason)
		})
	}
	waitForReason("^$")

	clustertest.RunCommand(t, testCluster, "cluster", "fault", "partition", "carrier2", "--dir", testCluster.Directory)
	waitForReason("unreachable.*carrier2")
	clustertest.RunCommand(t, testCluster, "record", "put", "key", "value", "--profile", company.ProfileFile)
	follower, err := company.WaitForRole(ctx, cluster.RoleFollower)
	require.NoError(t, err)
	waitUntil(t, "a follower reports the leader's view", func() bool {
		body := clustertest.RequestHTTP(t, follower, company.Profile.Token, "/v1/status", "").Body
		return strings.Contains(body, "tolerated: carrier2")
	})
	clustertest.RunCommand(t, testCluster, "cluster", "fault", "clear", "--dir", testCluster.Directory)
	waitForReason("^$")

	require.NoError(t, testCluster.Kill(ctx, company.Nodes[1:]...))
	waitForReason("no leader.*carrier1-node2, carrier1-node3")
	statusCode := clustertest.RequestHTTP(t, company.Nodes[0], "", "/readyz", "").StatusCode
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
}

func TestMetricsCoverTheAlertsAndShowNoPrivateContents(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1})
	company := testCluster.Companies[0]
	startLoad(t, company.ProfileFile, "carrier2").verify()
	metrics := clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, "/metrics", "").Body
	require.Regexp(t, `nerova_transactions_total\{scope="private",status="committed"\} [1-9]`, metrics)
	require.Contains(t, metrics, `nerova_peer_reachable{peer="carrier2"} 1`)

	// metric-names.txt lists the names on which users' dashboards can depend, although the manual omits some.
	for _, path := range []string{
		"../../../deploy/alerts.yml", "../../../docs/operate/monitoring.md", "testdata/metric-names.txt",
	} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(`nerova_\w+`).FindAllString(string(text), -1) {
			require.Regexp(t, `\n`+name+`(_count)?[ {]`, metrics, path)
		}
	}

	log, err := os.ReadFile(company.Nodes[0].LogFile)
	require.NoError(t, err)
	for _, text := range []string{
		metrics, string(log), clustertest.RunCommand(t, testCluster, "status", "--json", "--profile", company.ProfileFile),
	} {
		require.NotContains(t, text, "secret-key")
		require.NotContains(t, text, company.Profile.Token)
	}
}

func TestGatewayErrorKeepsTheLogValidJSON(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company := testCluster.Companies[0]
	profile, err := client.LoadProfile(company.ProfileFile)
	require.NoError(t, err)
	bearerToken, err := profile.LoadToken()
	require.NoError(t, err)
	tlsConfig, err := profile.LoadTLSConfig()
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(newTestContext(t), http.MethodGet,
		company.Nodes[0].HTTPURL+"/v1/status", nil)
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + bearerToken}, "Content-Type": {"malformed/"}}
	response, err := (&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())

	log, err := os.ReadFile(company.Nodes[0].LogFile)
	require.NoError(t, err)
	for line := range bytes.Lines(log[:bytes.LastIndexByte(log, '\n')]) {
		require.True(t, json.Valid(line), "%s", line)
	}
}
