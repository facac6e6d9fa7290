package contracts_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodeInstallsACopyWhileASharedContractHangs(t *testing.T) {
	c := startCluster(t, releaseFaulty, 1, 3)
	nodes := c.ListNodes()
	c.startCall(nodes[0], sharedContract, "hang")
	for _, target := range nodes {
		c.waitForStallReason(target, "contract "+sharedContract+" has not returned")
	}
	lagging, oldDirectory := nodes[2], filepath.Join(t.TempDir(), "data")
	require.NoError(t, c.Stop(c.ctx, lagging))
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(lagging.DataDirectory)))
	require.NoError(t, c.StartAndWait(c.ctx, lagging))
	c.requirePrivateWriteCommits(lagging)
	c.trimLogs(nodes)

	require.NoError(t, c.Stop(c.ctx, lagging))
	require.NoError(t, os.RemoveAll(lagging.DataDirectory))
	require.NoError(t, os.CopyFS(lagging.DataDirectory, os.DirFS(oldDirectory)))
	require.NoError(t, c.StartAndWait(c.ctx, lagging))
	c.requirePrivateWriteCommits(lagging)
}
