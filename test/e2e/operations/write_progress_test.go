package operations

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func waitForResponse(t *testing.T, node *cluster.Node, path string, expectedStatusCode int, expectedText string) {
	t.Helper()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		response := clustertest.RequestHTTP(t, node, node.Company.Profile.Token, path, "")
		assert.Equal(collector, expectedStatusCode, response.StatusCode)
		assert.Contains(collector, response.Body, expectedText)
	}, clustertest.Timeout, 50*time.Millisecond, "%s of %s", path, node.Name)
}

func TestHungSyncsOfAMajorityAreReportedAsAStall(t *testing.T) {
	t.Parallel()
	for name, firstHungIndex := range map[string]int{"all nodes": 0, "followers": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
			company := testCluster.Companies[0]
			clustertest.TransferLeadership(t, testCluster, company.ProfileFile, company.Nodes[0].Name)
			sender := clustertest.NewClient(t, company)
			require.NoError(t, testCluster.SetDiskDelay(t.Context(), time.Hour, company.Nodes[firstHungIndex:]...))
			sender.Start(t.Context(), client.Put("booking/1", []byte("1")))

			for _, node := range company.Nodes {
				waitForResponse(t, node, "/readyz", http.StatusServiceUnavailable, `"ready":false`)
				waitForResponse(t, node, "/v1/status", http.StatusOK, "stall_reason")
				waitForResponse(t, node, "/metrics", http.StatusOK, "\nnerova_ready 0")
			}
			require.Contains(t, runAs(t, testCluster, company, "status"), "STALLED")

			require.NoError(t, testCluster.ClearFaults(t.Context(), company.Nodes...))
			clustertest.Commit(t, sender, client.Put("booking/2", []byte("2")))
			for _, node := range company.Nodes {
				waitForResponse(t, node, "/readyz", http.StatusOK, `"ready":true`)
				waitForResponse(t, node, "/metrics", http.StatusOK, "\nnerova_private_stalled 0")
			}
		})
	}
}

func TestOutageOfOtherCompaniesStallsOnlySharedWrites(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 2})
	company := testCluster.Companies[0]
	require.NoError(t, testCluster.Kill(t.Context(), testCluster.Companies[1].Nodes...))
	clustertest.NewClient(t, company).Start(t.Context(),
		client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(1)}))
	for _, node := range company.Nodes {
		waitForResponse(t, node, "/metrics", http.StatusOK, "\nnerova_shared_stalled 1")
	}
	for _, node := range company.Nodes {
		waitForResponse(t, node, "/metrics", http.StatusOK, "\nnerova_private_stalled 0")
		waitForResponse(t, node, "/readyz", http.StatusOK, `"ready":true`)
	}
}

func TestStatusShowsTheReleaseOfEachNode(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 2})
	company := testCluster.Companies[0]
	release := strings.Fields(clustertest.RunCommand(t, testCluster, "version"))[2]
	require.Regexp(t, `^v\d+\.\d+\.\d+`, release, "also without version control information")
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		assert.Equal(collector, 2, strings.Count(runAs(t, testCluster, company, "status"), release))
		response := clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, "/v1/status", "")
		assert.Equal(collector, 3, strings.Count(response.Body, release), "the node and its two members")
	}, clustertest.Timeout, 50*time.Millisecond)
	waitForResponse(t, company.Nodes[0], "/metrics", http.StatusOK, `nerova_build_info{release="`+release+`"} 1`)
}

func TestNonVotingMemberIsStalledOnlyIfItCannotFollow(t *testing.T) {
	runWithNonVoter(t, testStallOfANonVoter)
}

func testStallOfANonVoter(t *testing.T, testCluster *cluster.Cluster, added *cluster.Company) {
	waitForResponse(t, added.Nodes[0], "/metrics", http.StatusOK, "\nnerova_shared_stalled 0")
	waitUntil(t, "the status reports a healthy non-voting member", func() bool {
		return strings.Contains(runAs(t, testCluster, added, "status"), "not stalled.\n"+participantStatusText)
	})
	require.NoError(t, testCluster.Kill(t.Context(), testCluster.Companies[0].Nodes...))
	waitForResponse(t, added.Nodes[0], "/metrics", http.StatusOK, "\nnerova_shared_stalled 1")
}
