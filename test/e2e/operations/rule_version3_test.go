package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/receipt"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestUpgradeFromRuleVersion2ToVersion3(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: consortium.RuleVersion2})
	ctx, carrier, port := newTestContext(t), testCluster.Companies[0], testCluster.Companies[2]
	fields := &client.Custody{Container: "CSQU3054383", Seals: []string{"S1"}}
	clustertest.Commit(t, clustertest.NewClient(t, carrier), client.Register(fields))

	require.NoError(t, testCluster.CutPower(ctx, testCluster.ListNodes()...))
	require.NoError(t, testCluster.Up(ctx))
	enactChange(t, testCluster, testCluster.Companies[:3], "upgrade-rules", "--rule-version=3")
	require.Contains(t, tryAs(t, testCluster, carrier, "governance", "upgrade-rules", "--rule-version=3"),
		"version 3 is active already")
	fields.To = port.Name
	clustertest.Commit(t, clustertest.NewClient(t, carrier), client.Handoff(fields))

	receiptFile := filepath.Join(t.TempDir(), "receipt.json")
	runAs(t, testCluster, carrier, "receipt", "get", "--container", fields.Container, "-o", receiptFile)
	document, err := os.ReadFile(receiptFile)
	require.NoError(t, err)
	genesis, err := os.ReadFile(testCluster.GetGenesisFile())
	require.NoError(t, err)
	verified, err := receipt.Verify(genesis, document)
	require.NoError(t, err)
	require.Equal(t, consortium.RuleVersion3, verified.Config.Version)
	require.Len(t, verified.Entries, 2)
	runAs(t, testCluster, port, "audit", "--genesis", testCluster.GetGenesisFile())
}
