package stallbench

import (
	"flag"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var connectionCount = flag.Int("connections", 0, "connections of the generator in BenchmarkFailover; 0 batches writes")

// BenchmarkFailover injects faults in turn into one cluster under load. Each has its own company, because a fault can
// change the timeouts or the preferred leader.
func BenchmarkFailover(b *testing.B) {
	s, ctx := startSandbox(b), b.Context()
	require.GreaterOrEqual(b, len(s.Companies), 7, "-companies must tolerate two faulty proposers")
	defer s.startLoad(30*time.Second, "--connections", strconv.Itoa(*connectionCount))()
	time.Sleep(2 * time.Second)
	measureFault := func(name string, companies []*cluster.Company, duration time.Duration, injectFault func() error) {
		b.Run(name, func(b *testing.B) {
			reportMetrics := sandbox{s.Cluster, b}.startProbes(companies, 5*time.Millisecond)
			time.Sleep(500 * time.Millisecond)
			faultTime := time.Now()
			require.NoError(b, injectFault())
			time.Sleep(duration)
			reportMetrics(faultTime)
		})
	}
	findNode := func(companyIndex int, role string) *cluster.Node {
		node, err := s.Companies[companyIndex].WaitForRole(ctx, role)
		require.NoError(b, err)
		return node
	}
	measureFault("Transfer", s.Companies[2:3], time.Second, func() error {
		clustertest.TransferLeadership(b, s.Cluster, s.Companies[2].ProfileFile, findNode(2, "follower").Name)
		return nil
	})
	measureFault("Killed", s.Companies[3:4], time.Second, func() error { return s.Kill(ctx, findNode(3, "leader")) })
	measureFault("Silent", s.Companies[4:5], 2*time.Second, func() error { return s.Pause(findNode(4, "leader")) })
	measureFault("Slow", s.Companies[5:6], 5*time.Second, func() error {
		// A slow disk would delay nothing, because the followers form a majority.
		leader := []*cluster.Node{findNode(5, "leader")}
		return s.SetDelay(ctx, leader, s.ListOtherNodes(leader), 50*time.Millisecond)
	})
	measureFault("TwoProposers", s.Companies[2:], 3*time.Second, func() error {
		status, err := clustertest.NewClient(b, s.Companies[2]).GetStatus(ctx)
		require.NoError(b, err)
		require.Equal(b, s.Companies[0].Name, status.Proposer)
		return s.Pause(slices.Concat(s.Companies[0].Nodes, s.Companies[1].Nodes)...)
	})
}
