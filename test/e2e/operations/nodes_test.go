package operations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/history"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const drainTimeoutMessage = "the drain timed out"

var localEngines = []string{"raft", "paxos"}

type statusOutput struct {
	Leader      string `json:"leader"`
	StallReason string `json:"stall_reason"`
	Epoch       int    `json:"epoch"`
	Members     []struct {
		Name    string `json:"name"`
		IsVoter bool   `json:"voter"`
	} `json:"members"`
}

func getStatus(t *testing.T, testCluster *cluster.Cluster, company *cluster.Company) statusOutput {
	t.Helper()
	return runJSON[statusOutput](t, testCluster, "status", "--profile", company.ProfileFile)
}

// runOnEachEngine runs test on one company of nodeCount nodes.
func runOnEachEngine(t *testing.T, nodeCount int, test func(*testing.T, *cluster.Cluster)) {
	t.Parallel()
	for _, engine := range localEngines {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			test(t, clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: nodeCount, LocalEngines: []string{engine}}))
		})
	}
}

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 3, LocalEngines: localEngines})
	writer := startLoad(t, testCluster.Companies[0].ProfileFile, "carrier2")
	for _, node := range testCluster.ListNodes() {
		pid := node.GetPID()
		clustertest.RunCommand(t, testCluster, "cluster", "fault", "restart", node.Name, "--dir", testCluster.Directory)
		require.NotContains(t, []int{0, pid}, node.GetPID())
		writer.waitForProgress()
	}
	writer.verify(testCluster.ListNodes()...)
}

func TestGrowShrinkAndReplaceUnderLoad(t *testing.T) {
	runOnEachEngine(t, 5, func(t *testing.T, testCluster *cluster.Cluster) {
		ctx, profileFile := newTestContext(t), testCluster.Companies[0].ProfileFile
		writer := startLoad(t, profileFile, "")
		runNodeCommand := func(arguments ...string) {
			clustertest.RunCommand(t, testCluster, slices.Concat([]string{"node", "--profile", profileFile}, arguments)...)
			writer.waitForProgress()
		}
		startNewNode := func() (name, address string) {
			node, err := testCluster.CreateNode("carrier1")
			require.NoError(t, err)
			require.NoError(t, testCluster.Start(ctx, node))
			settings, err := node.Company.Files.FindNode(node.Name)
			require.NoError(t, err)
			return node.Name, settings.GetCompanyAddress()
		}
		listVoters := func() (nodes []*cluster.Node) {
			for _, member := range getStatus(t, testCluster, testCluster.Companies[0]).Members {
				require.True(t, member.IsVoter)
				selected, err := testCluster.SelectNodes(ctx, member.Name)
				require.NoError(t, err)
				nodes = append(nodes, selected...)
			}
			return nodes
		}

		for range 2 {
			name, address := startNewNode()
			runNodeCommand("add", name, address, "--wait")
		}
		require.Len(t, listVoters(), 7)

		transferLeadershipUnderLoad(t, testCluster, testCluster.Companies[0].Nodes[0], writer)
		runNodeCommand("remove", "carrier1-node1") // the leader
		runNodeCommand("remove", "carrier1-node2")
		require.Len(t, listVoters(), 5)

		clustertest.RunCommand(t, testCluster, "cluster", "fault", "kill", "carrier1-node3", "--dir", testCluster.Directory)
		name, address := startNewNode()
		runNodeCommand("replace", "carrier1-node3", name, address)
		require.Len(t, listVoters(), 5)
		require.True(t, slices.ContainsFunc(listVoters(), func(node *cluster.Node) bool { return node.Name == name }))
		clustertest.TransferLeadership(t, testCluster, profileFile, name)
		writer.waitForProgress()
		require.Len(t, listVoters(), 5)

		_, err := testCluster.RunCommand(ctx, "node", "remove", "absent", "--profile", profileFile)
		require.ErrorContains(t, err, "expected one of the members")
		writer.verify(listVoters()...)
	})
}

