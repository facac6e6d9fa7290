package operations

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// Both companies must approve, and the first has used 2,000 s of its quota.
func TestGovernanceDoesNotWaitForQuotaDebt(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1})
	debtor := testCluster.Companies[0]
	enactChange(t, testCluster, testCluster.Companies, "set", debtor.Name, "--quota", "1")
	earlier := []string{"container", "register", generateContainerNumber("TSTU"), "--request-id", "earlier"}
	runAs(t, testCluster, debtor, earlier...)
	registerFleet(t, debtor, 2000)

	later := []string{"container", "register", generateContainerNumber("TSTU")}
	require.Contains(t, tryAs(t, testCluster, debtor, append(later, "--timeout", "2s")...), "has used its quota")
	require.NoError(t, testCluster.Stop(newTestContext(t), debtor.Nodes...))
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), debtor.Nodes...))
	require.Contains(t, tryAs(t, testCluster, debtor, append(later, "--timeout", "2s")...), "has used its quota")
	runAs(t, testCluster, debtor, earlier...)
	enactChange(t, testCluster, testCluster.Companies, "set", debtor.Name, "--quota", "1000")
	runAs(t, testCluster, debtor, later...)
}

// The byte quota covers one request in 3 s.
func TestGovernanceDoesNotWaitForTheByteQuota(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	live, stopped := testCluster.Companies[:3], testCluster.Companies[3]
	sender := live[1]
	waitForPosition(t, sender, enactChange(t, testCluster, live, "set", sender.Name, "--byte-quota", "10000"))
	require.NoError(t, testCluster.Kill(newTestContext(t), stopped.Nodes...))
	body := fmt.Sprintf(
		`{"timeout_ms": 1, "transactions": [{"call": {"contract": "custody", "shared": true, "payload": %q}}]}`,
		base64.StdEncoding.EncodeToString(make([]byte, 30_000)))
	submitRequest := func() int {
		return clustertest.RequestHTTP(t, sender.Nodes[0], sender.Profile.Token, "/v1/submit", body).StatusCode
	}
	waitUntil(t, "the sender refuses a request", func() bool { return submitRequest() == http.StatusTooManyRequests })
	runAs(t, testCluster, sender, "governance", "remove-company", stopped.Name, "--fault-count", "0", "--timeout", "60s")
}
