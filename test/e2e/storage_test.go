package e2e_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/backup"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const smallSegments = "\n[storage]\nsegment_size = '64KiB'\n"

func useSmallSegments(_ *cluster.Node, text string) string { return text + smallSegments }

func makeBooking(index int) (key, value string) {
	random := rand.New(rand.NewPCG(uint64(index), 0))
	return fmt.Sprintf("booking/%d", index), fmt.Sprintf(`"%x%s"`, random.Uint64(), strings.Repeat(" freight", 20))
}

// putBookings writes the bookings [start, end). About 350 fill a small segment.
func (c *testCluster) putBookings(company *cluster.Company, start, end int) []*nerovav1.Result {
	var puts []*nerovav1.Transaction
	for index := start; index < end; index++ {
		key, value := makeBooking(index)
		puts = append(puts, client.Put(key, []byte(value)))
	}
	return c.commit(c.clients[company], puts...)
}

// requireBookings reads a sample of the first count bookings. The reader retries a node that is repairing itself.
func (c *testCluster) requireBookings(reader *client.Client, count int) {
	c.t.Helper()
	for index := 0; index < count; index += 50 {
		key, value := makeBooking(index)
		record, err := reader.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: key, Linearizable: true})
		require.NoError(c.t, err, key)
		require.Equal(c.t, value, string(record.Value))
	}
}

func listPrivateSegments(t *testing.T, owner *cluster.Node) []string {
	paths, err := filepath.Glob(filepath.Join(owner.DataDirectory, "ledger", "current", "private", "*.segment"))
	require.NoError(t, err)
	return paths
}

func flipBit(t *testing.T, path string) { flipBitAt(t, path, 50) }

// flipBitAt flips a bit at the given percentage of the length of a file.
func flipBitAt(t *testing.T, path string, percent int64) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	info, err := file.Stat()
	require.NoError(t, err)
	stored := make([]byte, 1)
	_, err = file.ReadAt(stored, info.Size()*percent/100)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{stored[0] ^ 1}, info.Size()*percent/100)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func (c *testCluster) createBackup(company *cluster.Company, directory string) (description backup.Description) {
	output := clustertest.RunCommand(c.t, c.Cluster, "backup", "create", "--json", "--config",
		company.Nodes[0].ConfigFile, directory)
	require.NoError(c.t, json.Unmarshal([]byte(output), &description))
	return description
}

func TestDamagedSegmentsAndStateAreRepaired(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useSmallSegments)
	company := c.Companies[0]
	c.putBookings(company, 0, 3000)
	victim := c.findRole(company, cluster.RoleFollower)
	c.requireBookings(c.connectToNode(victim), 3000)
	require.NoError(t, c.RestartInTurn(c.newContext(), victim)) // flushes, and empties the caches

	flipBit(t, listPrivateSegments(t, victim)[1])
	require.NoError(t, os.Remove(listPrivateSegments(t, victim)[3]))
	c.requireBookings(c.connectToNode(victim), 3000)
	c.auditNode(victim)

	// Parity repairs a flipped bit. A truncated table needs another node's state.
	truncateFile := func(t *testing.T, path string) { require.NoError(t, os.Truncate(path, 0)) }
	for _, damageFile := range []func(*testing.T, string){flipBit, truncateFile} {
		require.NoError(t, c.Stop(c.newContext(), victim))
		tables, err := filepath.Glob(filepath.Join(victim.DataDirectory, "ledger", "current", "tables", "*.blob"))
		require.NoError(t, err)
		require.NotEmpty(t, tables)
		for _, table := range tables {
			damageFile(t, table)
		}
		c.startAndWaitUntilVoting(victim)
		c.requireBookings(c.connectToNode(victim), 3000)
		c.auditNode(victim)
	}
}

func TestArchivedEntriesAreReadProvedAndBackedUp(t *testing.T) {
	archiveDirectory := createArchiveDirectory(t)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, func(_ *cluster.Node, text string) string {
		return text + smallSegments + fmt.Sprintf("[archive]\nurl = '%s'\nlocal_size = '16KiB'\n", archiveDirectory)
	})
	company := c.Companies[0]
	first := c.putBookings(company, 0, 5000)[0]
	c.createBackup(company, filepath.Join(t.TempDir(), "backup")) // flushes
	require.Eventually(t, func() bool {
		return len(listPrivateSegments(t, company.Nodes[0])) <= 4
	}, recoveryTimeout, pollInterval)
	require.NoError(t, c.RestartInTurn(c.newContext(), company.Nodes...))

	c.requireBookings(c.clients[company], 5000)
	receiptFile := filepath.Join(t.TempDir(), "receipt.json")
	c.runAs(company, "receipt", "get", first.Position, "--output", receiptFile)
	clustertest.RunCommand(t, c.Cluster, "receipt", "verify", "--genesis", c.GetGenesisFile(), receiptFile)
	// The receipt's anchor opens a point, whose state claim is one more transaction.
	require.Eventually(t, func() bool {
		return c.auditNode(company.Nodes[0]).TransactionCount == 5000+1
	}, recoveryTimeout, pollInterval)
	c.createBackup(company, filepath.Join(t.TempDir(), "second-backup"))
}

func TestNearlyFullDiskRefusesWrites(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, func(_ *cluster.Node, text string) string {
		return text + "\n[storage]\ndisk_reserve = '1000000GiB'\n"
	})
	company := c.Companies[0]
	// The command retries until its timeout, and reports a pending request if an attempt is in flight then.
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		_, err := c.RunCommand(t.Context(), "record", "put", "key", "1", "--timeout", "1s", "--profile", company.ProfileFile)
		require.ErrorContains(attempt, err, "refused, nothing was written")
		require.ErrorContains(attempt, err, "disk is nearly full")
	}, recoveryTimeout, pollInterval)
	_, err := c.clients[company].GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: "key", Linearizable: true})
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestCompanyThatLostEveryNodeIsRestoredFromABackup(t *testing.T) {
	for _, engine := range []string{"raft", "paxos"} {
		t.Run(engine, func(t *testing.T) {
			checkRestore(startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 3, LocalEngines: []string{engine}},
				useSmallSegments))
		})
	}
}

