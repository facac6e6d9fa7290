package e2e_test

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func createArchiveDirectory(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, archive.MarkerFileName), nil, 0o600))
	return directory
}

func TestNodeIsReplacedWhileBothOthersHaveDamagedBlocks(t *testing.T) {
	const bookingCount = 3000
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useDefaultConfig)
	company := c.Companies[0]
	c.putBookings(company, 0, bookingCount)
	require.NoError(t, c.RestartInTurn(c.newContext(), company.Nodes...)) // flushes
	c.putBookings(company, bookingCount, bookingCount+1)
	for index, percent := range []int64{25, 75} {
		flipBitAt(t, listPrivateSegments(t, company.Nodes[index])[0], percent)
	}
	require.NoError(t, c.Wipe(c.newContext(), company.Nodes[2]))
	c.startAndWaitUntilVoting(company.Nodes[2])
	for _, member := range company.Nodes {
		c.requireBookings(c.connectToNode(member), bookingCount)
		c.auditNode(member)
	}
}

func TestCompanyRecoversAfterEachNodeHasLostAStateFile(t *testing.T) {
	const bookingCount = 3000
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useSmallSegments)
	company := c.Companies[0]
	c.putBookings(company, 0, bookingCount)
	for _, member := range company.Nodes {
		c.requireBookings(c.connectToNode(member), bookingCount)
	}
	require.NoError(t, c.RestartInTurn(c.newContext(), company.Nodes...)) // flushes the same records on each node
	c.putBookings(company, bookingCount, bookingCount+1)
	time.Sleep(time.Second) // A node trims its log at most once in a heartbeat interval.
	for _, member := range company.Nodes {
		c.commit(c.connectToNode(member), client.Put("trimmed", nil))
	}
	require.NoError(t, c.Stop(c.newContext(), company.Nodes...))

	pathsByName := map[string][]string{}
	for _, member := range company.Nodes {
		paths, err := filepath.Glob(filepath.Join(member.DataDirectory, "ledger", "current", "tables", "*.blob"))
		require.NoError(t, err)
		for _, path := range paths {
			pathsByName[filepath.Base(path)] = append(pathsByName[filepath.Base(path)], path)
		}
	}
	maps.DeleteFunc(pathsByName, func(_ string, paths []string) bool { return len(paths) < len(company.Nodes) })
	copies := slices.Collect(maps.Values(pathsByName))
	require.GreaterOrEqual(t, len(copies), 2)
	for _, path := range []string{copies[0][0], copies[0][1], copies[1][2]} {
		require.NoError(t, os.Remove(path))
	}
	c.startAndWaitUntilVoting(company.Nodes...)
	var logs []byte
	for _, member := range company.Nodes {
		c.requireBookings(c.connectToNode(member), bookingCount+1)
		c.auditNode(member)
		logs = append(logs, c.readFiles(member.LogFile)...)
	}
	require.Contains(t, string(logs), "this node's discarded ledger", "the nodes must not have replayed the log")
}

func TestNodeIsReplacedAndBackedUpDuringAnArchiveOutage(t *testing.T) {
	const bookingCount = 5000
	archiveDirectory := createArchiveDirectory(t)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, func(_ *cluster.Node, text string) string {
		return text + smallSegments + fmt.Sprintf("[archive]\nurl = '%s'\nlocal_size = '16KiB'\n", archiveDirectory)
	})
	company := c.Companies[0]
	c.commit(c.clients[company], client.Put(voyageKey, formatVoyage(9)))
	c.putBookings(company, 0, bookingCount)
	require.NoError(t, c.RestartInTurn(c.newContext(), company.Nodes...)) // flushes
	for _, member := range company.Nodes {
		require.Eventually(t, func() bool { return len(listPrivateSegments(t, member)) <= 4 }, recoveryTimeout, pollInterval)
	}
	c.putBookings(company, bookingCount, bookingCount+1)

	require.NoError(t, os.Rename(archiveDirectory, archiveDirectory+".offline"))
	replaced := c.findRole(company, cluster.RoleFollower)
	require.NoError(t, c.Wipe(c.newContext(), replaced))
	c.startAndWaitUntilVoting(replaced)
	require.LessOrEqual(t, len(listPrivateSegments(t, replaced)), 4, "the node must have copied, not replayed")
	c.createBackup(company, filepath.Join(t.TempDir(), "backup"))
	// An increment of an archived record is refused, and stalls no other write.
	response := clustertest.RequestHTTP(t, replaced, company.Profile.Token, "/v1/submit",
		`{"transactions": [{"increment": {"key": "voyage/042W", "field": "free_slots", "by": 5}}]}`)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, response.Body)
	response = clustertest.RequestHTTP(t, replaced, company.Profile.Token, "/v1/records/"+voyageKey, "")
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, response.Body)
	c.commit(c.connectToNode(replaced), client.Put("recent", []byte("1")))
	response = clustertest.RequestHTTP(t, replaced, company.Profile.Token, "/v1/submit", `{"transactions": [
		{"increment": {"key": "recent", "by": 1}}, {"increment": {"key": "voyage/042W", "field": "free_slots", "by": 5}}]}`)
	require.Regexp(t, `"invalid_transactions":\s*\[\s*\{\s*"index":\s*1,[^{]*$`, response.Body)
	c.putBookings(company, bookingCount+1, bookingCount+2)

	require.NoError(t, os.Rename(archiveDirectory+".offline", archiveDirectory))
	c.requireBookings(c.connectToNode(replaced), bookingCount)
	require.Equal(t, []int64{8}, c.commit(c.clients[company], newBooking(voyageKey, "booking/last"))[0].Numbers)
}

