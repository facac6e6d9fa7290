package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestDirectoryBackupNeedsConsentForALostArchivedSegment(t *testing.T) {
	t.Parallel()
	archiveDirectory, backupDirectory := createArchiveDirectory(t), filepath.Join(t.TempDir(), "backup")
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 2}, func(_ *cluster.Node, text string) string {
		return text + smallSegments +
			fmt.Sprintf("[archive]\nurl = '%s'\nlocal_size = '16KiB'\ndisable_backup = true\n", archiveDirectory)
	})
	company := c.Companies[0]
	c.putBookings(company, 0, 5000)
	c.commit(c.clients[company], client.Put("recent", nil))
	var archivedPaths []string
	require.Eventually(t, func() bool {
		c.createBackup(company, backupDirectory)
		paths, _ := filepath.Glob(filepath.Join(archiveDirectory, "*", "*", "private", "*.segment"))
		archivedPaths = nil
		for number, path := range paths {
			if _, err := os.Stat(fmt.Sprintf("%s/current/private/%010d.segment", backupDirectory, number)); err != nil {
				archivedPaths = append(archivedPaths, path)
			}
		}
		return len(archivedPaths) >= 3
	}, recoveryTimeout, pollInterval)
	require.NoError(t, c.Wipe(c.newContext(), company.Nodes...))

	for index, path := range []string{archivedPaths[1], archivedPaths[len(archivedPaths)-1]} {
		require.NoError(t, os.Remove(path))
		arguments := []string{"backup", "verify", backupDirectory, "--config", company.Nodes[0].ConfigFile}
		_, err := c.RunCommand(c.newContext(), arguments...)
		require.ErrorContains(t, err, "--accept-lost-segments")
		require.Contains(t, clustertest.RunCommand(t, c.Cluster, append(arguments, "--accept-lost-segments")...),
			fmt.Sprintf("lacks %d of its archived segments", index+1))
	}
	require.NoError(t, os.RemoveAll(filepath.Dir(archivedPaths[0])))
	restoreArguments := []string{"backup", "restore", "--generation", "2", "--config"}
	clustertest.RunCommand(t, c.Cluster, append(restoreArguments, company.Nodes[1].ConfigFile)...)
	restoreArguments = append(restoreArguments, company.Nodes[0].ConfigFile, "--from", backupDirectory)
	_, err := c.RunCommand(c.newContext(), restoreArguments...)
	require.ErrorContains(t, err, "--accept-lost-segments")
	clustertest.RunCommand(t, c.Cluster, append(restoreArguments, "--accept-lost-segments")...)
	c.startAndConnect()
	require.True(t, c.hasRecord(company, "recent"))
	c.commit(c.clients[company], client.Put("after the restore", nil)) // This needs the second node's copy.
}
