package e2e_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// The delay keeps the first leader's claim in the outbox while its successor starts.
func TestNewLeaderRepeatsNoStateClaimOfItsPredecessor(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 3}, useDefaultConfig)
	company, other := c.Companies[3], c.clients[c.Companies[0]]
	leader := c.findRole(company, cluster.RoleLeader)
	require.NoError(t, c.SetDelay(c.newContext(), company.Nodes, c.ListOtherNodes(company.Nodes), time.Second))
	c.commit(other, client.Register(&client.Custody{Container: provedContainer}))
	// A history receipt opens a point.
	clustertest.RunCommand(t, c.Cluster, "receipt", "get", "--container", provedContainer,
		"--output", filepath.Join(t.TempDir(), "receipt.json"), "--profile", c.Companies[0].ProfileFile)
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(c.listEntries(c.clients[company], nerovav1.View_PRIVATE, ""),
			func(entry *nerovav1.Entry) bool { return entry.AnchorBatchNumber != nil })
	}, recoveryTimeout, pollInterval, "the batch with the claim has no anchor")
	require.NoError(t, c.Kill(c.newContext(), leader))

	var lastPosition string
	for index := range 2 {
		remark := &client.Custody{Container: provedContainer, Remark: fmt.Sprint(index), Visibility: "public"}
		lastPosition = c.commit(c.clients[company], client.Remark(remark))[0].Position
	}
	for _, entry := range c.listEntries(other, nerovav1.View_SHARED, lastPosition) {
		require.Empty(t, entry.GetResult().GetCode(), "entry %s", entry.Position)
	}
}
