package companylog

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/network/identity"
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

// startWithSharedCounterFile restarts the nodes with counters in one file, as in containers that share /dev/shm.
func (c *cluster) startWithSharedCounterFile(path string) {
	for _, node := range c.nodes {
		if node.core != nil {
			node.kill()
		}
		counter, err := openFileSyncCounter(path, computeNodeKey(identity.Identity{}, node.name))
		require.NoError(c.t, err)
		c.t.Cleanup(func() { require.NoError(c.t, counter.Close()) })
		node.fileCounter = counter
		node.start()
	}
}

func TestNodesWithOneCounterFileKeepTheirOwnCounters(t *testing.T) {
	c, path := startCluster(t, engines[0], 3), filepath.Join(t.TempDir(), "counters")
	c.startWithSharedCounterFile(path)
	c.commitRecords(1)
	oldDisk := c.nodes[0].copyDisk()
	c.commitRecords(3)
	c.runFor(time.Second)
	c.nodes[0].kill()
	c.nodes[0].disk = oldDisk
	c.startWithSharedCounterFile(path)
	require.True(t, c.nodes[0].core.hasRetiredLog)
	for _, node := range c.nodes[1:] {
		require.Equal(t, diskVerified, node.core.diskState)
	}
	c.commitRecords(1)
}

func TestCounterOfRelease5ServesOnlyTheNodeThatStoredIt(t *testing.T) {
	for _, isDiskOld := range []bool{false, true} {
		c, path := startCluster(t, engines[0], 3), filepath.Join(t.TempDir(), "counters")
		owner := c.nodes[1]
		oldDisk := owner.copyDisk()
		c.commitRecords(3)
		c.runFor(time.Second)
		contents, err := binary.Append(nil, binary.NativeEndian,
			[]uint64{1, owner.counter.historyID, owner.counter.syncCount})
		require.NoError(t, errors.Join(err, os.WriteFile(path, contents, 0o600)))
		if owner.kill(); isDiskOld {
			owner.disk = oldDisk
		}
		for range 2 { // The first process stores no count.
			c.startWithSharedCounterFile(path)
			for _, node := range c.nodes {
				require.Equal(t, node == owner && isDiskOld, node.core.hasRetiredLog)
				require.Equal(t, node == owner && !isDiskOld, node.core.diskState == diskVerified)
			}
		}
	}
}

func TestNodeKeysDifferBetweenCompaniesAndOutlastARestore(t *testing.T) {
	carrier := identity.Identity{Company: "carrier1"}
	key := computeNodeKey(carrier, "node1")
	require.Equal(t, key, computeNodeKey(carrier.WithRestoreID(2), "node1"))
	require.NotEqual(t, key, computeNodeKey(identity.Identity{Company: "carrier2"}, "node1"))
	carrier.Consortium[0] = 1
	require.NotEqual(t, key, computeNodeKey(carrier, "node1"))
}
