package operations

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestNodeProvesAnOfferOfRuleVersion1(t *testing.T) {
	t.Parallel()
	clustertest.RunFromRuleVersion(t, consortium.RuleVersion3, testOfferOfRuleVersion1)
}

func testOfferOfRuleVersion1(t *testing.T, ruleVersion int) {
	t.Parallel()
	testCluster := clustertest.New(t)
	ctx := newTestContext(t)
	spec := cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: consortium.RuleVersion1}
	require.NoError(t, testCluster.Create(ctx, spec))
	require.NoError(t, testCluster.Up(ctx))
	newClient := func(index int) *client.Client { return clustertest.NewClient(t, testCluster.Companies[index]) }
	carrier, port, customs := newClient(0), newClient(2), newClient(3)
	const number = "CSQU3054383"
	clustertest.Commit(t, port, client.Revoke(&client.Custody{Company: "carrier1"}))
	clustertest.Commit(t, carrier, client.Register(&client.Custody{Container: number}),
		client.Handoff(&client.Custody{Container: number, To: "port1", EventType: "DISC"}))

	upgradeRules(t, testCluster)
	enactChange(t, testCluster, testCluster.Companies[:3], "upgrade-rules", "--allow-draft",
		"--rule-version", strconv.Itoa(ruleVersion))
	hold := clustertest.Commit(t, customs, client.Hold(&client.Custody{Container: number}))
	runAs(t, testCluster, testCluster.Companies[2], "agreement", "list", "--minimum-position", hold.Position)
	require.Equal(t, "accepted", clustertest.Commit(t, port, client.Accept(&client.Custody{Container: number})).Action)
}
