package e2e_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestCompanyIsRestoredAndListsHistoriesPastALostBlockOfItsActiveSegment(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useDefaultConfig)
	company, oldDirectory := c.Companies[0], filepath.Join(t.TempDir(), "old")
	c.putBookings(company, 0, 3000)
	c.trimLogsAndStop(company)
	first := company.Nodes[0]
	flipBit(t, listPrivateSegments(t, first)[0])
	require.NoError(t, os.Rename(first.DataDirectory, oldDirectory))
	require.NoError(t, c.Wipe(c.newContext(), company.Nodes...))

	arguments := []string{"backup", "restore", "--generation", "2", "--config"}
	for _, member := range company.Nodes[1:] {
		clustertest.RunCommand(t, c.Cluster, append(arguments, member.ConfigFile)...)
	}
	arguments = append(arguments, first.ConfigFile, "--from", filepath.Join(oldDirectory, "ledger"))
	_, err := c.RunCommand(c.newContext(), arguments...)
	require.ErrorContains(t, err, "--accept-lost-segments")
	clustertest.RunCommand(t, c.Cluster, append(arguments, "--accept-lost-segments")...)
	c.startAndWaitUntilVoting(company.Nodes...)
	c.clients[company] = c.connect(company.Profile)
	lastKey, _ := makeBooking(2999)
	require.True(t, c.hasRecord(company, lastKey))
	require.Len(t, c.createBackup(company, filepath.Join(t.TempDir(), "backup")).DamagedSegmentDigests, 1)

	c.commit(c.clients[company], client.Put("later", []byte(`"after the restore"`)))
	for _, member := range company.Nodes {
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			page := clustertest.RequestHTTP(t, member, company.Profile.Token, "/v1/record-versions/later", "").Body
			assert.Contains(attempt, page, "after the restore")
			assert.Regexp(attempt, `"next_page_token": ?"[^"]`, page, "the lost block may have an earlier version")
		}, recoveryTimeout, pollInterval)
	}
}

func TestLostBlockOfTheActiveSegmentStopsNeitherABackupNorACatchUp(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useDefaultConfig)
	company := c.Companies[0]
	c.putBookings(company, 0, 3000)
	c.trimLogsAndStop(company)
	damaged, emptied := company.Nodes[:2], company.Nodes[2]
	for _, member := range damaged {
		flipBit(t, listPrivateSegments(t, member)[0])
	}
	require.NoError(t, c.Wipe(c.newContext(), emptied))
	c.startAndWaitUntilVoting(company.Nodes...)

	c.clients[company] = c.connectToNode(emptied)
	lastKey, _ := makeBooking(2999)
	require.True(t, c.hasRecord(company, lastKey))
	c.putBookings(company, 3000, 3100)
	require.Len(t, c.createBackup(company, filepath.Join(t.TempDir(), "backup")).DamagedSegmentDigests, 1)
}
