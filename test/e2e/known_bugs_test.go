package e2e_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestRolledBackQuorumReusesNoPositionWhileTheOtherCompanyIsDown(t *testing.T) {
	const lostCount = 100
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	company, intact := c.Companies[0], c.Companies[3]
	rolledBack := c.ListOtherNodes(intact.Nodes)
	// commitInBothChains returns the indexes of the last of count shared entries, and of count private ones.
	commitInBothChains := func(sender *client.Client, count int) (indexes []uint64) {
		remark := client.Remark(&client.Custody{Container: provedContainer, Remark: "seen", Visibility: "public"})
		for _, transaction := range []*nerovav1.Transaction{remark, client.Put("booking", nil)} {
			results := c.commit(sender, slices.Repeat([]*nerovav1.Transaction{transaction}, count)...)
			position, err := ledger.ParsePosition(results[count-1].Position)
			require.NoError(t, err)
			indexes = append(indexes, position.Index)
		}
		return indexes
	}
	c.commit(c.clients[company], client.Register(&client.Custody{Container: provedContainer}))
	require.NoError(t, c.CopyDisk(rolledBack...))
	lostIndexes := commitInBothChains(c.clients[company], lostCount)
	require.NoError(t, c.CutPower(c.newContext(), c.ListNodes()...))
	require.NoError(t, c.RestoreDisk(c.newContext(), rolledBack...))
	c.startAndWaitUntilVoting(rolledBack...)

	for chainIndex, index := range commitInBothChains(c.connect(company.Profile), 1) {
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.Greater(t, index, lostIndexes[chainIndex]) })
	}
}
