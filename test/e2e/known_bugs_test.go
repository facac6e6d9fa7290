package e2e_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestRestoreKeepsTheRequestsThatFollowedTheBackup(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	company, node, backupDirectory := c.Companies[0], c.ListNodes()[0], filepath.Join(t.TempDir(), "backup")
	c.commit(c.clients[company], client.Register(&client.Custody{Container: provedContainer}))
	c.createBackup(company, backupDirectory)
	c.commit(c.clients[company], client.Put("later", nil))
	remark := client.Remark(&client.Custody{Container: provedContainer, Remark: "sent twice"})
	first := c.commitAndRecord(remark)

	require.NoError(t, c.Wipe(c.newContext(), node))
	clustertest.RunCommand(t, c.Cluster, "backup", "restore", "--config", node.ConfigFile, "--generation", "2", "--from",
		backupDirectory)
	c.startAndWaitUntilVoting(node)
	c.approveNewKey()
	sender := c.connect(company.Profile)
	repeated, err := sender.SubmitWithID(c.newContext(), first.RequestID, remark)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, first.Position, repeated.Results[0].Position) })

	_, err = sender.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: "later", Linearizable: true})
	if err != nil {
		require.ErrorIs(t, err, client.ErrNotFound)
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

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
