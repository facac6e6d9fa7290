package contracts_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// requireStateClaimsWork gets a history receipt, which needs a claim that the built-in contract has certified.
func (c *testCluster) requireStateClaimsWork(target *cluster.Node) {
	const container = "CSQU3054383"
	require.Empty(c.t, c.submit(target, client.Register(&client.Custody{Container: container})).Code)
	path := filepath.Join(c.t.TempDir(), "receipt.json")
	clustertest.RunCommand(c.t, c.Cluster, "receipt", "get", "--container", container, "--output", path,
		"--profile", target.Company.ProfileFile)
	require.Contains(c.t, clustertest.RunCommand(c.t, c.Cluster, "receipt", "verify", "--json", "--genesis",
		c.GetGenesisFile(), path), "complete_until")
}

func TestCustomContractNamedCommitmentSurvivesTheUpgrade(t *testing.T) {
	for _, release := range []string{releasePrivateCommitment, releaseSharedCommitment} {
		t.Run(release, func(t *testing.T) {
			spec := cluster.Spec{CompanyCount: 1, NodeCount: 1, RuleVersion: consortium.RuleVersion1}
			c := createClusterWithSpec(t, release, spec)
			require.NoError(t, c.Up(c.ctx))
			target, isShared := c.ListNodes()[0], release == releaseSharedCommitment
			call := client.Call(commitment.Name, nil, isShared)
			c.submit(target, call)
			c.installRelease(release, target)
			c.requireTotal(target, commitment.Name, c.submit(target, call).Position, "1400")

			upgrade := []string{
				"governance", "upgrade-rules", target.Company.Files.GetPath(founding.MemberFileName), "--wait", "1m",
				"--profile", target.Company.ProfileFile,
			}
			if isShared {
				_, err := c.RunCommand(c.ctx, upgrade...)
				require.Error(t, err, "the operator must end the contract explicitly")
				upgrade = append(upgrade, "--contracts", "commitment=0")
			}
			clustertest.RunCommand(t, c.Cluster, upgrade...)
			clustertest.RunCommand(t, c.Cluster,
				"governance", "upgrade-rules", "--wait", "1m", "--profile", target.Company.ProfileFile)
			c.requireStateClaimsWork(target)
			if result := c.submit(target, call); isShared {
				require.Equal(t, contract.CodeMalformed, result.Code, "the built-in contract has taken the name")
			} else {
				require.Equal(t, nerovav1.Status_COMMITTED, result.Status)
				c.requireTotal(target, commitment.Name, result.Position, "2100")
			}
			c.requireAuditPasses(target)
		})
	}
}
