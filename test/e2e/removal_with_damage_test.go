package e2e_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestRemovalOfTheNodeWithTheOnlyIntactSegmentIsRefused(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useSmallSegments)
	company := c.Companies[0]
	remaining, removed := company.Nodes[:2], company.Nodes[2]
	c.putBookings(company, 0, 3000)
	for _, member := range company.Nodes {
		c.requireBookings(c.connectToNode(member), 3000)
	}
	require.NoError(t, c.Stop(c.newContext(), company.Nodes...))
	for _, member := range remaining {
		require.NoError(t, os.Remove(listPrivateSegments(t, member)[1]))
	}
	c.startAndWaitUntilVoting(remaining...)
	for _, member := range remaining {
		require.Eventually(t, func() bool {
			status := clustertest.RequestHTTP(t, member, company.Profile.Token, "/v1/status", "")
			return strings.Contains(status.Body, "damaged segments")
		}, recoveryTimeout, pollInterval)
	}

	_, err := c.RunCommand(c.newContext(), "node", "remove", removed.Name, "--profile", company.ProfileFile)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.ErrorContains(t, err, "damaged") })
}
