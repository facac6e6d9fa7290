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
	corruptStoppedNode(t, node)
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), node))
}

func corruptStoppedNode(t *testing.T, node *cluster.Node) {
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
	rows := table.TakeSnapshot()
	page, err := rows.ReadPage(nil, 0)
	require.NoError(t, err)
	row := page[:len(page)/rows.GetRowCount()]
	row[len(row)-1] ^= 1
	require.NoError(t, table.Put(row))
	require.NoError(t, lane.BeginFlush(lane.GetMetadata(), lane.State.KeepAttachments()...).Commit())
	require.NoError(t, opened.Close())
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
	waitForRepair(t, testCluster, follower)
}

// All three nodes restart after the first has discarded its ledger, and the second has an error that it cannot notice.
func TestRepairOfADifferentSharedStateCopiesNoWrongPeerAfterARestart(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	company := testCluster.Companies[0]
	repaired, wrong, intact := company.Nodes[0], company.Nodes[1], company.Nodes[2]
	clustertest.TrimLogs(t, testCluster, company.Nodes, func(node *cluster.Node) {
		runAs(t, testCluster, company, "record", "put", "trimmed", "1", "--node", node.Name)
	})
	// A file in place of the copy's directory makes each copy fail.
	obstacle := filepath.Join(repaired.DataDirectory, "ledger", "incoming")
	require.NoError(t, os.WriteFile(obstacle, nil, 0o600))
	require.NoError(t, testCluster.Stop(newTestContext(t), wrong))
	corruptNodes(t, testCluster, repaired)
	transferLeadershipTo(t, testCluster, intact)
	requestStateCommitment(t, testCluster, company)
	waitUntil(t, "the copy fails", func() bool {
		log, _ := os.ReadFile(repaired.LogFile)
		return strings.Contains(string(log), "state restore failed")
	})
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), wrong))
	require.NoError(t, testCluster.Stop(newTestContext(t), company.Nodes...))
	corruptStoppedNode(t, wrong)
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), wrong, intact))
	transferLeadershipTo(t, testCluster, intact) // The leader is the last source.

	require.NoError(t, os.Remove(obstacle))
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), repaired))
	runAs(t, testCluster, company, "audit", "--node", repaired.Name, "--genesis", testCluster.GetGenesisFile())
}

func waitForRepair(t *testing.T, testCluster *cluster.Cluster, node *cluster.Node) {
	t.Helper()
	waitUntil(t, node.Name+" is repaired", func() bool {
		log, _ := os.ReadFile(node.LogFile)
		output := tryAs(t, testCluster, node.Company, "audit", "--node", node.Name, "--genesis",
			testCluster.GetGenesisFile())
		return strings.Contains(string(log), "n - f companies certified") && strings.HasSuffix(output, "<nil>")
	})
}

// startThreeNodeParticipant returns a cluster with one voter of one node, and its participant.
func startThreeNodeParticipant(t *testing.T) (*cluster.Cluster, *cluster.Company) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	testCluster.Spec.NodeCount = 3
	participant, err := testCluster.CreateCompany(newTestContext(t), "forwarder1")
	require.NoError(t, err)
	admission := runJSON[governanceOutput](t, testCluster, "governance", "add-company", "--participant",
		getMemberFile(participant), "--wait", "1m", "--profile", testCluster.Companies[0].ProfileFile)
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), participant.Nodes...))
	waitForPosition(t, participant, admission.Position)
	return testCluster, participant
}

// corruptNodes registers a container, and corrupts its row on each of nodes.
func corruptNodes(t *testing.T, testCluster *cluster.Cluster, nodes ...*cluster.Node) (container string) {
	company := nodes[0].Company
	container = registerFleet(t, company, 1)
	for _, node := range nodes {
		runAs(t, testCluster, company, "container", "show", container, "--node", node.Name)
		corruptFirstContainer(t, testCluster, node)
	}
	return container
}

func transferLeadershipTo(t *testing.T, testCluster *cluster.Cluster, node *cluster.Node) {
	waitUntil(t, node.Name+" leads", func() bool {
		tryAs(t, testCluster, node.Company, "node", "transfer-leadership", node.Name)
		leader, err := node.Company.WaitForRole(newTestContext(t), "leader")
		return err == nil && leader.Name == node.Name
	})
}

func TestLeaderWithADifferentSharedStateRepairsItself(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCounts: []int{1, 1, 1, 3}})
	leader := testCluster.Companies[3].Nodes[0]
	corruptNodes(t, testCluster, leader)
	transferLeadershipTo(t, testCluster, leader)
	requestStateCommitment(t, testCluster, testCluster.Companies[0])
	waitForRepair(t, testCluster, leader)
}

func TestParticipantWithADifferentSharedStateRepairsItself(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ corruptCount, leaderIndex int }{
		"follower":            {corruptCount: 1, leaderIndex: 2},
		"leader and follower": {corruptCount: 2, leaderIndex: 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testCluster, participant := startThreeNodeParticipant(t)
			corrupt := participant.Nodes[:testCase.corruptCount]
			corruptNodes(t, testCluster, corrupt...)
			transferLeadershipTo(t, testCluster, participant.Nodes[testCase.leaderIndex])
			requestStateCommitment(t, testCluster, testCluster.Companies[0])
			for _, node := range corrupt {
				waitForRepair(t, testCluster, node)
			}
			registerFleet(t, participant, 1)
		})
	}
}

func TestParticipantWithoutAnIntactSharedStateDiscardsNoLedger(t *testing.T) {
	t.Parallel()
	testCluster, participant := startThreeNodeParticipant(t)
	container := corruptNodes(t, testCluster, participant.Nodes...)
	requestStateCommitment(t, testCluster, testCluster.Companies[0])
	for _, node := range participant.Nodes {
		waitUntil(t, node.Name+" refuses the read", func() bool {
			output := tryAs(t, testCluster, participant, "container", "show", container, "--node", node.Name,
				"--timeout", "500ms")
			return strings.Contains(output, "n - f companies certified")
		})
	}
	runAs(t, testCluster, participant, "record", "put", "booking", "1")
	for _, node := range participant.Nodes {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		require.NotContains(t, string(log), "the storage is damaged")
	}
}
