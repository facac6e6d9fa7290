// Package clustertest starts a cluster of real node processes for a test.
//
// The test binary itself acts as the nerova executable, so nothing is built, and the race detector covers the nodes.
// Because this package imports the whole program, use it from an external test package (package name_test).
package clustertest

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/command"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/node"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// commandVariable is set in the environment of a test binary that must act as the nerova executable.
const commandVariable = "NEROVA_TEST_COMMAND"

// Timeout bounds the start of a cluster. It is long enough for a loaded 2-core machine.
const Timeout = 2 * time.Minute

// RaisedLimits is the cluster.Spec.Limits of a test that writes faster than the default quotas allow.
var RaisedLimits = consortium.Limits{Quota: 100_000, LinkMbitPerSecond: 100_000}

func init() {
	if os.Getenv(commandVariable) != "" {
		command.Main(node.Extensions{})
	}
}

// New returns an empty cluster in a temporary directory. When the test ends, its nodes are killed, a panic or data
// race in a node fails the test, and a failed test prints the end of each node's log. With -short, it skips the test.
func New(t testing.TB) *cluster.Cluster {
	t.Helper()
	slowtest.SkipIfShort(t)
	testCluster, err := cluster.New(t.TempDir())
	require.NoError(t, err)
	testCluster.Environment, testCluster.IsAttached = []string{commandVariable + "=1"}, true
	t.Cleanup(func() {
		require.NoError(t, testCluster.CutPower(context.Background(), testCluster.ListNodes()...))
		for _, node := range testCluster.ListNodes() {
			checkLog(t, node)
		}
		for _, node := range testCluster.ListNodes() {
			if t.Failed() {
				t.Logf("log of %s ends with:\n%s", node.Name, node.ReadLogTail())
			}
		}
	})
	return testCluster
}

func checkLog(t testing.TB, node *cluster.Node) {
	const excerptBytes = 4000
	log, _ := os.ReadFile(node.LogFile) // absent if the node never started
	for _, marker := range []string{"\npanic: ", "\nfatal error: ", "WARNING: DATA RACE"} {
		if _, report, isFound := strings.Cut("\n"+string(log), marker); isFound {
			t.Errorf("node %s: %s%s", node.Name, marker, report[:min(len(report), excerptBytes)])
		}
	}
}

// Start creates a cluster and waits until all its nodes serve. Prefer a small spec, such as 4 companies of 1 node or
// 1 company of 3 nodes.
func Start(t testing.TB, spec cluster.Spec) *cluster.Cluster {
	t.Helper()
	testCluster := New(t)
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	require.NoError(t, testCluster.Create(ctx, spec))
	require.NoError(t, testCluster.Up(ctx))
	return testCluster
}

// RunCommand runs the nerova command line, requires it to succeed and returns its standard output.
func RunCommand(t testing.TB, testCluster *cluster.Cluster, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	output, err := testCluster.RunCommand(ctx, arguments...)
	require.NoError(t, err, "nerova %s\n%s", strings.Join(arguments, " "), output)
	return string(output)
}

// TransferLeadership runs "nerova node transfer-leadership" for the named node. It repeats the command only while the
// leader refuses that node as unhealthy, which a stall of the node's disk or CPU can cause at any time.
func TransferLeadership(t testing.TB, testCluster *cluster.Cluster, profileFile, name string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	for {
		_, err := testCluster.RunCommand(ctx, "node", "transfer-leadership", name, "--profile", profileFile)
		if err == nil || !strings.Contains(err.Error(), "is not a healthy voter") {
			require.NoError(t, err)
			return
		}
		t.Log(err)
	}
}
