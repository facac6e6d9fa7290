package e2e_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestRestoreRepairsTheSharedChainAndItsNodesCopyALedgerWithoutASegment(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 2, NodeCount: 3}, useSmallSegments)
	company, directory := c.Companies[0], filepath.Join(t.TempDir(), "backup")
	c.putBookings(company, 0, 5000)
	var registrations []*nerovav1.Transaction
	for number := range 3000 {
		container := clustertest.FormatContainerNumber(number)
		registrations = append(registrations, client.Register(&client.Custody{Container: container}))
	}
	for batch := range slices.Chunk(registrations, 500) {
		c.commit(c.clients[company], batch...)
	}
	c.createBackup(company, directory)
	flipSegmentBits(t, filepath.Join(directory, "current", "shared", "0000000000.segment"), 50)
	verifyArguments := []string{"backup", "verify", "--config", company.Nodes[0].ConfigFile, directory}
	_, err := c.RunCommand(c.newContext(), verifyArguments...)
	require.ErrorContains(t, err, "the shared chain is damaged")
	require.NoError(t, os.Remove(filepath.Join(directory, "current", "private", "0000000000.segment")))

	require.NoError(t, c.Wipe(c.newContext(), company.Nodes...))
	arguments := []string{"backup", "restore", "--generation", "2", "--config", company.Nodes[0].ConfigFile}
	_, err = c.RunCommand(c.newContext(), append(arguments, "--from", directory)...)
	require.ErrorContains(t, err, "segment 0 of the private chain")
	clustertest.RunCommand(t, c.Cluster, append(arguments, "--from", directory, "--accept-lost-segments")...)
	for _, member := range company.Nodes[1:] {
		clustertest.RunCommand(t, c.Cluster, "backup", "restore", "--generation", "2", "--config", member.ConfigFile)
	}
	c.startAndWaitUntilVoting(company.Nodes...)
	c.clients[company] = c.connect(company.Profile)
	c.putBookings(company, 5000, 5001)
	later := c.createBackup(company, filepath.Join(t.TempDir(), "later"))
	require.Equal(t, 1, later.LostSegmentCount)
	require.NotEmpty(t, later.DamagedSegmentDigests)
}
