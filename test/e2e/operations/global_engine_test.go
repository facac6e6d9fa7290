package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestGlobalEngineChangesUnderLoadWhileACompanyIsDown(t *testing.T) {
	t.Parallel()
	spec := cluster.Spec{CompanyCount: 5, NodeCount: 1}
	o := &outage{clustertest.Start(t, spec), t, t.TempDir()}
	ctx, origin, absent := newTestContext(t), o.Companies[0], o.Companies[4]
	writer := startLoad(t, origin.ProfileFile, o.Companies[1].Name)
	require.NoError(t, o.Kill(ctx, absent.Nodes...))
	position := enactChange(t, o.Cluster, o.Companies[:4], "set-engine", "fastbft")
	o.requireOutput(origin, "fastbft with 5 companies", "governance", "show")
	o.requireOutput(origin, "fastbft needs n >= 4f + 1", "governance", "remove-company", absent.Name)
	o.requireOutput(origin, "expected pbft or fastbft", "governance", "set-engine", "raft")
	o.requireOutput(origin, "already has this change", "governance", "set-engine", "fastbft")
	writer.waitForProgress()

	// Every quorum now needs the company whose stored votes are those of pbft.
	require.NoError(t, o.StartAndWait(ctx, absent.Nodes...))
	require.NoError(t, o.Kill(ctx, o.Companies[3].Nodes...))
	o.registerContainer(origin)
	enactChange(t, o.Cluster, []*cluster.Company{origin, o.Companies[1], o.Companies[2], absent}, "set-engine", "pbft")
	o.requireOutput(absent, "pbft with 5 companies", "governance", "show")
	require.NoError(t, o.StartAndWait(ctx, o.Companies[3].Nodes...))
	writer.verify(o.ListNodes()...)
	verifyReceipt(t, o.Cluster, absent, position)
	o.runAs(absent, "audit", "--genesis", o.GetGenesisFile())
}

func TestFourCompaniesLeaveFastBFTAtTheUpgradeToRuleVersion4(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.New(t), t, t.TempDir()}
	ctx := newTestContext(t)
	require.NoError(t, o.Create(ctx, cluster.Spec{
		CompanyCount: 4, NodeCount: 1, GlobalEngine: "fastbft", RuleVersion: consortium.RuleVersion3,
	}))
	require.NoError(t, o.Up(ctx))
	origin := o.Companies[0]
	writer := startLoadBeforeUpgrade(t, origin.ProfileFile, o.Companies[1].Name)
	enactChange(t, o.Cluster, o.Companies[:3], "upgrade-rules")
	o.waitForStatusText(origin, "epoch 1")
	o.requireOutput(origin, "pbft with 4 companies", "governance", "show")
	o.requireOutput(origin, "fastbft needs n >= 4f + 1", "governance", "set-engine", "fastbft")
	writer.verify(o.ListNodes()...)
	o.runAs(origin, "audit", "--genesis", o.GetGenesisFile())

	arguments := []string{
		"genesis", "create", "--name", "second", "--global-engine", "fastbft", "--output", o.getPath("genesis.json"),
	}
	for _, company := range o.Companies {
		arguments = append(arguments, getMemberFile(company))
	}
	_, err := o.RunCommand(ctx, arguments...)
	require.ErrorContains(t, err, "fastbft needs n >= 4f + 1")
}
