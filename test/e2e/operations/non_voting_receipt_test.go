package operations

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// runWithNonVoter runs test beside two voters, with a participant as added.
func runWithNonVoter(t *testing.T, test func(t *testing.T, testCluster *cluster.Cluster, added *cluster.Company)) {
	t.Parallel()
	clustertest.RunWritableRuleVersions(t, func(t *testing.T, ruleVersion int) {
		t.Parallel()
		testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1, RuleVersion: ruleVersion})
		added, err := testCluster.CreateCompany(t.Context(), "insurer1")
		require.NoError(t, err)
		enactChange(t, testCluster, testCluster.Companies[:2], "add-company", getMemberFile(added), "--participant")
		require.NoError(t, testCluster.StartAndWait(newTestContext(t), added.Nodes...))
		test(t, testCluster, added)
	})
}

func TestNonVotingMemberGetsAHistoryReceiptInAnIdleConsortium(t *testing.T) {
	runWithNonVoter(t, testReceiptOfANonVoter)
}

func testReceiptOfANonVoter(t *testing.T, testCluster *cluster.Cluster, added *cluster.Company) {
	founders := testCluster.Companies
	holder, arguments := clustertest.NewClient(t, founders[0]), &client.Custody{Container: generateContainerNumber("TSTU")}
	requireReceipt := func(position string) {
		waitForPosition(t, added, position)
		path := filepath.Join(t.TempDir(), "receipt.json")
		runAs(t, testCluster, added, "receipt", "get", "--container", arguments.Container, "-o", path, "--timeout", "1m")
		require.Contains(t, runAs(t, testCluster, added, "receipt", "verify", path, "--genesis",
			testCluster.GetGenesisFile()), position)
	}
	requireReceipt(clustertest.Commit(t, holder, client.Register(arguments)).Position)
	// This write follows a point too closely to open one.
	position := clustertest.Commit(t, holder, client.Movement(arguments)).Position
	requireReceipt(position)

	// The certified table is only in memory.
	require.NoError(t, testCluster.Stop(newTestContext(t), added.Nodes...))
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), added.Nodes...))
	requireReceipt(position)
}
