package e2e_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// startWithFullDisks starts one company of three nodes, of which the first fullCount are below their reserve.
func startWithFullDisks(t *testing.T, fullCount int) *testCluster {
	return startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, func(node *cluster.Node, text string) string {
		if slices.Contains(node.Company.Nodes[:fullCount], node) {
			text += "\n[storage]\ndisk_reserve = '1000000GiB'\n"
		}
		return text
	})
}

func TestLeaderWithANearlyFullDiskHandsOver(t *testing.T) {
	c := startWithFullDisks(t, 1)
	company := c.Companies[0]
	clustertest.TransferLeadership(t, c.Cluster, company.ProfileFile, company.Nodes[0].Name)
	require.Eventually(t, func() bool {
		leader, err := company.WaitForRole(c.newContext(), "leader")
		return err == nil && leader != company.Nodes[0]
	}, 30*time.Second, 50*time.Millisecond)
	c.commit(c.clients[company], client.Put("key", nil))
}

func TestNodeWithRoomRefusesWritesWhileAMajorityIsNearlyFull(t *testing.T) {
	company := startWithFullDisks(t, 2).Companies[0]
	require.Eventually(t, func() bool {
		response := clustertest.RequestHTTP(t, company.Nodes[2], company.Profile.Token, "/v1/submit",
			`{"transactions":[{"put":{"key":"a","value":1}}]}`)
		return response.StatusCode == 503 &&
			strings.Contains(response.Body, "no majority of the company's nodes has disk space")
	}, 30*time.Second, 50*time.Millisecond)
}