func TestBackupIsIncrementalAndIsVerifiedBesideTheRunningCompany(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	company, directory := c.Companies[0], filepath.Join(t.TempDir(), "backup")
	c.putBookings(company, 0, 10_000)
	first := c.createBackup(company, directory)
	c.putBookings(company, 10_000, 10_010)
	require.Less(t, c.createBackup(company, directory).DownloadedBytes, first.DownloadedBytes/4)
	verify := func() error {
		_, err := c.RunCommand(c.newContext(), "backup", "verify", "--audit", "--config", company.Nodes[0].ConfigFile,
			directory)
		return err
	}
	require.NoError(t, verify())
	for _, pattern := range []string{"../nerova-verify-*", "discarded*"} {
		leftovers, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		require.Empty(t, leftovers)
	}

	for _, pattern := range []string{"private/*01.segment", "shared/*.segment", "private/catalog", "tables/*.blob"} {
		paths, err := filepath.Glob(filepath.Join(directory, "current", pattern))
		require.NoError(t, err)
		intact, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(paths[0], make([]byte, len(intact)), 0o600))
		require.ErrorContains(t, verify(), "damaged", pattern)
		require.NoError(t, os.WriteFile(paths[0], intact, 0o600))
	}
}

func TestLostBlockPreventsNeitherABackupNorItsRestore(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	company, directory := c.Companies[0], filepath.Join(t.TempDir(), "backup")
	c.putBookings(company, 0, 10_000)
	c.trimLogsAndStop(company)
	path := listPrivateSegments(t, company.Nodes[0])[1]
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
	c.startAndWaitUntilVoting(company.Nodes...)
	require.Len(t, c.createBackup(company, directory).DamagedSegmentDigests, 1)
	verifyArguments := []string{"backup", "verify", "--config", company.Nodes[0].ConfigFile, directory}
	require.NotContains(t, clustertest.RunCommand(t, c.Cluster, verifyArguments...), "is intact")

	// The backup loses a further block, first of an intact segment and then of the damaged one.
	for _, nodePath := range listPrivateSegments(t, company.Nodes[0])[:2] {
		backupPath := filepath.Join(directory, "current", "private", filepath.Base(nodePath))
		expected, err := os.ReadFile(nodePath)
		require.NoError(t, err)
		damaged := slices.Clone(expected)
		damaged[len(damaged)/8] ^= 1
		require.NoError(t, os.WriteFile(backupPath, damaged, 0o600))
		_, err = c.RunCommand(c.newContext(), verifyArguments...)
		require.ErrorContains(t, err, "copy the backup")
		c.createBackup(company, directory)
		actual, err := os.ReadFile(backupPath)
		require.NoError(t, err)
		require.True(t, slices.Equal(expected, actual), "%s differs from the node's file", backupPath)
		clustertest.RunCommand(t, c.Cluster, verifyArguments...)
	}

	require.NoError(t, c.Wipe(c.newContext(), company.Nodes[0]))
	clustertest.RunCommand(t, c.Cluster, "backup", "restore", "--config", company.Nodes[0].ConfigFile,
		"--generation", "2", "--from", directory)
	c.startAndWaitUntilVoting(company.Nodes...)
	c.clients[company] = c.connect(company.Profile)
	c.requireBookings(c.clients[company], 100)
	c.putBookings(company, 10_000, 10_100)
	restored, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, slices.Equal(data, restored), "%s differs from the file before the restore", path)
}