func TestNodeCommandsWaitForAnElection(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}), newTestContext(t)
	company := testCluster.Companies[0]
	for _, node := range company.Nodes {
		require.NoError(t, history.WaitUntilVoting(ctx, node))
	}
	require.NoError(t, testCluster.Kill(ctx, company.Nodes[1:]...))
	waitUntil(t, "the company has no leader", func() bool { return getStatus(t, testCluster, company).Leader == "" })

	var transfer errgroup.Group
	transfer.Go(func() error {
		_, err := testCluster.RunCommand(ctx, "node", "transfer-leadership", "--profile", company.ProfileFile)
		return err
	})
	require.Contains(t, getStatus(t, testCluster, company).StallReason, "no leader")
	require.NoError(t, testCluster.StartAndWait(ctx, company.Nodes[1:]...))
	require.NoError(t, transfer.Wait())
}

func TestTransferLeadershipWaitsForAHealthyFollower(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}), newTestContext(t)
	profileFile := testCluster.Companies[0].ProfileFile
	_, err := testCluster.RunCommand(ctx, "node", "transfer-leadership", "--profile", profileFile)
	require.ErrorContains(t, err, "no healthy follower")

	// With this disk, the new node catches up later than the leader itself waits for a successor.
	added, err := testCluster.CreateNode("carrier1")
	require.NoError(t, err)
	require.NoError(t, testCluster.SetDiskDelay(ctx, 50*time.Millisecond, added))
	settings, err := added.Company.Files.FindNode(added.Name)
	require.NoError(t, err)
	clustertest.RunCommand(t, testCluster, "node", "add", added.Name, settings.GetCompanyAddress(),
		"--profile", profileFile)
	require.NoError(t, testCluster.Start(ctx, added))
	clustertest.RunCommand(t, testCluster, "node", "transfer-leadership", "--profile", profileFile)
	// The status could be too late, because a leader with that disk transfers the leadership back after a second.
	log, err := os.ReadFile(added.LogFile)
	require.NoError(t, err)
	require.Contains(t, string(log), `"msg":"elected leader"`)
}

func TestTransferLeadershipFromALeaderThatIsNotInTheProfile(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}), newTestContext(t)
	company := testCluster.Companies[0]
	for _, node := range company.Nodes {
		require.NoError(t, history.WaitUntilVoting(ctx, node))
	}
	clustertest.TransferLeadership(t, testCluster, company.ProfileFile, "carrier1-node1")
	profile, err := company.Profile.SelectNode("carrier1-node3")
	require.NoError(t, err)
	profileFile := filepath.Join(t.TempDir(), "profile.toml")
	require.NoError(t, profile.Save(profileFile))
	clustertest.RunCommand(t, testCluster, "node", "transfer-leadership", "--profile", profileFile)
	require.NotEqual(t, "carrier1-node1", getStatus(t, testCluster, company).Leader)
}

func TestStopOfAllNodesDoesNotReachTheDrainTimeout(t *testing.T) {
	runOnEachEngine(t, 3, func(t *testing.T, testCluster *cluster.Cluster) {
		for range 3 { // The order in which the nodes stop is random.
			require.NoError(t, testCluster.Up(newTestContext(t)))
			require.NoError(t, testCluster.Down(newTestContext(t)))
			for _, node := range testCluster.ListNodes() {
				require.NotContains(t, node.ReadLogTail(), drainTimeoutMessage)
			}
		}
	})
}

