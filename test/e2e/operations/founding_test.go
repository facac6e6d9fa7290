package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestFoundingCommands(t *testing.T) {
	t.Parallel()
	runner, ctx := clustertest.New(t), newTestContext(t)
	genesisFile := filepath.Join(t.TempDir(), "genesis.json")
	arguments := []string{"genesis", "create", "--name", "freight", "--output", genesisFile}
	var directory string
	for _, name := range []string{"carrier1", "carrier2", "port1", "customs1"} {
		directory = filepath.Join(t.TempDir(), name)
		clustertest.RunCommand(t, runner, "company", "init", name, "--dir", directory, "--node", "node1=127.0.0.1")
		arguments = append(arguments, filepath.Join(directory, "member.json"))
	}
	id := runJSON[struct{ ID string }](t, runner, arguments...).ID
	require.Contains(t, clustertest.RunCommand(t, runner, "genesis", "show", genesisFile),
		"4 companies, of which 1 may misbehave")

	bootstrap := []string{"node", "bootstrap", "--config", filepath.Join(directory, "node1", "node.toml")}
	_, err := runner.RunCommand(ctx, bootstrap...)
	require.ErrorContains(t, err, "genesis_file")
	_, err = runner.RunCommand(ctx, "company", "join", genesisFile, "--dir", directory, "--id", "0"+id)
	require.ErrorContains(t, err, "has ID "+id)
	clustertest.RunCommand(t, runner, "company", "join", genesisFile, "--dir", directory, "--id", id)
	clustertest.RunCommand(t, runner, bootstrap...)

	require.NoError(t, os.RemoveAll(filepath.Join(directory, "node1", "data")))
	_, err = runner.RunCommand(ctx, bootstrap...)
	require.ErrorContains(t, err, "already founded")
}

func TestClusterUpRefusesInvalidInput(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.New(t), newTestContext(t)
	requireError := func(expected string, arguments ...string) {
		t.Helper()
		_, err := testCluster.RunCommand(ctx, append([]string{"cluster", "--dir", testCluster.Directory}, arguments...)...)
		require.ErrorContains(t, err, expected)
	}
	requireError("no cluster found", "status")
	requireError("expected 1 to 100", "up", "--companies", "101")
	requireError("node count is 10", "up", "--nodes", "3,10")
	requireError("are 80 and 70 ms", "up", "--round-trips", "0,80/70,0")
	requireError("has 1 values, expected 2", "up", "--round-trips", "0,80/80")
	requireError(`global_engine is "pfbt"`, "up", "--companies", "1", "--global-engine", "pfbt")
	requireError(`local_engine is "rft"`, "up", "--companies", "1", "--local-engine", "rft")

	// The failures have left the directory empty.
	require.NoError(t, testCluster.Create(ctx, cluster.Spec{CompanyCount: 1, NodeCount: 1}))
	requireError("created with --nodes 1", "up", "--nodes", "3")
	requireError(`target is "port9"`, "fault", "kill", "port9")
	requireError(`mode is "lie"`, "fault", "byzantine", "carrier1", "--mode", "lie")
	requireError("unknown command", "falt")
}

// resetNode gives a stopped node the directory that it had before its bootstrap.
func resetNode(t *testing.T, node *cluster.Node) {
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(node.ConfigFile), "node.bootstrapped")))
}

func TestConcurrentBootstrapsFoundACompany(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.New(t), newTestContext(t)
	require.NoError(t, testCluster.Create(ctx, cluster.Spec{CompanyCount: 1, NodeCount: 5}))
	var bootstraps errgroup.Group
	for _, node := range testCluster.ListNodes() {
		resetNode(t, node)
		bootstraps.Go(func() error {
			_, err := testCluster.RunCommand(ctx, "node", "bootstrap", "--config", node.ConfigFile)
			return err
		})
	}
	require.NoError(t, bootstraps.Wait())
	require.NoError(t, testCluster.Up(ctx))
	clustertest.Commit(t, clustertest.NewClient(t, testCluster.Companies[0]), client.Put("a", nil))
}

func TestBootstrapOfACopiedNodeDirectoryNeverCreatesALog(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}), newTestContext(t)
	company := testCluster.Companies[0]
	clustertest.Commit(t, clustertest.NewClient(t, company), client.Put("a", nil))

	// The operator replaces the machine while the other nodes are down.
	node := company.Nodes[2]
	require.NoError(t, testCluster.Down(ctx))
	require.NoError(t, testCluster.CutPower(ctx, node))
	resetNode(t, node)
	_, err := testCluster.RunCommand(ctx, "node", "bootstrap", "--config", node.ConfigFile, "--timeout", "500ms")
	require.ErrorContains(t, err, "did not answer (carrier1-node1, carrier1-node2)")
	require.NoDirExists(t, node.DataDirectory)

	require.NoError(t, testCluster.StartAndWait(ctx, company.Nodes[:2]...))
	require.Contains(t, clustertest.RunCommand(t, testCluster, "node", "bootstrap", "--config", node.ConfigFile),
		"running already")
	require.NoDirExists(t, node.DataDirectory)
	require.NoError(t, testCluster.StartAndWait(ctx, node))
	require.Equal(t, 200, clustertest.RequestHTTP(t, node, company.Profile.Token, "/v1/records/a", "").StatusCode)
}
