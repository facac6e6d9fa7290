package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// A backup fixture is a fixture with an empty data directory, a backup and an archive.
const (
	backupFixtureDirectory                    = "testdata/backups"
	backupDirectoryName, archiveDirectoryName = "backup", "archive"
)

// configureArchive makes the only node delete each segment that it has archived in directory.
func (c *testCluster) configureArchive(directory string) (originalConfig []byte) {
	configFile := c.ListNodes()[0].ConfigFile
	originalConfig, err := os.ReadFile(configFile)
	require.NoError(c.t, err)
	section := fmt.Sprintf("\n[archive]\nurl = '%s'\nlocal_size = '1KiB'\n", directory)
	require.NoError(c.t, os.WriteFile(configFile, []byte(string(originalConfig)+section), 0o600))
	return originalConfig
}

// listFirstSegments returns the first segment of each chain that the ledger or backup in directory holds.
func listFirstSegments(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "current", "*", "*00.segment"))
	require.NoError(t, err)
	return paths
}

func TestWriteFixtureOfBackup(t *testing.T) {
	if *fixtureVersion == "" {
		t.Skip("needs -write-fixture")
	}
	c := startTestCluster(t, newFixtureSpec("raft"), useSmallSegments)
	company, node, archiveDirectory := c.Companies[0], c.ListNodes()[0], createArchiveDirectory(t)
	c.writeFixtureLedger()
	originalConfig := c.configureArchive(archiveDirectory)
	require.NoError(t, c.Up(c.newContext()))
	require.Eventually(t, func() bool {
		return len(listFirstSegments(t, filepath.Join(node.DataDirectory, "ledger"))) == 0
	}, recoveryTimeout, pollInterval)
	c.createBackup(company, filepath.Join(c.Directory, backupDirectoryName))
	c.waitForUpload()
	c.commit(c.connect(company.Profile), client.Put("in the archived log", nil))
	c.waitForUpload()
	require.NoError(t, c.Wipe(c.newContext(), node))
	require.NoError(t, os.MkdirAll(node.DataDirectory, 0o700))
	require.NoError(t, os.WriteFile(node.ConfigFile, originalConfig, 0o600))
	require.NoError(t, os.Remove(node.LogFile))
	require.NoError(t, os.Rename(archiveDirectory, filepath.Join(c.Directory, archiveDirectoryName)))
	c.saveFixture(filepath.Join(backupFixtureDirectory, *fixtureVersion+".zip"))
}

func TestBackupsOfEveryVersionAreRestored(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(backupFixtureDirectory, "*.zip"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			fixture, responses := extractFixture(t, path)
			backupDirectory := filepath.Join(fixture.Directory, backupDirectoryName)
			require.Empty(t, listFirstSegments(t, backupDirectory), "only the archive may hold these segments")
			c := createOnFixture(t, fixture)
			company, node := c.Companies[0], c.ListNodes()[0]
			c.configureArchive(filepath.Join(fixture.Directory, archiveDirectoryName))
			clustertest.RunCommand(t, c.Cluster, "backup", "verify", "--audit", "--config", node.ConfigFile, backupDirectory)
			hasContinuousBackup := !slices.Contains([]string{"0.2.0.zip", "rules-3.zip", "0.3.0.zip"}, filepath.Base(path))
			if hasContinuousBackup {
				clustertest.RunCommand(t, c.Cluster, "backup", "verify", "--audit", "--config", node.ConfigFile,
					"--from-archive", "--work-directory", t.TempDir())
			}
			require.NoError(t, os.Remove(node.DataDirectory))
			clustertest.RunCommand(t, c.Cluster, "backup", "restore", "--config", node.ConfigFile, "--generation", "2",
				"--from", backupDirectory)
			c.startAndWaitUntilVoting(node)
			c.clients[company] = c.connect(company.Profile)

			c.requireFixtureContents(responses)
			c.putBookings(company, bookingCount, 2*bookingCount)
			require.EqualValues(t, 2, c.auditNode(node).Generation)
			c.createBackup(company, backupDirectory)
			clustertest.RunCommand(t, c.Cluster, "backup", "verify", "--config", node.ConfigFile, backupDirectory)
		})
	}
}
