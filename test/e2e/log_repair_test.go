package e2e_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func getFrameCopiesPath(member *cluster.Node) string {
	return filepath.Join(member.DataDirectory, "log", "current", "frame-copies")
}

// damageFrameCopies flips a byte in each slot of the ring, so that no copy restores its frame.
func damageFrameCopies(t *testing.T, member *cluster.Node) {
	const slotCount = 8
	ring, err := os.ReadFile(getFrameCopiesPath(member))
	require.NoError(t, err)
	for slot := range slices.Chunk(ring, len(ring)/slotCount) {
		slot[0] ^= 1
	}
	require.NoError(t, os.WriteFile(getFrameCopiesPath(member), ring, 0o600))
}

func TestNodeWithTwoSyncsCopiesNoFrameBesideNodesThatDo(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, func(member *cluster.Node, text string) string {
		if member == member.Company.Nodes[0] {
			return "storage.two_syncs = true\n" + text
		}
		return text
	})
	company := c.Companies[0]
	c.putBookings(company, 0, 10)
	require.NoError(t, c.CutPower(c.newContext(), company.Nodes...))
	c.startAndWaitUntilVoting(company.Nodes...)
	c.requireBookings(c.clients[company], 10)
	require.NoFileExists(t, getFrameCopiesPath(company.Nodes[0]))
	require.FileExists(t, getFrameCopiesPath(company.Nodes[1]))
}

// The source's ledger may be wrong, and would answer unopposed once its copy had replaced the other running ledger.
func TestLogRepairCopiesNoLedgerBeforeAComparison(t *testing.T) {
	const bookingCount, damagedKey = 100, "key-of-the-damaged-entry"
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useDefaultConfig)
	company := c.Companies[0]
	source, damaged, absent := company.Nodes[0], company.Nodes[1], company.Nodes[2]
	c.commit(c.connectToNode(damaged), client.Put(damagedKey, []byte("1")))
	c.putBookings(company, 0, bookingCount)
	clustertest.TrimLogs(t, c.Cluster, []*cluster.Node{source, absent}, func(member *cluster.Node) {
		c.commit(c.connectToNode(member), client.Put("trimmed", nil))
	})
	c.commit(c.connectToNode(damaged), client.Put("last", nil))
	require.NoError(t, c.Kill(c.newContext(), company.Nodes...))

	path := filepath.Join(damaged.DataDirectory, "log", "current", "00000001.wal")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	offset := bytes.Index(data, []byte(damagedKey))
	require.Positive(t, offset)
	data[offset] ^= 1
	data[offset+4096] ^= 1 // Parity would repair one block.
	require.NoError(t, os.WriteFile(path, data, 0o600))
	damageFrameCopies(t, damaged)

	require.NoError(t, c.Start(c.newContext(), source, damaged))
	c.waitForLogMessage(damaged, "compare the ledger with the other nodes")
	c.startAndWaitUntilVoting(absent, source, damaged)
	c.requireBookings(c.connectToNode(damaged), bookingCount)
	c.commit(c.connectToNode(damaged), client.Put("repaired", []byte("1")))
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(damaged.DataDirectory, "ledger", "unconfirmed-copy"))
		return os.IsNotExist(err)
	}, recoveryTimeout, pollInterval)
	c.auditNode(damaged)
}
