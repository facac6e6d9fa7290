package console_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestFailedCompaniesAndStalledWritesAreShown(t *testing.T) {
	members := startConsortium(t)
	testCluster, companies := members.cluster, members.cluster.Companies
	tab := signIn(t, companies[0], "#/health")
	tab.waitForText("#companies .proposer", "proposer")
	tab.waitForText("#figures", "/s")
	tab.waitForText("#evidence", "None is recorded")

	statements := clustertest.SignEvidence(t, testCluster, companies[1])
	commitTransaction(t, members.carrier, client.Call(evidence.Name, statements, true))
	tab.waitForText("#figures", "median")
	tab.waitForText("#evidence", "carrier2 signed conflicting messages")
	require.NoError(t, testCluster.Kill(t.Context(), companies[1].Nodes...))
	tab.waitForText("#companies li", "carrier2● unreachablesigned conflicting messages")

	require.NoError(t, testCluster.Kill(t.Context(), companies[3].Nodes...))
	members.carrier.Start(t.Context(), client.Register(&client.Custody{Container: containerNumber}))
	tab.waitForText("#companies li", "customs1● unreachable")
	tab.waitForText("#stall", "shared writes are waiting.Private records, such as bookings, can still be written")
	tab.waitForText("#stall", "The holders and holds shown here may be out of date")
	commitTransaction(t, members.carrier, client.Put("booking/1", []byte("1")))

	require.NoError(t, testCluster.Kill(t.Context(), companies[0].Nodes...))
	tab.waitForText("#problem", "This page is out of date. The node cannot be reached.")
	require.NoError(t, testCluster.Up(t.Context()))
	tab.waitForNoText(".alert", "")
}

func TestFailedNodesOfTheOwnCompanyAreShown(t *testing.T) {
	findBrowser(t)
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	nodes := testCluster.Companies[0].Nodes
	clustertest.TransferLeadership(t, testCluster, testCluster.Companies[0].ProfileFile, nodes[2].Name)
	tab := signIn(t, testCluster.Companies[0], "")

	require.NoError(t, testCluster.Kill(t.Context(), nodes[1]))
	tab.waitForText("#health-link", "to check")
	tab.activateByKeyboard("#health-link")
	tab.waitForText("#nodes li", nodes[1].Name+"● down")

	require.NoError(t, testCluster.Kill(t.Context(), nodes[2]))
	tab.waitForText("#stall", "This node cannot commit writes at present.Reading still works")
	tab.waitUntil(`(count) => document.querySelectorAll("#nodes .bad").length === count`, 2)
	tab.waitForText("#health-link", "2 to check")
	tab.submitSearch("shared:0")
	tab.waitForText("#entry h2", "shared:0: configuration")
}
