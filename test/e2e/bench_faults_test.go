package e2e_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestBenchInjectsFaultsUnderUnbatchedLateHandoffs(t *testing.T) {
	localCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	var report bench.Report
	require.NoError(t, json.Unmarshal([]byte(clustertest.RunCommand(t, localCluster, "bench", "--json", "--dir",
		localCluster.Directory, "--rate", "200", "--handoff-fraction", "0.5", "--warmup", "0s", "--keys", "1000",
		"--containers", "2000", "--unbatched", "--late", "--request-timeout", clustertest.Timeout.String(),
		"--faults", "quorum-outage,leader-pause", "--fault-duration", "1s", "--fault-interval", "3s")), &report))
	require.NoError(t, report.CheckViolations())
	require.Positive(t, report.VerifiedEntryCount)
	require.Len(t, report.Faults, 2)
	require.NotEqual(t, report.Faults[0].Name, report.Faults[1].Name)
	// Both faults stop the handoffs of their company for a second, which a slow machine can only prolong.
	require.Greater(t, max(report.Faults[0].OwnShared.LongestPauseMs, report.Faults[1].OwnShared.LongestPauseMs), 250.0)
}
