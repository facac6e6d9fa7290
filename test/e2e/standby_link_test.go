package e2e_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// A new leader that has no link yet pauses its company's handoffs for the round trips of the handshakes, which take
// seconds between continents. Injected delays do not apply to handshakes, so this test counts the links.
func TestSuccessorHasLinksBeforeTheLeadershipMoves(t *testing.T) {
	const linkMetric = "link_connections{"
	c := startTestCluster(t, cluster.Spec{CompanyCount: 2, NodeCount: 3}, useDefaultConfig)
	company := c.Companies[0]
	c.commit(c.clients[company], makeRegistrations(0, 1)...)
	linkedCount := 0
	for deadline := time.Now().Add(clustertest.Timeout); linkedCount == 0; {
		require.True(t, time.Now().Before(deadline), "no node reports %s", linkMetric)
		for _, node := range company.Nodes {
			if bytes.Contains(c.readMetrics(node), []byte(linkMetric)) {
				linkedCount++
			}
		}
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, len(company.Nodes), linkedCount) })
}