// flipSegmentBits damages the file at path at each of the given percentages of its size.
func flipSegmentBits(t *testing.T, path string, percentages ...int) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, percentage := range percentages {
		data[len(data)*percentage/100] ^= 1
	}
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestBackupStaysUsableIfCreateCannotRecordALostBlock(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	company, directory := c.Companies[0], filepath.Join(t.TempDir(), "backup")
	c.createBackup(company, directory)
	c.putBookings(company, 0, 10_000)
	c.trimLogsAndStop(company)
	flipSegmentBits(t, listPrivateSegments(t, company.Nodes[0])[1], 50)
	c.startAndWaitUntilVoting(company.Nodes...)

	require.NoError(t, os.MkdirAll(filepath.Join(directory, "backup.json.tmp", "child"), 0o700))
	_, err := c.RunCommand(c.newContext(), "backup", "create", "--config", company.Nodes[0].ConfigFile, directory)
	require.ErrorContains(t, err, "backup.json")
	clustertest.RunCommand(t, c.Cluster, "backup", "verify", "--config", company.Nodes[0].ConfigFile, directory)
}

func TestBackupMergesTheIntactBlocksOfDamagedCopies(t *testing.T) {
	useSegmentsOfManyBlocks := func(_ *cluster.Node, text string) string {
		return text + "\n[storage]\nsegment_size = '512KiB'\n"
	}
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSegmentsOfManyBlocks)
	company, directory := c.Companies[0], filepath.Join(t.TempDir(), "backup")
	c.putBookings(company, 0, 10_000)
	c.trimLogsAndStop(company)
	path := listPrivateSegments(t, company.Nodes[0])[1]
	backupPath := filepath.Join(directory, "current", "private", filepath.Base(path))
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	flipSegmentBits(t, path, 50)
	c.startAndWaitUntilVoting(company.Nodes...)
	c.createBackup(company, directory)
	c.trimLogsAndStop(company)

	flipSegmentBits(t, backupPath, 10)
	flipSegmentBits(t, path, 90)
	c.startAndWaitUntilVoting(company.Nodes...)
	require.Len(t, c.createBackup(company, directory).DamagedSegmentDigests, 1)
	merged, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	for _, percentage := range []int{10, 90} {
		require.True(t, bytes.Contains(merged, intact[len(intact)*percentage/100:][:64]), "offset %d%%", percentage)
	}

	require.NoError(t, c.Wipe(c.newContext(), company.Nodes[0]))
	clustertest.RunCommand(t, c.Cluster, "backup", "restore", "--config", company.Nodes[0].ConfigFile,
		"--generation", "2", "--from", directory)
	c.startAndWaitUntilVoting(company.Nodes...)
	c.clients[company] = c.connect(company.Profile)
	c.requireBookings(c.clients[company], 100)
}

// Two old disks and two lagging nodes elect a leader while the only node with the last writes is down.
func TestDivergedLedgerIsKeptAndItsWritesCanBeRead(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 5}, useDefaultConfig)
	company := c.Companies[0]
	returning, rolledBack := company.Nodes[0], company.Nodes[1:3]
	c.putBookings(company, 0, 5)
	require.NoError(t, c.Stop(c.newContext(), company.Nodes[3:]...))
	require.NoError(t, c.CopyDisk(rolledBack...))
	for range 3 {
		c.commit(c.connectToNode(returning), client.Put("lost", []byte("1")))
	}
	require.NoError(t, c.Stop(c.newContext(), returning))
	require.NoError(t, c.RestoreDisk(c.newContext(), rolledBack...))
	require.NoError(t, c.CutPower(c.newContext(), rolledBack...))
	require.NoError(t, c.Start(c.newContext(), company.Nodes[1:]...))
	sender := c.connect(company.Profile)
	for range 20 {
		c.commit(sender, client.Put("kept", []byte("2")))
	}

	c.startAndWaitUntilVoting(returning)
	_, err := c.connectToNode(returning).GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: "lost"})
	require.ErrorIs(t, err, client.ErrNotFound)
	directory := filepath.Join(returning.DataDirectory, "ledger", "diverged-1")
	require.Contains(t, c.runAs(company, "status"), directory)
	writes := clustertest.RunCommand(t, c.Cluster, "backup", "writes", "--config", returning.ConfigFile, directory)
	require.Contains(t, writes, `"key":"lost","value_base64":"MQ=="`)
}
