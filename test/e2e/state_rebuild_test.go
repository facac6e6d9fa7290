package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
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
	require.NoError(t, c.Start(c.newContext(), member))
	require.Eventually(t, func() bool { return strings.Contains(member.ReadLogTail(), "copy of the request id") },
		recoveryTimeout, 20*time.Millisecond)
	require.NoError(t, c.Stop(c.newContext(), member))

	discarded := filepath.Join(t.TempDir(), "discarded-1")
	require.NoError(t, os.CopyFS(discarded, os.DirFS(filepath.Join(member.DataDirectory, "ledger", "discarded-1"))))
	writes := clustertest.RunCommand(t, c.Cluster, "backup", "writes", "--config", member.ConfigFile, discarded)
	require.Equal(t, writeCount, strings.Count(writes, `"key":`))
	clustertest.RunCommand(t, c.Cluster, "backup", "verify", "--audit", "--config", member.ConfigFile, discarded)
	require.NoError(t, c.Wipe(c.newContext(), member))
	clustertest.RunCommand(t, c.Cluster,
		"backup", "restore", "--config", member.ConfigFile, "--generation", "2", "--from", discarded)
	c.startAndWaitUntilVoting(member)
	c.requireBookings(c.connect(company.Profile), bookingCount)
	c.auditNode(member)
}

func TestRestoreFromADiscardedLedgerKeepsTheWritesAfterItsLastFlush(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	company := c.Companies[0]
	member := company.Nodes[0]
	c.trimLogsAndStop(company)
	// The earlier ledger beside the later log is what a crash before the next flush leaves.
	oldDirectory := t.TempDir()
	discarded := filepath.Join(oldDirectory, "ledger", "discarded-1")
	require.NoError(t, os.CopyFS(discarded, os.DirFS(filepath.Join(member.DataDirectory, "ledger", "current"))))
	c.startAndWaitUntilVoting(member)
	c.runAs(company, "record", "put", "unflushed", "1")
	require.NoError(t, c.Kill(c.newContext(), member))
	require.NoError(t, os.CopyFS(filepath.Join(oldDirectory, "log"), os.DirFS(filepath.Join(member.DataDirectory, "log"))))
	require.NoError(t, c.Wipe(c.newContext(), member))
	clustertest.RunCommand(t, c.Cluster,
		"backup", "restore", "--config", member.ConfigFile, "--generation", "2", "--from", discarded)
	c.startAndWaitUntilVoting(member)
	_, err := c.connect(company.Profile).GetRecord(c.newContext(),
		&nerovav1.GetRecordRequest{Key: "unflushed", Linearizable: true})
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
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
