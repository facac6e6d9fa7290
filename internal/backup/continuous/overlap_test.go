package continuous

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/ledger"
)

func TestCopyOfAnArchiveSelectsNoAbandonedRestore(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		original := c.startNode(leader)
		abandoned := c.startMisdatedRestore(2, 0, c.commitWrites(3, time.Second, original)...)
		c.commitWrites(1, 2*time.Second, abandoned)
		abandoned.stop()
		last := getLast(c.commitWrites(3, time.Second, original))
		original.stop()
		id := getLast(c.listTimelines()).ID
		c.copyArchive()
		_, _, err := c.restoreLedger(Target{})
		require.ErrorContains(c, err, "has branched")
		c.requireRestoreEndsWith(last, Target{TimelineID: id})
	})
}

func TestCopyOfAnArchiveSelectsNoEarlierRestoreWithAHigherGeneration(t *testing.T) {
	getTime := func(minutes int) time.Time { return time.Date(2027, 1, 1, 0, minutes, 0, 0, time.UTC) }
	newTimeline := func(generation uint64, startMinutes, storeMinutes int) Timeline {
		restore := ledger.Lineage{Generation: generation << 51, Start: 5, IsRestore: true}
		return Timeline{
			Start: getTime(startMinutes), End: getTime(startMinutes + 1),
			firstStoreTime: getTime(storeMinutes), lastStoreTime: getTime(storeMinutes),
			end:      point{index: companylog.GetGenerationStart(generation).Index + 10},
			ancestry: ancestry{ledger.Lineages{{Generation: 1}, {Generation: 1 << 50, Start: initialPrivateSize}, restore}, 10},
		}
	}
	for _, storeMinutes := range []int{30, 31} {
		contents := Contents{Timelines: []Timeline{newTimeline(2, 10, 30), newTimeline(3, 0, storeMinutes)}}
		_, err := contents.selectTimeline(Target{})
		require.ErrorContains(t, err, "has branched")
	}
}

func TestRestoreUnderASlowClockIsTheDefault(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(3, time.Second, node)
		node.stop()
		node = c.startMisdatedRestore(2, -time.Hour, writes...)
		last := getLast(c.commitWrites(3, time.Second, node))
		node.stop()
		restored := getLast(c.listTimelines())
		c.misdateBase(restored.bases[0], -time.Hour)
		c.requireRestoreEndsWith(last, Target{TimelineID: restored.ID})
		c.requireRestoreEndsWith(last, Target{})
		_, _, err := c.restoreLedger(Target{Until: getLast(writes).time})
		require.ErrorContains(c, err, "has branched", "the slow clock has dated later writes before --until")
		c.copyArchive()
		c.requireRestoreEndsWith(last, Target{})
	})
}

func TestRestoreAfterALastWriteUnderAFastClockIsTheDefault(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(3, time.Second, node)
		c.commitMisdatedWrite(node, time.Hour)
		time.Sleep(time.Second)
		node.stop()
		node = c.startRestoredNode(writes[:2]...)
		last := getLast(c.commitWrites(3, time.Second, node))
		node.stop()
		c.copyArchive()
		c.requireRestoreEndsWith(last, Target{})
	})
}

func TestSuccessionExpiresWithItsPredecessor(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(3, time.Second, node)
		node.stop()
		node = c.startRestoredNode(writes...)
		c.commitWrites(9, testRetention/10, node)
		require.Len(c, c.listPaths("backup/successions"), 1)
		c.commitWrites(15, testRetention/10, node)
		require.Len(c, c.listTimelines(), 1)
		require.Empty(c, c.listPaths("backup/successions"))
	})
}

func TestLedgerWithoutAnOriginSupersedesNoHigherGeneration(t *testing.T) {
	newTimeline := func(generation uint64, lineages ...ledger.Lineage) Timeline {
		end := point{index: companylog.GetGenerationStart(generation).Index + 10}
		return Timeline{end: end, ancestry: ancestry{lineages, 10}}
	}
	upgraded := newTimeline(1, ledger.Lineage{Generation: 1 << 50, Start: 5})
	restored := newTimeline(2, ledger.Lineage{Generation: 1},
		ledger.Lineage{Generation: 1 << 51, Start: initialPrivateSize, IsRestore: true})
	require.True(t, upgraded.isIdentified())
	require.Zero(t, upgraded.getOrigin().Generation)
	require.False(t, upgraded.canSupersede(restored))
}
