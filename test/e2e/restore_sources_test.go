package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestDirectoryRestoreTakesRemovalsAndGenerationsFromTheArchive(t *testing.T) {
	t.Parallel()
	archiveDirectory, backupDirectory := createArchiveDirectory(t), filepath.Join(t.TempDir(), "backup")
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useArchive(archiveDirectory))
	company, first, removed := c.Companies[0], c.ListNodes()[0], c.ListNodes()[2]
	c.createBackup(company, backupDirectory)
	c.waitForUpload()
	c.restoreFromArchive(5)
	c.runAs(company, "node", "remove", removed.Name)
	require.NoError(t, c.Kill(c.newContext(), removed))
	c.commit(c.clients[company], client.Put("after the removal", nil))
	c.waitForUpload()
	require.NoError(t, c.Wipe(c.newContext(), company.Nodes...))

	arguments := []string{"backup", "restore", "--config", first.ConfigFile}
	_, err := c.RunCommand(c.newContext(), append(arguments, "--from-archive", "--until", "0001-01-01T00:00:00Z")...)
	require.ErrorContains(t, err, "precedes the first base backup")
	arguments = append(arguments, "--from", backupDirectory)
	require.NoError(t, os.Rename(archiveDirectory, archiveDirectory+"-unmounted"))
	_, err = c.RunCommand(c.newContext(), arguments...)
	require.ErrorContains(t, err, "archive directory is not available")
	require.NoError(t, os.Rename(archiveDirectory+"-unmounted", archiveDirectory))
	require.Contains(t, clustertest.RunCommand(t, c.Cluster, arguments...), "--restore-id 6-")
	list, err := revocation.ReadList(filepath.Join(first.DataDirectory, "ledger"))
	require.NoError(t, err)
	require.Contains(t, list.RemovalTimes, removed.Name)
}

func TestBackupDoesNotCopyTheSiteFromBeforeARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useDefaultConfig)
	company, member, directory := c.Companies[0], c.ListNodes()[0], filepath.Join(t.TempDir(), "backup")
	c.createBackup(company, directory)
	c.putBookings(company, 0, 20)
	require.NoError(t, c.Stop(c.newContext(), member))
	require.NoError(t, c.CopyDisk(member))
	require.NoError(t, c.Wipe(c.newContext(), member))
	clustertest.RunCommand(t, c.Cluster, "backup", "restore", "--config", member.ConfigFile, "--from", directory)
	c.startAndConnect()
	require.EqualValues(t, 2, c.createBackup(company, directory).Generation)

	require.NoError(t, c.CutPower(c.newContext(), member))
	require.NoError(t, c.RestoreDisk(c.newContext(), member))
	c.startAndConnect()
	_, err := c.RunCommand(c.newContext(), "backup", "create", "--config", member.ConfigFile, directory)
	require.ErrorContains(t, err, "was restored as generation 2")
}

func TestSharedSegmentsThatACompanyHasLostAreFetchedFromAnother(t *testing.T) {
	t.Parallel()
	const batchCount, batchSize = 50, 100
	c := startTestCluster(t, cluster.Spec{CompanyCount: 2, NodeCount: 1}, useSmallSegments)
	company, member := c.Companies[0], c.ListNodes()[0]
	for batch := range batchCount {
		var registrations []*nerovav1.Transaction
		for offset := range batchSize {
			container := clustertest.FormatContainerNumber(batch*batchSize + offset)
			registrations = append(registrations, client.Register(&client.Custody{Container: container}))
		}
		c.commit(c.clients[company], registrations...)
	}
	require.NoError(t, c.Stop(c.newContext(), member))
	paths, err := filepath.Glob(filepath.Join(member.DataDirectory, "ledger", "current", "shared", "*.segment"))
	require.NoError(t, err)
	require.Greater(t, len(paths), 3)
	for _, path := range paths[:2] {
		require.NoError(t, os.Remove(path))
	}
	c.startAndConnect()
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		_, err := c.RunCommand(c.newContext(), "audit", "--genesis", c.GetGenesisFile(), "--profile", company.ProfileFile)
		require.NoError(attempt, err)
	}, recoveryTimeout, time.Second)
}

func TestRestoreThatHasNeverStartedBlocksNoBackup(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useDefaultConfig)
	company, member, directory := c.Companies[0], c.ListNodes()[0], filepath.Join(t.TempDir(), "backup")
	c.createBackup(company, directory)
	// This is the node's configuration on the machine that takes the backups.
	text, err := os.ReadFile(member.ConfigFile)
	require.NoError(t, err)
	drillConfig, drillDirectory := member.ConfigFile+".drill", filepath.Join(t.TempDir(), "data")
	text = regexp.MustCompile(`(?m)^data_directory = .*`).
		ReplaceAllLiteral(text, fmt.Appendf(nil, "data_directory = '%s'", drillDirectory))
	require.NoError(t, os.WriteFile(drillConfig, text, 0o600))
	clustertest.RunCommand(t, c.Cluster, "backup", "restore", "--config", drillConfig, "--from", directory)
	clustertest.RunCommand(t, c.Cluster, "backup", "create", "--config", drillConfig, directory)

	// A restore that has run can hold writes that the first site lacks.
	require.NoError(t, c.Stop(c.newContext(), member))
	require.NoError(t, c.CopyDisk(member))
	require.NoError(t, c.Wipe(c.newContext(), member))
	clustertest.RunCommand(t, c.Cluster, "backup", "restore", "--config", member.ConfigFile, "--from", directory)
	c.startAndConnect()
	require.NoError(t, c.CutPower(c.newContext(), member))
	require.NoError(t, os.RemoveAll(drillDirectory))
	require.NoError(t, os.CopyFS(drillDirectory, os.DirFS(member.DataDirectory)))
	require.NoError(t, c.RestoreDisk(c.newContext(), member))
	c.startAndConnect()
	_, err = c.RunCommand(c.newContext(), "backup", "create", "--config", drillConfig, directory)
	require.ErrorContains(t, err, "was restored as generation 2")
}

func TestApprovalDatesARestoreByTheSharedTime(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	member := c.ListNodes()[0]
	c.restoreAfterWrites(func() {})
	c.startAndWaitUntilVoting(member)
	readRestoreTime := func() time.Time {
		list, err := revocation.ReadList(filepath.Join(member.DataDirectory, "ledger"))
		assert.NoError(t, err)
		return list.RestoreTime
	}
	startTime := time.Now()
	require.Greater(t, readRestoreTime(), startTime.Add(24*time.Hour))
	c.approveNewKey()
	require.Eventually(t, func() bool { return readRestoreTime().Before(time.Now()) }, recoveryTimeout, pollInterval)
	require.Greater(t, readRestoreTime(), startTime)
}
