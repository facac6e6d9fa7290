package operations

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestDeposedLeaderTakesNoBatchOfItsSuccessorForARollback(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 3}), t, t.TempDir()}
	ctx, company, holder := newTestContext(t), o.Companies[0], o.Companies[3]
	others := slices.Concat(o.Companies[1].Nodes, o.Companies[2].Nodes)
	o.registerContainer(company)

	// The restarted company reaches no quorum, so the rollback check of its leader stays open.
	require.NoError(t, o.Partition(ctx, company.Nodes, others))
	require.NoError(t, o.Kill(ctx, company.Nodes...))
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	leader, err := company.WaitForRole(ctx, cluster.RoleLeader)
	require.NoError(t, err)
	deposed := []*cluster.Node{leader}
	followers := slices.DeleteFunc(slices.Clone(company.Nodes), func(node *cluster.Node) bool { return node == leader })

	// holder hears only the deposed leader, and gets the successor's batches from the others.
	require.NoError(t, o.ClearFaults(ctx, followers...))
	require.NoError(t, o.Partition(ctx, followers, holder.Nodes))
	require.NoError(t, o.Partition(ctx, deposed, followers))
	require.NoError(t, o.Pause(leader))
	writer := startLoad(t, company.ProfileFile, o.Companies[1].Name)
	for range 20 { // holder keeps reporting them to the paused leader.
		writer.waitForProgress()
	}
	require.NoError(t, o.Resume(leader))
	waitForLogText(t, "no longer the leader", leader)

	require.NoError(t, o.ClearFaults(ctx, o.ListNodes()...))
	require.NoError(t, leader.WaitUntilReady(ctx))
	writer.verify(company.Nodes...)
}
