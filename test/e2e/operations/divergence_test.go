package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// corruptFirstContainer restarts node with one bit of its container table changed, under valid checksums.
func corruptFirstContainer(t *testing.T, testCluster *cluster.Cluster, node *cluster.Node) {
	require.NoError(t, testCluster.Stop(newTestContext(t), node))
	nodeConfig, err := config.Load(node.ConfigFile)
	require.NoError(t, err)
	secret, err := nodeConfig.LoadCompanySecret()
	require.NoError(t, err)
	directory := filepath.Join(node.DataDirectory, "ledger")
	opened, err := storage.Open(vfs.Default, directory, storage.Options{Secret: ledger.NewSecret(secret)})
	require.NoError(t, err)
	lane := opened.GetLane(storage.SharedChain)
	require.NoError(t, sharedlane.LoadContainerTable(lane.State, nil))
	table := lane.State.GetResidentTable()
	row, err := table.TakeSnapshot().ReadPage(nil, 0)
	require.NoError(t, err)
	row[len(row)-1] ^= 1
	table.Put(row)
	require.NoError(t, lane.BeginFlush(lane.GetMetadata()).Commit())
	require.NoError(t, opened.Close())
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), node))
}

// requestStateCommitment asks for a receipt that needs a new point.
func requestStateCommitment(t *testing.T, testCluster *cluster.Cluster, company *cluster.Company) {
	runAs(t, testCluster, company, "receipt", "get", "--container", registerFleet(t, company, 1))
}

func TestCompanyWithADifferentSharedStateStopsAnsweringFromIt(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	intact, corrupt := testCluster.Companies[0], testCluster.Companies[3]
	container := registerFleet(t, corrupt, 1)
	corruptFirstContainer(t, testCluster, corrupt.Nodes[0])
	requestStateCommitment(t, testCluster, intact)
	waitUntil(t, "the read is refused", func() bool {
		output := tryAs(t, testCluster, corrupt, "container", "show", container, "--timeout", "500ms")
		return strings.Contains(output, "n - f companies certified")
	})
	runAs(t, testCluster, corrupt, "record", "put", "booking", "1")
}

func TestNodeWithADifferentSharedStateRepairsItself(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	company := testCluster.Companies[0]
	container := registerFleet(t, company, 1)
	follower, err := company.WaitForRole(newTestContext(t), "follower")
	require.NoError(t, err)
	runAs(t, testCluster, company, "container", "show", container, "--node", follower.Name)
	corruptFirstContainer(t, testCluster, follower)
	requestStateCommitment(t, testCluster, company)
	waitUntil(t, "the node is repaired", func() bool {
		log, _ := os.ReadFile(follower.LogFile)
		output := tryAs(t, testCluster, company, "audit", "--node", follower.Name, "--genesis",
			testCluster.GetGenesisFile())
		return strings.Contains(string(log), "n - f companies certified") && strings.HasSuffix(output, "<nil>")
	})
}
