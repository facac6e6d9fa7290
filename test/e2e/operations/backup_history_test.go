package operations

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestBackupHoldsTheEntriesBeforeTheCompanysSnapshot(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	ctx, founders := newTestContext(t), testCluster.Companies[:1]
	container := registerFleet(t, founders[0], 10)
	added := admitCompany(t, testCluster, founders, "port2")
	for _, member := range added.Nodes {
		clustertest.RunCommand(t, testCluster, listBootstrapArguments(member)...)
	}
	require.NoError(t, testCluster.StartAndWait(ctx, added.Nodes...))
	waitForHistory(t, added)
	member, directory := added.Nodes[0], filepath.Join(t.TempDir(), "backup")
	for _, command := range []string{"create", "verify"} {
		output := clustertest.RunCommand(t, testCluster, "backup", command, "--config", member.ConfigFile, directory)
		require.NotContains(t, output, "incomplete")
	}
	require.NoError(t, testCluster.Kill(ctx, founders[0].Nodes...))
	require.NoError(t, testCluster.Wipe(ctx, member))
	clustertest.RunCommand(t, testCluster, "backup", "restore", "--config", member.ConfigFile, "--from", directory)
	require.NoError(t, testCluster.Start(ctx, member))
	waitUntil(t, "the history is readable", func() bool {
		_, err := testCluster.RunCommand(ctx, "container", "history", container, "--local", "--profile", added.ProfileFile)
		return err == nil
	})
}
