package continuous

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// newJoinedNode returns a leader that has bootstrapped from a snapshot, which is the same in each call.
func (c *testCompany) newJoinedNode() *testNode {
	checkpoint := ledger.Checkpoint{Slot: 1, Size: 2, Root: chain.Hash{1}}
	position := sharedlane.Position{Config: c.options.Genesis, Checkpoint: checkpoint}
	encoded := codec.AppendBytes(codec.AppendBytes(nil, sharedlane.AppendPosition([]byte{1}, &position)), nil)
	state, err := sharedlane.NewSnapshotReader(bytes.NewReader(encoded))
	require.NoError(c, err)
	node := c.newUnactivatedNode()
	snapshot := &replica.JoinSnapshot{State: state, Frontier: []chain.Hash{checkpoint.Root}}
	require.NoError(c, node.replica.LoadJoinSnapshot(snapshot, 0))
	return node
}

func TestSecondBootstrapFromASnapshotExpiresNoEarlierLedger(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		first := c.newJoinedNode()
		c.startUploader(first)
		last := getLast(c.commitWrites(3, time.Second, first))
		first.stop()
		second := c.newJoinedNode()
		c.startUploader(second)
		c.commitWrites(30, testRetention/10, second)
		c.requireRestoreEndsWith(last, Target{Until: last.time})
		_, _, err := c.restoreLedger(Target{})
		require.ErrorContains(c, err, "--timeline")
	})
}

func TestRestoreOfAJoinedLedgerSupersedesIt(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		first, restored := c.newJoinedNode(), c.newJoinedNode()
		c.startUploader(first)
		require.NoError(c, restored.CommitEntry(nil))
		c.commitWrites(3, time.Second, first, restored)
		first.stop()
		require.NoError(c, restored.replica.StartGeneration(4, replica.NewLineageSeed(0)))
		c.startUploader(restored)
		c.requireRestoreEndsWith(getLast(c.commitWrites(3, time.Second, restored)), Target{})
		c.commitWrites(20, testRetention/10, restored)
		require.Len(c, c.listTimelines(), 1)
	})
}

func TestRestoreWithALowerGenerationIsTheDefaultOnlyIfAllTimesAreLater(t *testing.T) {
	origin := ledger.Lineages{{Generation: 1}, {Generation: 1 << 50, Start: initialPrivateSize}}
	getTime := func(step uint64) time.Time { return replica.GetOpeningTime(ledger.Lineage{Generation: step << 51}) }
	newTimeline := func(generation, restoreStep, startStep, storeStep uint64) Timeline {
		restore := ledger.Lineage{Generation: restoreStep << 51, Start: 5, IsRestore: true}
		return Timeline{
			Start: getTime(startStep), End: getTime(startStep + 1),
			firstStoreTime: getTime(storeStep), lastStoreTime: getTime(storeStep + 1),
			end:      point{index: companylog.GetGenerationStart(generation).Index + 10},
			ancestry: ancestry{append(origin[:2:2], restore), 10},
		}
	}
	higher := newTimeline(3, 4, 4, 4)
	for name, test := range map[string]struct {
		lower     Timeline
		isDefault bool
	}{
		"later":                    {newTimeline(2, 8, 8, 8), true},
		"earlier":                  {newTimeline(2, 1, 1, 1), false},
		"fast clock":               {newTimeline(2, 8, 8, 1), false},
		"earlier site that prunes": {newTimeline(2, 1, 8, 8), false},
	} {
		selected, err := Contents{Timelines: []Timeline{test.lower, higher}}.selectTimeline(Target{})
		require.Equal(t, test.isDefault, err == nil && selected.end == test.lower.end, name)
	}
}

func TestSiteOfAnEarlierRestoreNeverExpiresALaterOneOfItsGeneration(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		first := c.startNode(leader)
		writes := c.commitWrites(3, time.Second, first)
		first.stop()
		old := c.startMisdatedRestore(2, 0, writes...)
		c.commitWrites(3, time.Second, old)
		restored := c.startMisdatedRestore(3, 0, writes...)
		last := getLast(c.commitWrites(3, time.Second, restored))
		restored.stop()
		id := getLast(c.listTimelines()).ID
		c.commitWrites(30, testRetention/10, old)
		c.requireRestoreEndsWith(last, Target{TimelineID: id})
	})
}

func TestRestoredSiteNeverExpiresALaterRestoreWithoutABackup(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		first := c.startNode(leader)
		writes := c.commitWrites(3, time.Second, first)
		first.stop()
		old := c.startMisdatedRestore(2, 0, writes...)
		c.commitWrites(3, time.Second, old)
		empty := c.startMisdatedRestore(3, 0)
		last := getLast(c.commitWrites(3, time.Second, empty))
		empty.stop()
		id := getLast(c.listTimelines()).ID
		c.commitWrites(30, testRetention/10, old)
		c.requireRestoreEndsWith(last, Target{TimelineID: id})
	})
}
