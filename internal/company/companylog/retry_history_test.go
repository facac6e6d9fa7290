package companylog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestRetryHistoryCoversOnlyTheEntriesWhoseRetriesItHas(t *testing.T) {
	var state savedState
	requireRetries := func(index uint64, expected []int, isKnownExpected bool) {
		decoded := retriesByIndex{}
		for range 2 { // A frame can repeat the hard state of the previous one.
			decoded.addHardState(encodeSavedState(&state))
		}
		actual, isKnown := decoded[index]
		require.Equal(t, expected, actual, "index %d", index)
		require.Equal(t, isKnownExpected, isKnown, "index %d", index)
	}
	state.retries.addEntry(Entry{Index: 5, RetryIndexes: []int{0, 2}})
	state.retries.addEntry(Entry{Index: 6})
	state.retries.addEntry(Entry{Index: 5, RetryIndexes: []int{0, 2}}) // as after a restart
	requireRetries(4, nil, false)
	requireRetries(5, []int{0, 2}, true)
	requireRetries(6, nil, true)
	requireRetries(7, nil, false)

	state.retries.dropThrough(5)
	requireRetries(5, nil, false)
	requireRetries(6, nil, true)

	state.retries.addEntry(Entry{Index: 9}) // as after a copy of the state
	requireRetries(8, nil, false)
	requireRetries(9, nil, true)
}

// listUnknownRetries returns the entries after appliedIndex whose retries the log of the stopped node has not recorded.
func (n *testNode) listUnknownRetries(appliedIndex uint64) (indexes []uint64) {
	replay := Replay{
		FS: n.disk.fs, Directory: logDirectory, WorkDirectory: "replay", AppliedIndex: appliedIndex,
		Identity: identity.Identity{Company: "carrier1"},
	}
	replay.Apply = func(index uint64, _ []byte) error {
		if _, isKnown := replay.FindRetries(index); !isKnown {
			indexes = append(indexes, index)
		}
		return nil
	}
	require.NoError(n.cluster.t, replay.Run())
	return indexes
}

func TestReplayKnowsTheRetriesOfEveryEntrySinceTheFlush(t *testing.T) {
	c := startCluster(t, engines[0], 3)
	node := c.nodes[0]
	node.isFlushDisabled = true
	for range 2 {
		c.commitRecords(30) // fills several segments
		node.kill()
		node.start()
		c.waitUntilHealthy()
	}
	c.runFor(time.Second)
	node.kill()
	require.Empty(t, node.listUnknownRetries(node.GetDurableIndex()))
}

func TestReplayKnowsTheRetriesOfTheLastEntryBeforeACrash(t *testing.T) {
	c := startCluster(t, engines[0], 1)
	node := c.nodes[0]
	appliedIndex := node.core.commitIndex
	c.commitRecords(1)
	node.kill()
	indexes := node.listUnknownRetries(appliedIndex)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, indexes) })
}
