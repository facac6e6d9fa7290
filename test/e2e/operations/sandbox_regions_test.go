package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestSandboxAssignsNodeCountsAndRegionsInRotation(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{
		CompanyCount: 4, NodeCounts: []int{1, 3, 1}, RoundTrips: cluster.RoundTrips{{1, 40}, {40, 2}},
	})
	require.Len(t, testCluster.Companies[1].Nodes, 3)
	require.Len(t, testCluster.ListNodes(), 6)
	require.NoError(t, testCluster.ClearFaults(newTestContext(t), testCluster.ListNodes()...))

	state, err := fault.ReadState(testCluster.Companies[1].Nodes[2].ConfigFile)
	require.NoError(t, err)
	require.Equal(t, map[string]time.Duration{
		"carrier1": 20 * time.Millisecond, "port1": 20 * time.Millisecond, "customs1": time.Millisecond,
	}, state.RegionDelays)
	clustertest.Commit(t, clustertest.NewClient(t, testCluster.Companies[0]),
		client.Register(&client.Custody{Container: "CSQU3054383"}))

	reopened, err := cluster.Open(testCluster.Directory)
	require.NoError(t, err)
	require.Equal(t, testCluster.Spec, reopened.Spec)
}