func TestBackupWithoutItsStateIsNotRestoredAsAnEmptyLedger(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	company, backupDirectory := c.Companies[0], filepath.Join(t.TempDir(), "backup")
	c.putBookings(company, 0, 100)
	c.createBackup(company, backupDirectory)
	require.NoError(t, c.Down(c.newContext()))
	require.NoError(t, os.RemoveAll(company.Nodes[0].DataDirectory))
	require.NoError(t, os.RemoveAll(filepath.Join(backupDirectory, "current", "tables")))
	_, err := c.RunCommand(c.newContext(), "backup", "restore", "--config", company.Nodes[0].ConfigFile, "--generation",
		"2", "--from", backupDirectory)
	require.ErrorContains(t, err, "damaged")
}

func TestCompanyIsRestoredFromASurvivingNode(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	company, survivor := c.Companies[0], filepath.Join(t.TempDir(), "survivor")
	c.putBookings(company, 0, 1000)
	require.NoError(t, c.Down(c.newContext()))
	require.NoError(t, os.CopyFS(survivor, os.DirFS(company.Nodes[0].DataDirectory)))
	require.NoError(t, c.Wipe(c.newContext(), company.Nodes...))
	arguments := []string{"backup", "restore", "--config", company.Nodes[0].ConfigFile, "--generation", "4", "--from"}
	_, err := c.RunCommand(c.newContext(), append(arguments, survivor)...)
	require.ErrorContains(t, err, "holds no complete copy of a ledger")
	clustertest.RunCommand(t, c.Cluster, append(arguments, filepath.Join(survivor, "ledger"))...)
	c.startAndWaitUntilVoting(company.Nodes...)
	c.requireBookings(c.connect(company.Profile), 1000)
	require.Contains(t, c.runAs(company, "status", "--json"), `"restore_id": "4-`)
	require.EqualValues(t, 2, c.auditNode(company.Nodes[0]).Generation, "the audit counts one for each restore")
}

func checkRestore(c *testCluster) {
	t, lost, other, backupDirectory := c.t, c.Companies[0], c.Companies[1], filepath.Join(c.t.TempDir(), "backup")
	c.commit(c.clients[lost], client.Register(&client.Custody{Container: provedContainer}))
	c.putBookings(lost, 0, 9000)
	full := c.createBackup(lost, backupDirectory)
	c.putBookings(lost, 9000, 9100)
	require.Less(t, c.createBackup(lost, backupDirectory).DownloadedBytes, full.DownloadedBytes)

	lostWrite := c.putBookings(lost, 9100, 9101)[0]
	c.handOff(lost, other)
	c.handOff(other, lost)
	require.NoError(t, c.Wipe(c.newContext(), lost.Nodes...))
	restore := func(target *cluster.Node, arguments ...string) error {
		_, err := c.RunCommand(c.newContext(),
			append([]string{"backup", "restore", "--config", target.ConfigFile, "--generation", "2"}, arguments...)...)
		return err
	}
	require.ErrorContains(t, restore(lost.Nodes[1], "--from", backupDirectory), "only that node")
	require.NoError(t, restore(lost.Nodes[0], "--from", backupDirectory))
	require.ErrorContains(t, restore(lost.Nodes[0], "--from", backupDirectory), "must not exist")
	require.NoError(t, restore(lost.Nodes[1]))
	require.NoError(t, restore(lost.Nodes[2]))
	c.startAndWaitUntilVoting(lost.Nodes...)

	// The old client has seen positions of the lost generation.
	c.clients[lost] = c.connect(lost.Profile)
	c.requireBookings(c.clients[lost], 9100)
	lostGeneration := clustertest.ParsePosition(t, lostWrite.Position).Generation
	written := c.putBookings(lost, 9200, 9210)[0]
	require.Greater(t, clustertest.ParsePosition(t, written.Position).Generation, lostGeneration)
	_, err := c.clients[lost].GetEntry(c.newContext(), &nerovav1.GetEntryRequest{Position: lostWrite.Position})
	require.ErrorContains(t, err, fmt.Sprintf("names generation %d,", lostGeneration))

	// The old key is still in the nodes' directory, but signs nothing.
	output, err := c.RunCommand(c.newContext(), "container", "handoff", provedContainer, "--to", other.Name,
		"--request-id", "after-restore", "--timeout", "2s", "--profile", lost.ProfileFile)
	require.Error(t, err)
	require.Contains(t, string(output), "PENDING")
	c.approveNewKey()
	c.runAs(lost, "container", "handoff", provedContainer, "--to", other.Name, "--request-id", "after-restore")

	// With another company down, a certificate needs the restored company's vote.
	require.NoError(t, c.Kill(c.newContext(), c.Companies[3].Nodes...))
	require.EqualValues(t, 5, c.handOff(other, lost).Version)
	require.NoError(t, c.Wipe(c.newContext(), lost.Nodes[0]))
	c.startAndWaitUntilVoting(lost.Nodes[0])
	for _, restored := range lost.Nodes {
		report := c.auditNode(restored)
		require.EqualValues(t, 2, report.Generation)
		require.EqualValues(t, 1, report.UnopenedAnchorCount)
	}
	require.NotContains(t, c.runAs(other, "status", "--json"), `"proven_dishonest": true`)
}
