package e2e_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/bench/ledgerbench"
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

func TestBenchNamesChangedAndReachedLimits(t *testing.T) {
	runBench := func(arguments ...string) (report bench.Report, changedValues map[string]string) {
		runner := clustertest.New(t)
		runner.Environment = append(runner.Environment, "TMPDIR="+t.TempDir())
		output := clustertest.RunCommand(t, runner, slices.Concat([]string{
			"bench", "--json", "--companies", "2", "--nodes", "1", "--warmup", "0s", "--keys", "100", "--verify=false",
		}, arguments)...)
		require.NoError(t, json.Unmarshal([]byte(output), &report))
		changedValues = map[string]string{}
		for _, limit := range report.ChangedLimits {
			changedValues[limit.Name] = limit.Value
		}
		return report, changedValues
	}
	isQuota := func(limit bench.ReachedLimit) bool { return limit.Name == ledgerbench.QuotaLimitName }
	report, changedValues := runBench("--rate", "100", "--duration", "1s", "--containers", "100")
	require.NotContains(t, changedValues, "quota")
	require.NotContains(t, changedValues, "link_mbit_per_second")
	require.Contains(t, changedValues, "GOMAXPROCS")
	require.False(t, slices.ContainsFunc(report.ReachedLimits, isQuota))

	// This fleet is loaded under raised limits, which must end before the run.
	for _, duration := range benchDurations {
		report, changedValues = runBench("--rate", "400", "--handoff-fraction", "0.5", "--duration", duration,
			"--quota", "50", "--link-mbit-per-second", "1000", "--containers", "25000")
		if slices.ContainsFunc(report.ReachedLimits, isQuota) {
			break
		}
	}
	require.Equal(t, "50", changedValues["quota"])
	require.Equal(t, "1000", changedValues["link_mbit_per_second"])
	require.True(t, slices.ContainsFunc(report.ReachedLimits, isQuota), "reached: %v", report.ReachedLimits)
}
