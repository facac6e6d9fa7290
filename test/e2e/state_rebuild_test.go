package e2e_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// trimLogsAndStop leaves the nodes of company with logs that do not reach back to the genesis. It returns
// the number of its writes.
func (c *testCluster) trimLogsAndStop(company *cluster.Company) (writeCount int) {
	clustertest.TrimLogs(c.t, c.Cluster, company.Nodes, func(member *cluster.Node) {
		c.commit(c.connectToNode(member), client.Put("trimmed", nil))
		writeCount++
	})
	require.NoError(c.t, c.Stop(c.newContext(), company.Nodes...))
	return writeCount
}

func TestCompanyRebuildsTheStateThatEveryNodeHasLost(t *testing.T) {
	t.Parallel()
	const bookingCount = 3000
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useSmallSegments)
	company := c.Companies[0]
	c.commit(c.clients[company], client.Register(&client.Custody{Container: provedContainer}))
	putOnce := func() string { return c.runAs(company, "record", "put", "once", "1", "--request-id", "once") }
	expected := putOnce()
	c.putBookings(company, 0, bookingCount)
	c.trimLogsAndStop(company)
	for index, keyspaces := range []string{"plshdn", "plshd", "plshn"} {
		clustertest.RemoveStateFiles(t, company.Nodes[index], keyspaces)
	}

	c.startAndWaitUntilVoting(company.Nodes...)
	for _, member := range company.Nodes {
		c.requireBookings(c.connectToNode(member), bookingCount)
		c.auditNode(member)
	}
	require.Equal(t, expected, putOnce())
}

func TestOnlyNodeWithoutStateIsRestoredFromItsDiscardedLedger(t *testing.T) {
	t.Parallel()
	const bookingCount = 3000
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	company := c.Companies[0]
	member := company.Nodes[0]
	c.putBookings(company, 0, bookingCount)
	writeCount := bookingCount + c.trimLogsAndStop(company)
	clustertest.RemoveStateFiles(t, member, "plshdn")
	require.NoError(t, storage.Discard(vfs.Default, filepath.Join(member.DataDirectory, "ledger")))

	discarded := filepath.Join(t.TempDir(), "discarded-1")
	require.NoError(t, os.CopyFS(discarded, os.DirFS(filepath.Join(member.DataDirectory, "ledger", "discarded-1"))))
	writes := clustertest.RunCommand(t, c.Cluster, "backup", "writes", "--config", member.ConfigFile, discarded)
	require.Equal(t, writeCount, strings.Count(writes, `"key":`))
	clustertest.RunCommand(t, c.Cluster, "backup", "verify", "--audit", "--config", member.ConfigFile, discarded)
	require.Contains(t, c.verifyLedger(member, discarded), "has no log beside it")
	require.NoError(t, c.Wipe(c.newContext(), member))
	clustertest.RunCommand(t, c.Cluster,
		"backup", "restore", "--config", member.ConfigFile, "--generation", "2", "--from", discarded)
	c.startAndWaitUntilVoting(member)
	c.requireBookings(c.connect(company.Profile), bookingCount)
	c.auditNode(member)
}

// killBeforeNextFlush leaves a company killed, with the last call of write only in the log of member. A node
// chooses the time of its first flush at random, so that can take several attempts.
func (c *testCluster) killBeforeNextFlush(member *cluster.Node, write func()) {
	for isKilled := false; !isKilled; isKilled = c.killWithoutFlush(member, write) {
		c.trimLogsAndStop(member.Company)
	}
}

// killWithoutFlush starts a stopped company, calls write and kills it. If member has flushed meanwhile, it starts the
// company again and returns false.
func (c *testCluster) killWithoutFlush(member *cluster.Node, write func()) bool {
	readFlushedIndex := func() uint64 {
		stored, err := lsm.ReadManifest(vfs.Default, filepath.Join(member.DataDirectory, "ledger", "current", "tables"))
		require.NoError(c.t, err)
		manifest, err := storage.NewManifest(stored)
		require.NoError(c.t, err)
		return replica.GetFlushedIndex(manifest)
	}
	flushedIndex := readFlushedIndex()
	c.startAndWaitUntilVoting(member.Company.Nodes...)
	write()
	require.NoError(c.t, c.Kill(c.newContext(), member.Company.Nodes...))
	if readFlushedIndex() == flushedIndex {
		return true
	}
	c.startAndWaitUntilVoting(member.Company.Nodes...)
	return false
}

func TestRestoreFromADiscardedLedgerKeepsTheWritesAfterItsLastFlush(t *testing.T) {
	t.Parallel()
	for _, subdirectory := range []string{"ledger/discarded-1", "ledger"} {
		c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
		company := c.Companies[0]
		member := company.Nodes[0]
		var key, expected string
		put := func() string { return c.runAs(company, "record", "put", key, "1", "--request-id", key) }
		c.killBeforeNextFlush(member, func() {
			key += "unflushed"
			expected = put()
		})
		if subdirectory != "ledger" {
			require.NoError(t, storage.Discard(vfs.Default, filepath.Join(member.DataDirectory, "ledger")))
		}
		c.restoreFromNode(member, subdirectory)
		_, err := c.connect(company.Profile).GetRecord(c.newContext(),
			&nerovav1.GetRecordRequest{Key: key, Linearizable: true})
		require.NoError(t, err)
		require.Equal(t, expected, put())
	}
}

