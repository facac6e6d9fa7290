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
	overQuota := testCluster.Companies[0]
	enactChange(t, testCluster, testCluster.Companies, "set", overQuota.Name, "--quota", "1")
	earlier := []string{"container", "register", generateContainerNumber("TSTU"), "--request-id", "earlier"}
	runAs(t, testCluster, overQuota, earlier...)
	registerFleet(t, overQuota, 2000)

	later := []string{"container", "register", generateContainerNumber("TSTU")}
	require.Contains(t, tryAs(t, testCluster, overQuota, append(later, "--timeout", "2s")...), "has used its quota")
	require.NoError(t, testCluster.Stop(newTestContext(t), overQuota.Nodes...))
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), overQuota.Nodes...))
	require.Contains(t, tryAs(t, testCluster, overQuota, append(later, "--timeout", "2s")...), "has used its quota")
	runAs(t, testCluster, overQuota, earlier...)
	enactChange(t, testCluster, testCluster.Companies, "set", overQuota.Name, "--quota", "1000")
	runAs(t, testCluster, overQuota, later...)
}

// With one company down, every approval is needed, and a batch waits for its byte quota.
func TestGovernancePassesBatchesThatWaitForAQuota(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: 3})
	ctx, live := newTestContext(t), testCluster.Companies[:3]
	debtor := live[0]
	require.NoError(t, testCluster.Kill(ctx, testCluster.Companies[3].Nodes...))
	enactChange(t, testCluster, live, "set", debtor.Name, "--byte-quota", "1")
	waiting := []string{"container", "register", generateContainerNumber("TSTU"), "--request-id", "waiting"}
	require.Contains(t, tryAs(t, testCluster, debtor, append(waiting, "--timeout", "2s")...), "PENDING")

	runAs(t, testCluster, debtor, "governance", "set", debtor.Name, "--quota", "5")
	require.NoError(t, testCluster.Stop(ctx, debtor.Nodes...))
	require.NoError(t, testCluster.StartAndWait(ctx, debtor.Nodes...))
	enactChange(t, testCluster, live, "set", debtor.Name, "--byte-quota", "0")
	runAs(t, testCluster, debtor, waiting...)
	runAs(t, testCluster, debtor, "audit", "--genesis", testCluster.GetGenesisFile())
}
