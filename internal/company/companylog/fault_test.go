package companylog

import (
	"bytes"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

// damageFrame is flipBits in two blocks, which is more than parity repairs, and damageCopies.
func damageFrame(t *testing.T, fileSystem vfs.FS, pattern []byte, offset int) bool {
	isFound := flipBits(t, fileSystem, pattern, offset, offset+4096)
	if isFound {
		damageCopies(t, fileSystem)
	}
	return isFound
}

// flipBits flips a bit at each offset from the first copy of pattern in the current
// log's segments, and reports whether there was one.
func flipBits(t *testing.T, fileSystem vfs.FS, pattern []byte, offsets ...int) bool {
	directory := fileSystem.PathJoin(logDirectory, currentDirectory)
	for _, name := range listSegments(t, fileSystem) {
		file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		contents, err := io.ReadAll(file)
		require.NoError(t, err)
		start := bytes.Index(contents, pattern)
		for _, offset := range offsets {
			if start < 0 {
				break
			}
			_, err = file.WriteAt([]byte{contents[start+offset] ^ 1}, int64(start+offset))
			require.NoError(t, err)
			require.NoError(t, file.Sync())
		}
		require.NoError(t, file.Close())
		if start >= 0 {
			return true
		}
	}
	return false
}

// A node lags, the log is trimmed during its transfer, and its source dies.
func TestTrimDuringRestore(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		leader, followers := c.findLeader(), c.listFollowers()
		lagging := followers[3]
		replicaID := lagging.core.saved.replicaID
		lagging.kill()
		c.commitRecords(300)
		lagging.isRestoreStalled = true
		lagging.start()
		c.waitUntil("the node restores", lagging.core.isRestoring)
		firstIndex := lagging.core.log.GetFirstIndex()

		c.commitRecords(300)
		require.Greater(
			t,
			leader.core.log.GetFirstIndex(),
			firstIndex+200,
			"the transfer does not hold back the leader's trimming",
		)
		require.Equal(t, firstIndex, lagging.core.log.GetFirstIndex(), "the transfer's target did not move")
		require.False(t, lagging.core.GetStatus().IsReady)
		sources := lagging.core.listRestoreSources()
		require.Equal(t, leader.name, sources[len(sources)-1])

		c.getNode(sources[0]).kill()
		lagging.isRestoreStalled = false
		c.waitUntilHealthy()
		require.Equal(t, 1, lagging.restoreCount)
		require.Equal(t, replicaID, lagging.core.saved.replicaID)
	})
}

func TestLeaderWithoutItsStateTransfersLeadership(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		leader, followers := c.findLeader(), c.listFollowers()
		c.commitRecords(100)
		stateless, lagging := followers[0], followers[1]
		stateless.kill()
		stateless.disk.durableRecords, stateless.isRestoreStalled = nil, true
		stateless.start()
		c.partition(lagging)
		c.commitRecords(1)
		leader.kill()
		c.heal()
		// Only the stateless node's log can win the election.
		require.Same(t, lagging, c.waitForLeader())
		c.commitRecords(1)
	})
}

// A paused leader wakes after its successor has committed.
func TestPausedLeader(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		paused := c.findLeader()
		// The replies to this heartbeat round are read only after the pause.
		paused.core.NotifyConnected("")
		paused.isPaused = true
		c.settle()
		c.partition(paused)
		c.commitRecords(3)
		committedCount := uint64(len(c.committed))

		paused.isPaused = false
		require.Equal(t, RoleLeader, paused.getRole())
		sequence := paused.core.RequestReadIndex()
		record := c.proposeRecord(paused)
		c.runFor(300 * time.Millisecond)
		confirmed, _ := paused.core.GetReadIndex()
		require.Less(t, confirmed, sequence, "the deposed leader served a linearizable read")

		c.heal()
		c.waitUntilHealthy()
		confirmed, index := paused.core.GetReadIndex()
		require.Equal(t, sequence, confirmed)
		require.GreaterOrEqual(t, index, committedCount)
		require.False(t, c.isCommitted(record))
	})
}

// A proposal during an aborted leadership transfer is not dropped between two
// that commit.
func TestAbortedTransfer(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		leader, target := c.findLeader(), c.listFollowers()[0]
		c.runFor(time.Second)
		c.partition(target)
		before := c.proposeRecord(leader)
		_, err := leader.core.RequestChange(Change{ChangeTransferLeadership, Member{Name: target.name}})
		require.NoError(t, err)
		during := c.proposeRecord(leader)
		c.settle()
		require.False(t, c.isCommitted(during), "the transfer holds proposals")
		c.waitUntil("the transfer is aborted", func() bool { return leader.core.leadership.transfer == nil })
		after := c.proposeRecord(leader)
		c.settle()
		require.Equal(t, []string{before, during, after}, c.committed[len(c.committed)-3:])
		require.Zero(t, leader.core.leadership.pendingBytes)
	})
}

