package operations

import (
	"fmt"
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
	testRuleUpgrade(t, consortium.RuleVersion2, consortium.RuleVersion3)
}

func TestUpgradeFromRuleVersion3ToVersion5(t *testing.T) {
	testRuleUpgrade(t, consortium.RuleVersion3, consortium.RuleVersion5)
}

func TestUpgradeFromRuleVersion4ToVersion5(t *testing.T) {
	testRuleUpgrade(t, consortium.RuleVersion4, consortium.RuleVersion5)
}

func testRuleUpgrade(t *testing.T, oldVersion, newVersion int) {
	t.Parallel()
	versionFlag := fmt.Sprint("--rule-version=", newVersion)
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: oldVersion})
	ctx, carrier, port := newTestContext(t), testCluster.Companies[0], testCluster.Companies[2]
	fields := &client.Custody{Container: "CSQU3054383", Seals: []string{"S1"}}
	clustertest.Commit(t, clustertest.NewClient(t, carrier), client.Register(fields))

	require.NoError(t, testCluster.CutPower(ctx, testCluster.ListNodes()...))
	require.NoError(t, testCluster.Up(ctx))
	enactChange(t, testCluster, testCluster.Companies[:3], "upgrade-rules", versionFlag)
	require.Contains(t, tryAs(t, testCluster, carrier, "governance", "upgrade-rules", versionFlag),
		fmt.Sprintf("version %d is active already", newVersion))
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
	require.Equal(t, newVersion, verified.Config.Version)
	require.Len(t, verified.Entries, 2)
	runAs(t, testCluster, port, "audit", "--genesis", testCluster.GetGenesisFile())
}
