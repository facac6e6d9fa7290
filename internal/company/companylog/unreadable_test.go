package companylog

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// failReads makes the second file of the log return EIO from the next start on, while *isFailing.
func (n *testNode) failReads(isFailing *bool) {
	n.wrapFS = func(inner vfs.FS) vfs.FS {
		return errorfs.Wrap(inner, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if *isFailing && operation.Kind == errorfs.OpFileReadAt && inner.PathBase(operation.Path) == "00000002.wal" {
				return syscall.EIO
			}
			return nil
		}))
	}
}

// commitUnflushedAndKill stops all nodes, whose logs then hold the only copies of the records in several files.
func commitUnflushedAndKill(t *testing.T, engine local.Factory) *cluster {
	c := startCluster(t, engine, 3)
	for _, node := range c.nodes {
		node.isFlushDisabled = true
	}
	c.commitSealedRecords(20)
	for _, node := range c.nodes {
		node.kill()
	}
	return c
}

func (c *cluster) requireOriginalLogsCommit() {
	c.t.Helper()
	c.commitRecords(1)
	c.waitUntilHealthy()
	for i, node := range c.nodes {
		require.EqualValues(c.t, i+1, node.core.saved.replicaID)
		require.Zero(c.t, node.restoreCount)
	}
}

func TestEntriesOfAnUnreadableFileAreCopiedFromAnotherNode(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := commitUnflushedAndKill(t, engine)
		for _, node := range c.nodes[:2] {
			node.failReads(new(true))
			node.start()
			require.True(t, node.core.repair.isActive())
		}
		c.nodes[2].start()
		c.requireOriginalLogsCommit()
		for _, node := range c.nodes[:2] {
			node.kill()
			node.start()
			require.False(t, node.core.repair.isActive())
		}
		c.requireOriginalLogsCommit()
	})
}

func TestCompanyResumesAfterATemporaryReadErrorOfEveryLog(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, isFailing := commitUnflushedAndKill(t, engine), true
		for _, node := range c.nodes {
			node.isFlushDisabled = false
			node.failReads(&isFailing)
			node.start()
			c.runFor(time.Second)
			node.kill() // The next start trims the entries before the unreadable ones.
			node.start()
		}
		c.requireNoLeader(c.nodes...)
		isFailing = false
		c.requireOriginalLogsCommit()
	})
}

func TestLogWithAnUnreadableFileIsNotRetiredAtStart(t *testing.T) {
	c := commitUnflushedAndKill(t, engines[0])
	node := c.nodes[0]
	historyID, syncCount := node.counter.Load()
	require.NoError(t, node.counter.Store(historyID, syncCount+100))
	node.failReads(new(true))
	node.start()
	c.runFor(3 * rereadInterval)
	require.ErrorIs(t, node.core.unreadable.err, wal.ErrUnreadable)
	require.False(t, store{node.disk.fs, logDirectory}.hasRetiredLog())
}