func TestStopOfARemovedNodeDoesNotReachTheDrainTimeout(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 3}), newTestContext(t)
	company := testCluster.Companies[0]
	for _, node := range company.Nodes {
		require.NoError(t, history.WaitUntilVoting(ctx, node))
	}
	follower, err := company.WaitForRole(ctx, "follower")
	require.NoError(t, err)
	profile, err := company.Profile.SelectNode(follower.Name)
	require.NoError(t, err)
	sender, err := client.New(profile, client.Options{})
	require.NoError(t, err)
	defer sender.Close()

	// Without the other company, the registration stays open on the follower.
	require.NoError(t, testCluster.Kill(ctx, testCluster.Companies[1].Nodes...))
	requestID, registration := client.NewRequestID(),
		client.Register(&client.Custody{Container: generateContainerNumber("TSTU")})
	require.NoError(t,
		sender.SubmitAsync(requestID, []*nerovav1.Transaction{registration}, func(*nerovav1.SubmitResponse, error) {}))
	waitUntil(t, "the request is in the company log", func() bool {
		_, err := sender.GetRequest(ctx, &nerovav1.GetRequestRequest{RequestId: requestID})
		return err == nil
	})
	clustertest.RunCommand(t, testCluster, "node", "remove", follower.Name, "--profile", company.ProfileFile)
	require.NoError(t, testCluster.Stop(ctx, follower))
	require.NotContains(t, follower.ReadLogTail(), drainTimeoutMessage)
}

func TestBareMajorityAfterRebootWaitsForVouch(t *testing.T) {
	runOnEachEngine(t, 3, func(t *testing.T, testCluster *cluster.Cluster) {
		ctx, company := newTestContext(t), testCluster.Companies[0]
		clustertest.RunCommand(t, testCluster, "record", "put", "key", "value", "--profile", company.ProfileFile)
		clustertest.RunCommand(t, testCluster, "cluster", "fault", "power-loss", "all", "--dir", testCluster.Directory)
		majority := company.Nodes[:2]
		require.NoError(t, testCluster.Start(ctx, majority...))
		for _, node := range majority {
			waitUntil(t, "the node answers", func() bool { return node.GetStatus(ctx).Role == "recovering" })
		}
		reason := getStatus(t, testCluster, company).StallReason
		require.Contains(t, reason, "vouch")
		require.Contains(t, reason, "carrier1-node3")

		_, err := testCluster.RunCommand(ctx, "node", "vouch", majority[0].Name, "--profile", company.ProfileFile)
		require.ErrorContains(t, err, "--disk-is-current")
		for _, node := range majority {
			clustertest.RunCommand(t, testCluster, "node", "vouch", node.Name, "--disk-is-current", "--profile",
				company.ProfileFile)
		}
		require.NoError(t, testCluster.StartAndWait(ctx, majority...))
		require.Contains(t,
			clustertest.RunCommand(t, testCluster, "record", "get", "key", "--profile", company.ProfileFile), "value")
	})
}

func TestEachNodeFaultHealsUnderLoad(t *testing.T) {
	runOnEachEngine(t, 3, func(t *testing.T, testCluster *cluster.Cluster) {
		writer := startLoad(t, testCluster.Companies[0].ProfileFile, "")
		runCluster := func(arguments ...string) {
			clustertest.RunCommand(t, testCluster,
				slices.Concat([]string{"cluster", "--dir", testCluster.Directory}, arguments)...)
		}
		runCluster("fault", "copy-disk", "all")
		for _, fault := range [][]string{
			{"kill"}, {"pause"}, {"partition"}, {"partition", "--one-way"}, {"slow-disk", "--delay", "1m"}, {"power-loss"},
			{"restore-disk"}, {"wipe"},
		} {
			t.Log("fault:", fault)
			runCluster(slices.Concat([]string{"fault"}, fault, []string{"carrier1/leader"})...)
			writer.waitForProgress()
			runCluster("fault", "clear")
			runCluster("up")
		}
		writer.verify(testCluster.ListNodes()...)

		runCluster("down")
		for _, node := range runJSON[struct{ Nodes []cluster.NodeStatus }](t, testCluster, "cluster", "status", "--dir",
			testCluster.Directory).Nodes {
			require.Equal(t, cluster.RoleDown, node.Role)
			require.Zero(t, node.PID)
		}
	})
}
