package operations

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestCustodyContinuesThroughAnUpgradeAKeyRotationAndARestart(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: 1})
	companies := testCluster.Companies
	carrier, port := companies[0], companies[2]
	run := func(company *cluster.Company, commandLine string) string {
		return tryAs(t, testCluster, company, strings.Fields(commandLine)...)
	}
	// commit returns the position of the command's entry, once both parties have it.
	commit := func(company *cluster.Company, commandLine string) string {
		position := strings.Fields(runAs(t, testCluster, company, strings.Fields(commandLine)...))[1]
		for _, party := range []*cluster.Company{carrier, port} {
			runAs(t, testCluster, party, "agreement", "list", "--minimum-position", position)
		}
		return position
	}
	formatAge := func(age time.Duration) string { return time.Now().Add(-age).Format(time.RFC3339) }

	handoff := "container handoff CSQU3054383 --to port1 --seal S1 --event-time " + formatAge(48*time.Hour)
	commit(carrier, "container register CSQU3054383")
	commit(carrier, "container register NRVU0000002")
	firstPosition := commit(carrier, handoff+" --request-id first")
	commit(port, "container handoff CSQU3054383 --to carrier1 --event-time "+formatAge(24*time.Hour))
	require.Contains(t, run(port, "container receive CSQU3054383"), "runs rule version 1")

	upgradeRules(t, testCluster)
	require.Equal(t, firstPosition, commit(carrier, handoff+" --request-id first"))
	// This needs a proof under a certificate of the new epoch.
	proposal := commit(carrier, "container correct CSQU3054383 --seal S2 --reference "+firstPosition)
	commit(port, "container confirm-correction CSQU3054383 --reference "+proposal)
	require.Contains(t, run(carrier, handoff), "stale_event")
	verifyReceipt(t, testCluster, port, "--container=NRVU0000002")

	clustertest.RunCommand(t, testCluster, "company", "rotate-key", "--kind", "encryption", "--dir",
		port.Files.Directory)
	enactChange(t, testCluster, companies[:3], "update-company", port.Files.GetPath(founding.MemberFileName))
	commit(carrier, "container handoff CSQU3054383 --to port1 --seal S3")
	for range 2 {
		require.Regexp(t, "(?s)corrected by .* seal S2.* seal S3", run(port, "container history CSQU3054383"))
		require.NotRegexp(t, "seal S[23]", run(companies[1], "container history CSQU3054383"))
		verifyReceipt(t, testCluster, port, "--container=CSQU3054383")
		require.NoError(t, testCluster.RestartInTurn(newTestContext(t), port.Nodes...))
	}
	runAs(t, testCluster, port, "audit", "--genesis", testCluster.GetGenesisFile())
}

func TestCompanyThatMissedTheUpgradePublishesNoDetails(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: 1})
	ctx, late := newTestContext(t), testCluster.Companies[3]
	require.NoError(t, testCluster.Partition(ctx, late.Nodes, testCluster.ListOtherNodes(late.Nodes)))
	upgradeRules(t, testCluster)

	const body = `{"timeout_ms": 100, "transactions": [{"register": {"container": "CSQU3054383", "seals": ["S1"]}}]}`
	response := clustertest.RequestHTTP(t, late.Nodes[0], late.Profile.Token, "/v1/submit", body)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, response.Body)
	registration := client.Register(&client.Custody{Container: "CSQU3054383", Seals: []string{"S1"}})
	pending := clustertest.NewClient(t, late).Start(ctx, registration)
	require.NoError(t, testCluster.ClearFaults(ctx, testCluster.ListNodes()...))
	result, err := pending.Wait()
	require.NoError(t, err)
	require.Contains(t, runAs(t, testCluster, testCluster.Companies[0],
		"container", "history", "CSQU3054383", "--minimum-position", result.Position), "[confidential]")
}

// upgradeRules makes the first three companies activate rule version 2.
func upgradeRules(t *testing.T, testCluster *cluster.Cluster) {
	arguments := []string{"upgrade-rules"}
	for _, company := range testCluster.Companies {
		arguments = append(arguments, company.Files.GetPath(founding.MemberFileName))
	}
	enactChange(t, testCluster, testCluster.Companies[:3], arguments...)
}
