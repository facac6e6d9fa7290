package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// Both companies must approve, and the first has used 2,000 s of its quota.
func TestGovernanceDoesNotWaitForQuotaDebt(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1})
	debtor := testCluster.Companies[0]
	enactChange(t, testCluster, testCluster.Companies, "set", debtor.Name, "--quota", "1")
	earlier := []string{"container", "register", generateContainerNumber("TSTU"), "--request-id", "earlier"}
	runAs(t, testCluster, debtor, earlier...)
	registerFleet(t, debtor, 2000)

	later := []string{"container", "register", generateContainerNumber("TSTU")}
	require.Contains(t, tryAs(t, testCluster, debtor, append(later, "--timeout", "2s")...), "has used its quota")
	require.NoError(t, testCluster.Stop(newTestContext(t), debtor.Nodes...))
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), debtor.Nodes...))
	require.Contains(t, tryAs(t, testCluster, debtor, append(later, "--timeout", "2s")...), "has used its quota")
	runAs(t, testCluster, debtor, earlier...)
	enactChange(t, testCluster, testCluster.Companies, "set", debtor.Name, "--quota", "1000")
	runAs(t, testCluster, debtor, later...)
}