// restoreFromNode restores all nodes of a company from a subdirectory of the data directory of survivor.
func (c *testCluster) restoreFromNode(survivor *cluster.Node, subdirectory string) {
	company, oldDirectory := survivor.Company, c.t.TempDir()
	require.NoError(c.t, os.CopyFS(oldDirectory, os.DirFS(survivor.DataDirectory)))
	require.NoError(c.t, c.Wipe(c.newContext(), company.Nodes...))
	source := filepath.Join(oldDirectory, subdirectory)
	clustertest.RunCommand(c.t, c.Cluster, "backup", "verify", "--audit", "--config", company.Nodes[0].ConfigFile, source)
	for _, member := range company.Nodes {
		clustertest.RunCommand(c.t, c.Cluster,
			"backup", "restore", "--config", member.ConfigFile, "--generation", "2", "--from="+source)
		source = ""
	}
	c.startAndWaitUntilVoting(company.Nodes...)
}

// verifyLedger returns the output and the log of a successful "backup verify" of source.
func (c *testCluster) verifyLedger(member *cluster.Node, source string) string {
	verify := exec.CommandContext(c.newContext(), c.Executable, "backup", "verify", "--config", member.ConfigFile, source)
	verify.Env = append(os.Environ(), c.Environment...)
	output, err := verify.CombinedOutput()
	require.NoError(c.t, err, "%s", output)
	return string(output)
}

func TestRestoreAfterACrashAndTheLossOfAllStateFilesKeepsEveryWrite(t *testing.T) {
	t.Parallel()
	const bookingCount = 300
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useSmallSegments)
	company := c.Companies[0]
	var key, expected string
	put := func() string { return c.runAs(company, "record", "put", key, "1", "--request-id", key) }
	c.killBeforeNextFlush(company.Nodes[0], func() {
		if key == "" {
			c.commit(c.connect(company.Profile), client.Register(&client.Custody{Container: provedContainer}))
			c.putBookings(company, 0, bookingCount)
		}
		key += "unflushed"
		expected = put()
	})
	for _, member := range company.Nodes {
		require.NoError(t, os.RemoveAll(filepath.Join(member.DataDirectory, "ledger", "current", "tables")))
	}
	// Nodes without a state still elect a leader, which commits their last entries. No status shows when it has.
	source := filepath.Join(company.Nodes[0].DataDirectory, "ledger", "discarded-1")
	for isComplete := false; !isComplete; {
		clustertest.RunUntilNextTerm(t, c.Cluster, company.Nodes)
		isComplete = !strings.Contains(c.verifyLedger(company.Nodes[0], source), "may lack the last writes")
	}

	c.restoreFromNode(company.Nodes[0], "ledger/discarded-1")
	c.requireBookings(c.connect(company.Profile), bookingCount)
	require.Eventually(t, func() bool { // A local read does not wait for the shared lane.
		_, err := c.RunCommand(c.newContext(),
			"container", "show", provedContainer, "--local", "--profile", company.ProfileFile)
		return err == nil
	}, recoveryTimeout, pollInterval)
	require.Equal(t, expected, put())
}

// waitUntilInSegment waits for the background writer of the private chain, which can follow the acknowledgement.
func (c *testCluster) waitUntilInSegment(member *cluster.Node, positionText string) {
	position, err := ledger.ParsePosition(positionText)
	require.NoError(c.t, err)
	directory := filepath.Join(member.DataDirectory, "ledger", "current")
	require.Eventually(c.t, func() (isWritten bool) {
		// The end of the files can be incomplete. Only the blocks after a damaged one need the company's secret.
		_ = storage.SalvagePrivateEntries(c.t.Context(), vfs.Default, directory, ledger.NewSecret([32]byte{}), position.Index,
			func(index uint64, _ []byte) error {
				isWritten = isWritten || index == position.Index
				return nil
			})
		return isWritten
	}, recoveryTimeout, 20*time.Millisecond)
}

func TestOnlyNodeWithoutItsManifestRepairsItself(t *testing.T) {
	t.Parallel()
	const bookingCount = 3000
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	company := c.Companies[0]
	member := company.Nodes[0]
	c.putBookings(company, 0, bookingCount)
	c.trimLogsAndStop(company)
	require.NoError(t, os.Remove(filepath.Join(member.DataDirectory, "ledger", "current", "tables", "manifest")))
	c.startAndWaitUntilVoting(member)
	c.requireBookings(c.connectToNode(member), bookingCount)
	c.auditNode(member)
}

func TestOnlyIntactLedgerIsOnANodeWithoutALog(t *testing.T) {
	t.Parallel()
	const bookingCount = 3000
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useSmallSegments)
	company := c.Companies[0]
	c.putBookings(company, 0, bookingCount)
	c.trimLogsAndStop(company)
	require.NoError(t, os.RemoveAll(filepath.Join(company.Nodes[0].DataDirectory, "log")))
	for _, member := range company.Nodes[1:] {
		require.NoError(t, os.RemoveAll(filepath.Join(member.DataDirectory, "ledger")))
	}
	c.startAndWaitUntilVoting(company.Nodes...)
	for _, member := range company.Nodes {
		c.requireBookings(c.connectToNode(member), bookingCount)
	}
}
