package companylog

import (
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

// Each path to a log has its own sync counter.
func TestLogThatRanUnderAnotherPathIsKeptAndItsOldCopyIsNot(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		oldDisk := c.nodes[0].copyDisk()
		c.commitRecords(3)
		c.runFor(time.Second)
		var firstCounters []*MemorySyncCounter
		for _, node := range c.nodes {
			firstCounters = append(firstCounters, node.counter)
			node.cutPower()
			node.start()
		}
		c.commitRecords(3)
		counterOfOldDisk := *firstCounters[0]
		for i, node := range c.nodes {
			node.kill()
			node.counter = firstCounters[i]
			node.start()
		}
		c.commitRecords(1)
		c.requireUnchangedReplicaIDs(3)

		node := c.nodes[0]
		node.kill()
		node.disk = oldDisk
		node.cutPower()
		node.start()
		c.settle()
		node.kill()
		node.counter = &counterOfOldDisk
		node.start()
		require.True(t, node.core.hasRetiredLog)
	})
}

func TestVerificationOfAnIdleLogOutlastsARestart(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, isVouched := range []bool{false, true} {
			c := startCluster(t, engine, 3)
			node := c.listFollowers()[0]
			c.runFor(time.Second)
			node.cutPower()
			if isVouched {
				c.partition(node)
			}
			node.start()
			if c.runFor(time.Second); isVouched {
				require.NoError(t, node.core.Vouch())
				c.runFor(time.Second)
			}
			node.kill()
			node.start()
			require.Equal(t, diskVerified, node.core.diskState)
		}
	})
}

func TestSyncCounterThatCannotBeOpenedIsRemoved(t *testing.T) {
	options := Options{FS: vfs.Default, Directory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	path := GetSyncCounterPath(options.Directory)
	if err := os.Symlink(path, path); err != nil {
		t.Skip("the system has no directory for sync counters:", err)
	}
	t.Cleanup(func() { require.NoError(t, RemoveSyncCounter(options.Directory)) })
	require.IsType(t, new(MemorySyncCounter), openDefaultSyncCounter(options))
	_, err := os.Lstat(path)
	require.ErrorIs(t, err, os.ErrNotExist)
}
