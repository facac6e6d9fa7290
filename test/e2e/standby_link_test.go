package e2e_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// A new leader that has no link yet pauses its company's handoffs for the round trips of the handshakes, which take
// seconds between continents. Injected delays do not apply to handshakes, so this test counts the links.
func TestSuccessorHasLinksBeforeTheLeadershipMoves(t *testing.T) {
	const linkMetric = "link_connections{"
	c := startTestCluster(t, cluster.Spec{CompanyCount: 2, NodeCount: 3}, useDefaultConfig)
	company := c.Companies[0]
	c.commit(c.clients[company], makeRegistrations(0, 1)...)
	deadline := time.Now().Add(clustertest.Timeout)
	for _, node := range company.Nodes {
		for !bytes.Contains(c.readMetrics(node), []byte(linkMetric)) {
			require.True(t, time.Now().Before(deadline), "%s does not report %s", node.Name, linkMetric)
		}
	}
}
