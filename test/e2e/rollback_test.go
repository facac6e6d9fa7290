package e2e_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestCompanyWithRolledBackDisksStopsAndIsRestored(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	rolledBack, other := c.Companies[0], c.Companies[1]
	target := rolledBack.Nodes[0]
	c.commit(c.clients[rolledBack], client.Register(&client.Custody{Container: provedContainer}))
	c.putBookings(rolledBack, 0, 10)
	require.NoError(t, c.CopyDisk(target))
	c.handOff(rolledBack, other)
	c.handOff(other, rolledBack)
	require.NoError(t, c.CutPower(c.newContext(), target))
	require.NoError(t, c.RestoreDisk(c.newContext(), target))
	for range 2 {
		require.NoError(t, os.Truncate(target.LogFile, 0))
		require.NoError(t, c.Start(c.newContext(), target))
		require.Eventually(t, func() bool { return target.GetPID() == 0 }, recoveryTimeout, 20*time.Millisecond)
		require.Contains(t, target.ReadLogTail(), "were rolled back")
	}

	survivor := filepath.Join(t.TempDir(), "survivor")
	require.NoError(t, os.CopyFS(survivor, os.DirFS(filepath.Join(target.DataDirectory, "ledger"))))
	require.NoError(t, c.Wipe(c.newContext(), target))
	clustertest.RunCommand(t, c.Cluster,
		"backup", "restore", "--config", target.ConfigFile, "--generation", "2", "--from", survivor)
	c.startAndWaitUntilVoting(target)
	c.clients[rolledBack] = c.connect(rolledBack.Profile)
	c.requireBookings(c.clients[rolledBack], 10)
	c.approveNewKey()
	require.EqualValues(t, 4, c.handOff(rolledBack, other).Version)
	require.Positive(t, c.auditNode(target).UnopenedAnchorCount)
}
