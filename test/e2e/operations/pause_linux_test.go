package operations

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestPauseReturnsAfterEveryThreadHasStopped(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	node := testCluster.Companies[0].Nodes[0]
	threads, err := procfs.AllThreads(node.GetPID())
	require.NoError(t, err)
	for range 50 {
		require.NoError(t, testCluster.Pause(node))
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil { // The thread may have exited.
				require.NotEqual(t, "R", stat.State, "thread %d", thread.PID)
			}
		}
		require.NoError(t, testCluster.Resume(node))
	}
}
