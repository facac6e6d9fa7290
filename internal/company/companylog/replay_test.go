package companylog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/network/identity"
)

// replayLog returns the records after appliedIndex that a Replay of the stopped node's log applies.
func (n *testNode) replayLog(appliedIndex uint64) (records []string, err error) {
	replay := Replay{
		FS: n.disk.fs, Directory: logDirectory, WorkDirectory: "replay", AppliedIndex: appliedIndex,
		Identity: identity.Identity{Company: "carrier1"},
		Apply: func(_ uint64, data []byte) error {
			if data != nil {
				records = append(records, string(data))
			}
			return nil
		},
	}
	err = replay.Run()
	return records, err
}

func TestReplayLeavesOutTheEntriesOfADeposedLeader(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		leader := c.findLeader()
		appliedIndex := leader.core.commitIndex
		expected := c.commitWithout(c.listFollowers()[0]) // The leader retains the entry for that node.
		c.commitWithout(leader)
		leader.kill()
		records, err := leader.replayLog(appliedIndex)
		require.ErrorIs(t, err, ErrIncompleteReplay)
		require.Equal(t, []string{expected}, records)
	})
}

func TestReplayCanGoOnWithAnEntryWhoseCommitIsNotStored(t *testing.T) {
	c := startCluster(t, engines[0], 3)
	leader := c.findLeader()
	c.runFor(time.Second)
	appliedIndex := leader.core.commitIndex
	record := c.commitWithout()
	leader.kill()
	var steps []string
	replay := Replay{
		FS: leader.disk.fs, Directory: logDirectory, WorkDirectory: "replay", AppliedIndex: appliedIndex,
		Identity: identity.Identity{Company: "carrier1"},
		Apply: func(_ uint64, data []byte) error {
			steps = append(steps, string(data))
			return nil
		},
		BeginUncommitted: func() error {
			steps = append(steps, "uncommitted")
			return nil
		},
	}
	require.NoError(t, replay.Run())
	require.Equal(t, []string{"uncommitted", record}, steps)
}

func TestReplayIsCompleteWithoutAnUncommittedEntryThatHoldsNoWrite(t *testing.T) {
	c := startCluster(t, engines[0], 3)
	leader := c.findLeader()
	c.runFor(time.Second)
	appliedIndex := leader.core.commitIndex
	record := c.commitWithout()
	leader.kill()
	for write, expected := range map[string]error{record: ErrIncompleteReplay, "another record": nil} {
		replay := Replay{
			FS: leader.disk.fs, Directory: logDirectory, WorkDirectory: "replay", AppliedIndex: appliedIndex,
			Identity: identity.Identity{Company: "carrier1"}, Apply: func(uint64, []byte) error { return nil },
			MayHoldWrite: func(data []byte) bool { return string(data) == write },
		}
		require.ErrorIs(t, replay.Run(), expected)
		require.Equal(t, appliedIndex, replay.AppliedIndex)
	}
}

func TestReplayEndsBeforeADamagedEntry(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		leader := c.findLeader()
		appliedIndex := leader.core.commitIndex
		c.listFollowers()[0].kill() // The leader retains the entries for it.
		expected := c.commitSealedRecords(3)
		c.runFor(time.Second)
		leader.kill()
		require.NoError(t, store{leader.disk.fs, logDirectory}.retireLog())
		records, err := leader.replayLog(appliedIndex)
		require.NoError(t, err)
		require.Equal(t, expected, records)

		require.NoError(t, store{leader.disk.fs, logDirectory}.renameLog(retiredDirectory, currentDirectory))
		require.True(t, damageFrame(t, leader.disk.fs, []byte(expected[1]), 0))
		records, err = leader.replayLog(appliedIndex)
		require.ErrorIs(t, err, ErrIncompleteReplay)
		require.Equal(t, expected[:1], records)
	})
}

func TestReplayReportsALogThatIsBehindItsEndMarker(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 1)
		node := c.nodes[0]
		appliedIndex := node.core.commitIndex
		record := c.commitWithout()
		node.cutPower()
		require.True(t, damageFrame(t, node.disk.fs, []byte(record), 0))
		_, err := node.replayLog(appliedIndex)
		require.ErrorIs(t, err, ErrIncompleteReplay)
	})
}
