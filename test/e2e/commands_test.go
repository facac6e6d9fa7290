package e2e_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestDemoRunsAndCleansUp(t *testing.T) {
	runner, temporaryDirectory := clustertest.New(t), t.TempDir()
	runner.Environment = append(runner.Environment, "TMPDIR="+temporaryDirectory)
	output := clustertest.RunCommand(t, runner, "demo", "--companies", "4", "--nodes", "1", "--rate", "300",
		"--duration", "1s")
	require.Contains(t, output, "carrier2 as the holder")
	require.Contains(t, output, `The other 3 companies get "not found"`)
	require.Regexp(t, `Violations +0;`, output)
	leftovers, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, leftovers)
}

func TestBenchAndHistoryRunRepeatedlyOnOneCluster(t *testing.T) {
	localCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	var profileFiles []string
	for _, company := range localCluster.Companies {
		profileFiles = append(profileFiles, company.ProfileFile)
	}
	common := []string{
		"bench", "--json", "--rate", "500", "--duration", "1s", "--warmup", "0s", "--keys", "1000", "--containers", "5000",
	}
	for _, arguments := range [][]string{
		{"--dir", localCluster.Directory, "--burst-size", "100", "--burst-interval", "1s"},
		{"--dir", localCluster.Directory, "--byzantine", "proposer=silent"},
		{"--profiles", strings.Join(profileFiles, ","), "--connections", "12"},
	} {
		var report map[string]any
		require.NoError(t,
			json.Unmarshal([]byte(clustertest.RunCommand(t, localCluster, slices.Concat(common, arguments)...)), &report))
		for _, name := range []string{"violation_count", "refused_count", "unknown_count"} {
			require.Equal(t, 0.0, report[name], "%s with %v: %v", name, arguments, report["first_failure"])
		}
		for _, name := range []string{"private_p99_ms", "shared_p99_ms", "verified_entry_count"} {
			require.Positive(t, report[name], "%s with %v", name, arguments)
		}
		require.Contains(t, report, "committed_per_second")
		require.Contains(t, report, "node_cpu_cores")
	}

	historyFile := filepath.Join(t.TempDir(), "history.jsonl")
	recordOutput := clustertest.RunCommand(t, localCluster, "history", "record", historyFile, "--profiles",
		strings.Join(profileFiles, ","), "--duration", "1s", "--rate", "0")
	require.Equal(t, recordOutput, clustertest.RunCommand(t, localCluster, "history", "check", historyFile))
}
