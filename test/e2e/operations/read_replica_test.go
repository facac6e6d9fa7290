package operations

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

type nodeRow struct {
	Name string `json:"name"`
	Role string `json:"role"`
	Lag  uint64 `json:"lag"`
}

func TestReadReplicaServesWithoutAVoteUntilItsPromotion(t *testing.T) {
	runOnEachEngine(t, 3, func(t *testing.T, testCluster *cluster.Cluster) {
		ctx, profileFile := newTestContext(t), testCluster.Companies[0].ProfileFile
		runCommand := func(arguments ...string) string {
			return clustertest.RunCommand(t, testCluster, append(arguments, "--profile", profileFile)...)
		}
		replica, err := testCluster.CreateNode("carrier1")
		require.NoError(t, err)
		settings, err := replica.Company.Files.FindNode(replica.Name)
		require.NoError(t, err)
		getReplicaRow := func() nodeRow {
			rows := runJSON[struct{ Nodes []nodeRow }](t, testCluster, "status", "--profile", profileFile).Nodes
			return rows[slices.IndexFunc(rows, func(row nodeRow) bool { return row.Name == replica.Name })]
		}
		require.NoError(t, testCluster.Start(ctx, replica))
		runCommand("node", "add", replica.Name, settings.GetCompanyAddress(), "--read-only", "--wait")
		writer := startLoad(t, profileFile, "")
		_, err = testCluster.RunCommand(ctx, "node", "transfer-leadership", replica.Name, "--profile", profileFile)
		require.ErrorContains(t, err, "not a healthy voter")

		// Two of four voters would be no majority.
		voters := replica.Company.Nodes[:3]
		require.NoError(t, testCluster.Partition(ctx, []*cluster.Node{replica}, voters))
		require.NoError(t, testCluster.Stop(ctx, voters[2]))
		container := generateContainerNumber("TSTU")
		runCommand("container", "register", container)
		waitUntil(t, "the leader reports the replica's lag", func() bool { return getReplicaRow().Lag > 0 })
		require.NoError(t, testCluster.ClearFaults(ctx, testCluster.ListNodes()...))

		require.NoError(t, testCluster.Wipe(ctx, replica))
		require.NoError(t, testCluster.StartAndWait(ctx, replica, voters[2]))
		waitUntil(t, "the node is a read replica again", func() bool { return getReplicaRow().Role == "replica" })
		require.Contains(t, runCommand("container", "list", "--node", replica.Name), container)

		runCommand("node", "promote", replica.Name)
		clustertest.TransferLeadership(t, testCluster, profileFile, replica.Name)
		writer.waitForProgress()
		writer.verify(testCluster.ListNodes()...)
	})
}

// Like those of release 0.4.0, the company's files do not list the read replica.
func TestRemovalLeavesASoleVoterBesideAnUnlistedReadReplica(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 2})
	company := testCluster.Companies[0]
	voter, removed := company.Nodes[0], company.Nodes[1]
	replica, err := testCluster.CreateNode(company.Name)
	require.NoError(t, err)
	settings, err := company.Files.FindNode(replica.Name)
	require.NoError(t, err)
	require.NoError(t, testCluster.Start(newTestContext(t), replica))
	runAs(t, testCluster, company, "node", "add", replica.Name, settings.GetCompanyAddress(), "--read-only", "--wait")
	transferLeadershipTo(t, testCluster, voter)

	runAs(t, testCluster, company, "node", "remove", removed.Name)
	clustertest.RunCommand(t, testCluster, "company", "remove-node", removed.Name, "--dir", company.Files.Directory)
	voterConfig, err := config.Load(voter.ConfigFile)
	require.NoError(t, err)
	require.Len(t, voterConfig.Peers, 1)
}
