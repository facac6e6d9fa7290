package operations

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestNonVotingMemberGetsAHistoryReceiptInAnIdleConsortium(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1, RuleVersion: consortium.RuleVersion3})
	founders := testCluster.Companies
	added, err := testCluster.CreateCompany(t.Context(), "insurer1")
	require.NoError(t, err)
	enactChange(t, testCluster, founders, "add-company", added.Files.GetPath(founding.MemberFileName), "--non-voting")
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), added.Nodes...))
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
