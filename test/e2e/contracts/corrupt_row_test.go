package contracts_test

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// trimLogs leaves the nodes with logs that do not reach back to the genesis.
func (c *testCluster) trimLogs(nodes []*cluster.Node) {
	clustertest.TrimLogs(c.t, c.Cluster, nodes, c.requirePrivateWriteCommits)
}

func TestSharedContractThatMisreadsItsRowPausesOnlyTheSharedLane(t *testing.T) {
	c := startCluster(t, releaseFaulty, 1, 3)
	nodes := c.ListNodes()
	c.trimLogs(nodes)
	c.startCall(nodes[0], sharedContract, "misread")
	for _, target := range nodes {
		c.waitForStallReason(target, "contract "+sharedContract+": a state row is corrupt")
	}
	for _, target := range nodes {
		c.requirePrivateWriteCommits(target)
		require.NoDirExists(t, target.DataDirectory+"/ledger/discarded-1")
	}
	// Once its company has executed the slot, the last node takes the failure as its own, and repairs itself.
	c.installRelease(releaseFirst, nodes[:2]...)
	c.requireTotal(nodes[2], sharedContract, c.submit(nodes[0], makeCall(sharedContract, "")).Position, "1400")
}

func TestCorrectedPrivateContractContinuesWithTheDiscardedLedger(t *testing.T) {
	c := startCluster(t, releaseFaulty, 1, 1)
	nodes := c.ListNodes()
	c.submit(nodes[0], makeCall(privateContract, ""))
	c.trimLogs(nodes)
	c.startCall(nodes[0], privateContract, "misread")
	c.waitForLog(nodes[0], "restoring the state from other nodes")
	c.installRelease(releaseFirst, nodes...)
	c.requireTotal(nodes[0], privateContract, c.submit(nodes[0], makeCall(privateContract, "")).Position, "2100")
	c.requireAuditPasses(nodes[0])
}

func TestRestartWithTheSameContractDiscardsTheReportedStateAgain(t *testing.T) {
	c := startCluster(t, releaseFaulty, 1, 1)
	nodes := c.ListNodes()
	c.trimLogs(nodes)
	c.startCall(nodes[0], privateContract, "misread")
	// Each process discards the ledger once, and then fails to restore it instead of taking it back.
	waitForFailedRestore := func(discardCount int) {
		var parts []string
		require.Eventually(t, func() bool {
			log, _ := os.ReadFile(nodes[0].LogFile)
			parts = strings.Split(string(log), "the storage is damaged")
			return len(parts) > discardCount && strings.Contains(parts[len(parts)-1], "state restore failed")
		}, clustertest.Timeout, pollInterval)
		require.Len(t, parts, discardCount+1)
	}
	waitForFailedRestore(1)
	require.NoError(t, c.Stop(c.ctx, nodes...))
	require.NoError(t, c.Start(c.ctx, nodes...))
	waitForFailedRestore(2)
	require.False(t, nodes[0].GetStatus(c.ctx).IsReady)
}

func TestSharedContractThatMisreadsItsRowInAReplayPausesOnlyTheSharedLane(t *testing.T) {
	c := startCluster(t, releaseFirst, 1, 3)
	nodes := c.ListNodes()
	c.trimLogs(nodes)
	c.submit(nodes[0], makeCall(sharedContract, "misread"))
	require.NoError(t, c.Kill(c.ctx, nodes...))
	c.selectRelease(releaseFaulty)
	require.NoError(t, c.Start(c.ctx, nodes...))
	for _, target := range nodes {
		c.waitForStallReason(target, "contract "+sharedContract+": a state row is corrupt")
	}
	require.Never(t, func() bool {
		return slices.ContainsFunc(nodes, func(target *cluster.Node) bool {
			_, err := os.Stat(target.DataDirectory + "/ledger/discarded-1")
			return err == nil
		})
	}, 2*time.Second, pollInterval)
	c.requirePrivateWriteCommits(nodes[0])
}

func TestNodeWithAHungPrivateContractStopsOnSIGTERM(t *testing.T) {
	c := startCluster(t, releaseFaulty, 1, 1)
	target := c.ListNodes()[0]
	c.submit(target, makeCall(privateContract, ""))
	c.startCall(target, privateContract, "hang")
	c.waitForStallReason(target, "has not returned")
	require.NoError(t, syscall.Kill(target.GetPID(), syscall.SIGTERM))
	c.waitForExit(target, "the node has stopped without a flush")
	c.selectRelease(releaseFirst)
	require.NoError(t, c.StartAndWait(c.ctx, target))
	c.requireTotal(target, privateContract, c.submit(target, makeCall(privateContract, "")).Position, "2100")
}
