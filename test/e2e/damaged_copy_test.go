package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestRestoreFromTheArchiveKeepsTheIntactBlocksOfASegmentThatWasNeverArchived(t *testing.T) {
	t.Parallel()
	archiveDirectory := createArchiveDirectory(t)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useSmallSegments)
	company := c.Companies[0]
	results := c.putBookings(company, 0, rebuiltBookingCount)
	c.trimLogsAndStop(company)
	for _, member := range company.Nodes {
		flipBit(t, listPrivateSegments(t, member)[1])
		text, err := os.ReadFile(member.ConfigFile)
		require.NoError(t, err)
		text = fmt.Appendf(text, "[archive]\nurl = '%s'\n", archiveDirectory)
		require.NoError(t, os.WriteFile(member.ConfigFile, text, 0o600))
	}
	c.startAndConnect()
	c.waitForLeaderStatus(func(t require.TestingT, status *nerovav1.NodeStatus) {
		require.Contains(t, strings.Join(status.GetStorageProblems(), "\n"), "lacks 1 of the private chain's segments")
	})
	// A block has about 160 bookings, and a segment has two or three blocks.
	const sampleInterval, maxLostCount = 10, 20
	requireOneLostBlock := func(node client.Node) {
		connection, err := client.Dial(company.Profile, node) // The SDK would repeat a failed read.
		require.NoError(t, err)
		defer connection.Close()
		require.EventuallyWithT(t, func(attempt *assert.CollectT) {
			lostCount := 0
			for index := 0; index < len(results); index += sampleInterval {
				request := &nerovav1.GetEntryRequest{Position: results[index].Position}
				if _, err := nerovav1.NewLedgerClient(connection).GetEntry(c.newContext(), request); err != nil {
					lostCount++
				}
			}
			require.Positive(attempt, lostCount)
			require.LessOrEqual(attempt, lostCount, maxLostCount)
		}, recoveryTimeout, pollInterval, node.Name)
	}
	requireOneLostBlock(company.Profile.Nodes[0])
	clustertest.RunCommand(t, c.Cluster, "backup", "verify", "--from-archive", "--accept-lost-segments",
		"--config", company.Nodes[0].ConfigFile, "--work-directory", t.TempDir())

	c.restoreFromArchive(2, "--accept-lost-segments")
	for _, node := range company.Profile.Nodes {
		requireOneLostBlock(node)
	}

	member, oldDirectory := company.Nodes[0], filepath.Join(t.TempDir(), "old")
	require.NoError(t, c.Stop(c.newContext(), company.Nodes...))
	path := filepath.Join(member.DataDirectory, "ledger", "current", "private", "0000000001.segment")
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Rename(member.DataDirectory, oldDirectory))
	require.NoError(t, c.Wipe(c.newContext(), member))
	clustertest.RunCommand(t, c.Cluster, "backup", "restore", "--config", member.ConfigFile, "--accept-lost-segments",
		"--from", filepath.Join(oldDirectory, "ledger"))
	require.FileExists(t, path, "a restore from a directory uses the archive's copy too")
}
