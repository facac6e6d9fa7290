package companylog

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

// failReadsOfExistingFiles makes the files of the log with suffix return EIO from the next start on, while *isFailing
// and until the log is retired.
func (n *testNode) failReadsOfExistingFiles(suffix string, isFailing *bool) {
	n.wrapFS = func(inner vfs.FS) vfs.FS {
		isRetired := false
		return errorfs.Wrap(inner, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRetired = isRetired || operation.Kind == errorfs.OpRename
			if *isFailing && !isRetired && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, suffix) {
				return syscall.EIO
			}
			return nil
		}))
	}
}

func TestUnreadableNewestSegmentIsRepaired(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, suffix := range []string{".wal", "end-marker"} {
			c, isFailing := commitUnflushedAndKill(t, engine), true
			for _, node := range c.nodes {
				node.failReadsOfExistingFiles(suffix, &isFailing)
				node.start()
			}
			c.requireNoLeader(c.nodes...)
			require.Contains(t, c.nodes[0].core.GetStatus().Reason, "the log is unreadable")
			require.ErrorIs(t, c.nodes[0].core.Vouch(), syscall.EIO)
			isFailing = false
			c.requireOriginalLogsCommit()

			node := c.listFollowers()[0]
			node.kill()
			node.failReadsOfExistingFiles(suffix, new(true))
			node.start()
			c.commitRecords(1)
			c.waitUntilHealthy()
			require.Greater(t, node.core.saved.replicaID, local.ReplicaID(len(c.nodes)))
		}
	})
}

// syncWithoutCommit returns records that every node has in frames of their own, and that no node knows to be committed.
// All nodes have then lost power.
func (c *cluster) syncWithoutCommit(recordCount int) (records []string) {
	c.runFor(time.Second)
	leader := c.findLeader()
	c.isBlocked = func(sent packet) bool { return c.isEngineMessage(sent, local.MessageAppendReply) }
	for range recordCount {
		records = append(records, c.proposeRecord(leader))
		c.runFor(40 * time.Millisecond)
	}
	for _, node := range c.nodes {
		require.Equal(c.t, leader.core.log.GetLastIndex(), node.core.syncs.syncedIndex)
	}
	c.runFor(stepDuration)
	for _, node := range c.nodes {
		node.cutPower()
	}
	c.heal()
	return records
}

func TestLogsWithDifferentDamageToUncommittedEntriesRepairEachOther(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		records := c.syncWithoutCommit(3)
		for i, node := range c.nodes {
			require.True(t, damageFrame(t, node.disk.fs, []byte(records[i]), 0))
			node.start()
		}
		c.commitRecords(1)
		c.waitUntilHealthy()
		c.requireUnchangedReplicaIDs(3)
		require.Subset(t, c.committed, records)
	})
}

func TestVouchDropsOnlyTheEntriesFromAnUncommittedOneThatIsDamagedEverywhere(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		records := c.syncWithoutCommit(3)
		for _, node := range c.nodes {
			require.True(t, damageFrame(t, node.disk.fs, []byte(records[1]), 0))
			node.start()
		}
		c.requireNoLeader(c.nodes...)
		for _, node := range c.nodes {
			require.Contains(t, node.core.GetStatus().Reason, "may hold acknowledged writes")
			require.NoError(t, node.core.Vouch())
		}
		for range 2 {
			c.commitRecords(2)
			c.waitUntilHealthy()
			for _, node := range c.nodes {
				node.kill()
				node.start()
				require.False(t, node.core.repair.isActive())
			}
		}
		require.True(t, c.isCommitted(records[0]))
	})
}
