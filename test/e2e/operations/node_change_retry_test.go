package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestNodeChangeOutlastsTheLeader(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 5})
	ctx, company := newTestContext(t), testCluster.Companies[0]
	leader, err := company.WaitForRole(ctx, "leader")
	require.NoError(t, err)
	removed := testCluster.ListOtherNodes([]*cluster.Node{leader})[0]
	// The slow disks keep the change uncommitted until the leader is killed.
	require.NoError(t, testCluster.SetDiskDelay(ctx, 3*time.Second, company.Nodes...))
	result := make(chan error, 1)
	go func() {
		_, err := testCluster.RunCommand(ctx, "node", "remove", removed.Name, "--profile", company.ProfileFile)
		result <- err
	}()
	time.Sleep(2 * time.Second)
	require.NoError(t, testCluster.Kill(ctx, leader))
	require.NoError(t, testCluster.ClearFaults(ctx, company.Nodes...))
	require.NoError(t, <-result)
	require.Eventually(t, func() bool {
		return len(getStatus(t, testCluster, company).Members) == 4
	}, clustertest.Timeout, 100*time.Millisecond)
}
