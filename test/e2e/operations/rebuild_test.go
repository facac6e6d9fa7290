package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// requireStateIsRebuilt deletes the contracts' rows of a company of one node, whose log does not reach back to them.
func (o *outage) requireStateIsRebuilt(company *cluster.Company, container string) {
	ctx, node := newTestContext(o.t), company.Nodes[0]
	o.runAs(company, "record", "put", "booking", "confirmed")
	require.NoError(o.t, o.RestartInTurn(ctx, node))
	time.Sleep(time.Second) // A node trims its log at most once in a heartbeat interval.
	o.runAs(company, "record", "put", "trimmed", "1")
	require.NoError(o.t, o.Stop(ctx, node))
	clustertest.RemoveStateFiles(o.t, node, "pls")

	require.NoError(o.t, o.StartAndWait(ctx, node))
	o.requireOutput(company, "confirmed", "record", "get", "booking")
	o.runAs(company, "container", "show", container)
	o.registerContainer(company)
	o.runAs(company, "audit", "--genesis", o.GetGenesisFile())
}

func TestStateIsRebuiltAfterAJoinFromASnapshot(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}), t, t.TempDir()}
	container := registerFleet(t, o.Companies[0], 1000)
	added := admitCompany(t, o.Cluster, o.Companies[:1], "port9")
	joinFromSnapshot(t, o.Cluster, added)
	o.requireStateIsRebuilt(added, container)
}

func TestStateIsRebuiltAfterARestoreAndAnOfflineRecovery(t *testing.T) {
	o := startWithBackups(t, "pbft")
	participants, restored := o.Companies[:3], o.Companies[0]
	require.NoError(t, o.Kill(newTestContext(t), o.ListNodes()...))
	for _, company := range participants {
		o.restoreBackup(company)
	}
	planArguments := o.prepareRecovery(participants)
	require.NoError(t, o.StartAndWait(newTestContext(t), o.ListOtherNodes(o.Companies[3].Nodes)...))
	o.runAs(restored, planArguments...)
	o.signAndApplyPlan(restored, participants)
	container, _ := o.registerContainer(restored)
	o.requireStateIsRebuilt(restored, container)
}
