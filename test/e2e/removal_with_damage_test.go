package e2e_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// startWithOneIntactSegment returns a company of three, whose only copy of a segment is on the stopped node removed.
func startWithOneIntactSegment(
	t *testing.T,
) (c *testCluster, company *cluster.Company, remaining []*cluster.Node, removed *cluster.Node) {
	c = startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useSmallSegments)
	company = c.Companies[0]
	remaining, removed = company.Nodes[:2], company.Nodes[2]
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
	return c, company, remaining, removed
}

func TestRemovalOfTheNodeWithTheOnlyIntactSegmentIsRefused(t *testing.T) {
	t.Parallel()
	c, company, remaining, removed := startWithOneIntactSegment(t)
	_, err := c.RunCommand(c.newContext(), "node", "remove", removed.Name, "--profile", company.ProfileFile)
	require.ErrorContains(t, err, "damaged")

	c.startAndWaitUntilVoting(removed)
	require.Eventually(t, func() bool {
		_, err := c.RunCommand(c.newContext(), "node", "remove", removed.Name, "--profile", company.ProfileFile)
		return err == nil
	}, recoveryTimeout, pollInterval)
	require.NoError(t, c.Stop(c.newContext(), removed))
	c.requireBookings(c.connectToNode(remaining[0]), 3000)
}

func TestRemovalIsRefusedForDamageThatNoRemainingNodeHasNoticed(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, func(member *cluster.Node, text string) string {
		return strings.Replace(useSmallSegments(member, text), "[storage]", "[storage]\nindex_history_on_demand = true", 1)
	})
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
	_, err := c.RunCommand(c.newContext(), "node", "remove", removed.Name, "--profile", company.ProfileFile)
	require.ErrorContains(t, err, "damaged")
}

func TestNodeIsRemovedDespiteDamagedSegmentsIfTheirLossIsAccepted(t *testing.T) {
	t.Parallel()
	c, company, _, removed := startWithOneIntactSegment(t)
	clustertest.RunCommand(t, c.Cluster, "node", "remove", removed.Name, "--accept-lost-segments",
		"--profile", company.ProfileFile)
}