// Record 8 reaches a majority while the message with record 7 is lost.
func TestNoRecordCommitsWithoutItsPredecessor(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		leader := c.findLeader()
		c.partition(leader)
		seventh := c.proposeRecord(leader)
		c.heal()
		eighth := c.proposeRecord(leader)
		leader.kill()
		c.commitRecords(1)
		leader.start()
		c.waitUntilHealthy()
		require.False(t, c.isCommitted(seventh))
		require.False(t, c.isCommitted(eighth))
	})
}

func TestSlowFollowerBoundsWhatTheLeaderSends(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		c.disableSnapshots()
		leader, slow := c.findLeader(), c.listFollowers()[0]
		slow.isDiskStalled = true
		startIndex := slow.core.log.GetLastIndex()
		const recordBytes = 256 << 10
		for range 3 * maxInflightBytes / recordBytes {
			require.NoError(t, leader.core.Propose(make([]byte, recordBytes)))
			c.runFor(20 * time.Millisecond)
		}
		require.Equal(t, leader.core.log.GetLastIndex(), leader.core.commitIndex)
		require.Zero(t, leader.core.leadership.pendingBytes)
		require.LessOrEqual(t, int(slow.core.log.GetLastIndex()-startIndex)*recordBytes, maxInflightBytes+maxBatchBytes)
		slow.isDiskStalled = false
		c.waitUntilHealthy()
	})
}

func TestLeaderStuckInSyncStepsDown(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		stuck := c.findLeader()
		stuck.isDiskStalled = true
		c.commitRecords(3)
		elapsed := c.waitUntil(
			"another node leads",
			func() bool { return c.findLeader() != nil && c.findLeader() != stuck },
		)
		require.Less(t, elapsed, 2*time.Second)

		// The stuck node does not obstruct a later election either.
		c.findLeader().kill()
		c.commitRecords(1)
		stuck.isDiskStalled = false
		c.waitUntilHealthy()
	})
}

func TestNodeStuckInApplyStopsLeadingAndServing(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		stuck := c.findLeader()
		stuck.isApplyStalled = true
		c.commitRecords(1)
		elapsed := c.waitUntil(
			"another node leads",
			func() bool { return c.findLeader() != nil && c.findLeader() != stuck },
		)
		require.LessOrEqual(t, elapsed, time.Second)
		require.Equal(t, RoleRecovering, stuck.getRole())
		stuck.isApplyStalled = false
		c.waitUntilHealthy()

		// With every node equally slow, none is preferable.
		leader := c.findLeader()
		for _, node := range c.nodes {
			node.isApplyStalled = true
		}
		c.proposeRecord(leader)
		c.runFor(10 * time.Second)
		require.Same(t, leader, c.findLeader())
		require.Equal(t, RoleFollower, stuck.getRole())
	})
}

func TestNodeWithAnApplyBacklogDoesNotServeOrLead(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		leader, slow, healthy := c.findLeader(), c.listFollowers()[0], c.listFollowers()[1]
		slow.isApplyStalled = true
		for range 10 {
			// The node makes progress, at half the rate of the others.
			for range 2 {
				require.NoError(t, leader.core.Propose(make([]byte, maxBatchBytes)))
			}
			c.runFor(300 * time.Millisecond)
			slow.isApplyStalled = false
			require.True(t, slow.advanceApply())
			slow.isApplyStalled = true
		}
		require.Equal(t, RoleRecovering, slow.getRole())

		// Only the slow node's log can win the election.
		c.partition(healthy)
		c.commitRecords(1)
		leader.kill()
		c.heal()
		require.Same(t, healthy, c.waitForLeader())
		slow.isApplyStalled = false
		c.waitUntilHealthy()
	})
}

func TestSlowDisksEverywhereCauseNoElection(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		leader := c.findLeader()
		for _, node := range c.nodes {
			node.isDiskStalled = true
		}
		record := c.proposeRecord(leader)
		c.runFor(10 * time.Second)
		require.False(t, c.isCommitted(record), "an entry committed before it was synced")
		require.Same(t, leader, c.findLeader())
	})
}

func TestFullDisk(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		isFull := false
		node := c.listFollowers()[0]
		node.wrapFS = func(inner vfs.FS) vfs.FS {
			return errorfs.Wrap(inner, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					return syscall.ENOSPC
				}
				return nil
			}))
		}
		node.kill()
		node.start()
		c.waitUntilHealthy()
		replicaID, leader := node.core.saved.replicaID, c.findLeader()
		matchIndex := leader.core.engine.GetMatchIndex(replicaID)

		isFull = true
		c.commitRecords(3)
		require.ErrorIs(t, node.core.Err(), syscall.ENOSPC)
		require.Equal(t, matchIndex, leader.core.engine.GetMatchIndex(replicaID), "a failed sync was acknowledged")

		isFull = false
		node.kill()
		node.start()
		c.waitUntilHealthy()
		require.Equal(t, replicaID, node.core.saved.replicaID)
	})
}
