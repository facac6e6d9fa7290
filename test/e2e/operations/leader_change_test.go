package operations

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// transferLeadershipUnderLoad returns once target leads after a round of writer. A leader that stalls must lose its
// role, so the transfer is repeated after a stall: target has passed the role on because of a delay that it measured,
// or the attempt has lasted an election timeout.
func transferLeadershipUnderLoad(t *testing.T, testCluster *cluster.Cluster, target *cluster.Node, writer *load) {
	const (
		maxAttemptCount = 3
		electionTimeout = 500 * time.Millisecond // The company log's default.
		handoverMessage = "transferring leadership: this node "
		delayPattern    = "^(waits for its processors|has a slow disk|has a lossy or congested network|has an outdated state)"
	)
	readLog := func() string {
		data, err := os.ReadFile(target.LogFile)
		require.NoError(t, err)
		return string(data)
	}
	for range maxAttemptCount {
		startTime := time.Now()
		writer.waitForProgress() // No earlier stall of the leader lasts beyond it.
		earlierLog := readLog()
		clustertest.TransferLeadership(t, testCluster, target.Company.ProfileFile, target.Name)
		require.Greater(t, strings.Count(readLog(), "elected leader"), strings.Count(earlierLog, "no longer the leader"),
			"the command returned before %s led", target.Name)
		writer.waitForProgress()
		if getStatus(t, testCluster, target.Company).Leader == target.Name {
			return
		}
		newLog := strings.TrimPrefix(readLog(), earlierLog)
		reasons := strings.Split(newLog, handoverMessage)[1:]
		for _, reason := range reasons {
			require.Regexp(t, delayPattern, reason)
		}
		if len(reasons) == 0 {
			require.GreaterOrEqual(t, time.Since(startTime), electionTimeout,
				"%s lost the role without a stall:\n%s", target.Name, newLog)
		}
	}
	require.Failf(t, "the leadership does not stay", "%s lost it %d times", target.Name, maxAttemptCount)
}

func TestSharedWritesResumeWhenTheLeadersOfTwoCompaniesAreUnlisted(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1}), newTestContext(t)
	for _, company := range testCluster.Companies {
		added, err := testCluster.CreateNode(company.Name)
		require.NoError(t, err)
		require.NoError(t, testCluster.Start(ctx, added))
		settings, err := added.Company.Files.FindNode(added.Name)
		require.NoError(t, err)
		clustertest.RunCommand(t, testCluster, "node", "add", added.Name, settings.GetCompanyAddress(), "--wait",
			"--profile", company.ProfileFile)
		clustertest.TransferLeadership(t, testCluster, company.ProfileFile, added.Name)
	}
	for _, company := range testCluster.Companies {
		clustertest.Commit(t, clustertest.NewClient(t, company),
			client.Register(&client.Custody{Container: generateContainerNumber("TSTU")}))
	}
}

// refusingLeader reports a healthy follower, and yet refuses the first transfers, as after that follower has stalled.
type refusingLeader struct {
	nerovav1.UnimplementedLedgerServer
	nerovav1.UnimplementedAdminServer
	name         string
	requestCount atomic.Int64
}

const refusalCount = 2

func (l *refusingLeader) GetStatus(context.Context, *nerovav1.GetStatusRequest) (*nerovav1.NodeStatus, error) {
	return &nerovav1.NodeStatus{Node: l.name, Leader: l.name, Members: []*nerovav1.MemberStatus{
		{Name: l.name, Role: "leader"}, {Name: "other", Role: "follower"},
	}}, nil
}

func (l *refusingLeader) TransferLeadership(
	context.Context, *nerovav1.TransferLeadershipRequest,
) (*nerovav1.AdminResponse, error) {
	if l.requestCount.Add(1) <= refusalCount {
		return nil, status.Error(codes.FailedPrecondition, "cannot transfer leadership: no other voter is healthy")
	}
	return &nerovav1.AdminResponse{}, nil
}

func TestTransferLeadershipOutlastsAStallOfTheFollower(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.New(t)
	require.NoError(t, testCluster.Create(newTestContext(t), cluster.Spec{CompanyCount: 1, NodeCount: 1}))
	node := testCluster.ListNodes()[0]
	nodeConfig, err := config.Load(node.ConfigFile)
	require.NoError(t, err)
	certificate, err := tls.LoadX509KeyPair(nodeConfig.Keys.CertificateFile, nodeConfig.Keys.CertificateFile)
	require.NoError(t, err)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, leader := grpc.NewServer(grpc.Creds(credentials.NewServerTLSFromCert(&certificate))),
		&refusingLeader{name: node.Name}
	nerovav1.RegisterLedgerServer(server, leader)
	nerovav1.RegisterAdminServer(server, leader)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()

	profile, profileFile := *node.Company.Profile, filepath.Join(t.TempDir(), "profile.toml")
	profile.Nodes = []client.Node{{Name: node.Name, GRPCAddress: listener.Addr().String()}}
	require.NoError(t, profile.Save(profileFile))
	clustertest.RunCommand(t, testCluster, "node", "transfer-leadership", "--profile", profileFile)
	require.EqualValues(t, refusalCount+1, leader.requestCount.Load())
}
