package e2e_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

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
