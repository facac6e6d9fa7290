package catchup

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

// blockEntryCount is the most entries that one block of a fixture has.
const blockEntryCount = 13

// countUnreadableEntries requires that each other private entry is right.
func countUnreadableEntries(t *testing.T, opened *storage.Storage) (count int) {
	for index := range opened.Private.GetSize() {
		if entry, err := opened.Private.Get(t.Context(), index); err != nil {
			require.ErrorIs(t, err, storage.ErrDamaged)
			count++
		} else {
			require.Equal(t, storagetest.MakeEntry(storage.PrivateChain, int(index)), string(entry))
		}
	}
	return count
}

func TestRestoreKeepsEachIntactBlockOfADamagedActiveSegment(t *testing.T) {
	const writeCount, activePath = 150, "ledger/discarded-1/private/0000000001.segment"
	for offset := 0; ; offset += 150 {
		company := newCompany(t, map[string]int{"restored": writeCount, "intact": writeCount + 100})
		node := company["restored"]
		node.discardStorage(t)
		file, err := node.FS.Open(activePath)
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		if offset >= len(data) {
			require.Greater(t, offset, 1000)
			return
		}
		data[offset] ^= 1
		require.NoError(t, durable.WriteBytes(node.FS, activePath, data))
		require.NoError(t, node.Storage.Close())
		require.NoError(t, node.FS.Rename("ledger", "old"))
		require.NoError(t,
			storage.CloneDiscarded(t.Context(), node.FS, "old/discarded-1", storagetest.Directory, node.Options, nil))
		require.Equal(t, 1, node.repairer.GetDamagedCount())
		node.Reopen()
		node.WriteAndFlush(writeCount + 100)
		require.Equal(t, company["intact"].Storage.Private.GetRoot(), node.Storage.Private.GetRoot())
		unreadableCount := countUnreadableEntries(t, node.Storage)
		require.LessOrEqual(t, unreadableCount, blockEntryCount)

		copied := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
		_, err = company.newClient(t, copied).Fetch(t.Context(),
			Target{Sources: []string{"restored"}, AcceptsDamagedSegments: true})
		require.NoError(t, err)
		require.NoError(t, storage.InstallAtNextOpen(copied.FS, storagetest.Directory))
		copied.Reopen()
		require.Equal(t, unreadableCount, countUnreadableEntries(t, copied.Storage))
	}
}

func TestRestoreNeedsConsentForAnActiveSegmentWithoutABlock(t *testing.T) {
	node := newCompany(t, map[string]int{"restored": 150})["restored"]
	require.NoError(t, node.FS.Remove(currentPath+"private/0000000001.segment"))
	node.discardStorage(t)
	options := storagetest.GetOptions()
	require.ErrorContains(t, storage.CloneDiscarded(t.Context(), node.FS, "ledger/discarded-1", "refused", options, nil),
		"--accept-lost-segments")
	options.OnLostSegment = func(storage.ChainID, uint64, error) {}
	require.NoError(t, storage.CloneDiscarded(t.Context(), node.FS, "ledger/discarded-1", "restored", options, nil))
}

func TestLedgerWithALostBlockInItsActiveSegmentCanBeCopied(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		company := newCompany(t, map[string]int{"source": 50})
		source := company["source"]
		source.FlipBit("current/private/0000000000.segment")
		if isRestarted {
			source.Reopen()
		}
		copied := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
		client, target := company.newClient(t, copied), Target{Sources: []string{"source"}, AcceptsDamagedSegments: true}
		_, err := client.Fetch(t.Context(), target)
		require.ErrorIs(t, err, storage.ErrDamaged)

		source.repairer.SealSegment = source.Storage.Private.SealSegment
		for range 2 { // The second repair finds the segment sealed.
			source.repairer.repairSegments(t.Context(), source, company.newClient(t, source.Fixture),
				func() []string { return nil })
			source.WriteAndFlush(int(source.Storage.Private.GetSize()) + 1)
			require.EqualValues(t, 1, source.Storage.Private.GetDurableSegmentCount())
		}
		_, err = client.Fetch(t.Context(), target)
		require.NoError(t, err)
		require.NoError(t, storage.InstallAtNextOpen(copied.FS, storagetest.Directory))
		copied.Reopen()
		require.Equal(t, source.Storage.Private.GetRoot(), copied.Storage.Private.GetRoot())
		require.LessOrEqual(t, countUnreadableEntries(t, copied.Storage), blockEntryCount)
	}
}

func TestRestartKeepsTheBlocksAfterTheDamageReadable(t *testing.T) {
	for offset := int64(0); offset < 1500; offset += 250 {
		fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
		fixture.WriteAndFlush(50)
		file, err := fixture.FS.OpenReadWrite(currentPath+"private/0000000000.segment", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{0xa5}, offset)
		require.NoError(t, errors.Join(err, file.Close()))
		for _, writeCount := range []int{66, 70, 200} { // The last fills the segment.
			fixture.Write(writeCount)
			fixture.Reopen()
			fixture.WriteAndFlush(writeCount)
			require.LessOrEqual(t, countUnreadableEntries(t, fixture.Storage), blockEntryCount, "offset %d", offset)
		}
	}
}

func TestSealIsRepeatedAfterACrashAndIgnoredForAnotherSegment(t *testing.T) {
	for writeCount := range 2*blockEntryCount + 1 {
		fixture := storagetest.New(t, vfs.NewCrashableMem(), storagetest.GetOptions())
		fixture.WriteAndFlush(writeCount / 2)
		for range 2 {
			fixture.Crash()
			fixture.Write(writeCount)
			fixture.Storage.Private.SealSegment(0)
			fixture.Storage.Private.SealSegment(0)
			fixture.Storage.Private.SealSegment(5)
		}
		fixture.WriteAndFlush(writeCount + 1)
		fixture.Crash()
		fixture.RequireWrites(writeCount + 1)
		require.EqualValues(t, min(writeCount, 1), fixture.Storage.Private.GetDurableSegmentCount())
		require.NoError(t, runFullCheck(t.Context(), fixture.Storage))
	}
}

// damageSegment overwrites some bytes of a private segment at each of offsets, and opens the storage again.
func (n *testNode) damageSegment(t *testing.T, number int, offsets ...int64) {
	path := fmt.Sprintf("%sprivate/%010d.segment", currentPath, number)
	file, err := n.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	for _, offset := range offsets {
		_, err = file.WriteAt([]byte("damage"), offset)
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
	n.Reopen()
}

func TestLostBlockStopsNoRepairOfTheOtherBlocksAndSpreadsNoDamage(t *testing.T) {
	const lostOffset, otherOffset = 200, 1900
	for _, writeCount := range []int{70, 200} { // The first leaves the segment active.
		company := newCompany(t, map[string]int{"worse": writeCount, "better": writeCount})
		worse, better := company["worse"], company["better"]
		worse.damageSegment(t, 0, lostOffset, otherOffset)
		better.damageSegment(t, 0, lostOffset)
		for _, node := range company {
			node.Storage.Private.SealSegment(0)
			node.WriteAndFlush(writeCount + 1)
		}
		lostCount := countUnreadableEntries(t, better.Storage)
		require.Greater(t, countUnreadableEntries(t, worse.Storage), lostCount)

		for _, sources := range [][]string{{"worse", "better"}, {"worse"}} {
			copied := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
			_, err := company.newClient(t, copied).Fetch(t.Context(), Target{Sources: sources, AcceptsDamagedSegments: true})
			require.NoError(t, err)
			installCopy(t, copied)
			require.LessOrEqual(t, countUnreadableEntries(t, copied.Storage), lostCount+(2-len(sources))*blockEntryCount)
		}
		worse.repairer.repairSegments(t.Context(), worse, company.newClient(t, worse.Fixture),
			func() []string { return []string{"better"} })
		require.Equal(t, lostCount, countUnreadableEntries(t, worse.Storage))
		require.Equal(t, 1, worse.repairer.GetDamagedCount())
	}
}

func TestMergeUsesCopiesWithoutAHeaderOrAnIndexButNoneWithOtherEntries(t *testing.T) {
	const headerOffset, lostOffset, otherOffset = 2, 400, 1900
	for _, holderKind := range []string{"no header", "no index", "diverged"} {
		company := newCompany(t, map[string]int{"worse": 200, "reference": 200, "holder": 78})
		worse, holder := company["worse"], company["holder"]
		worse.damageSegment(t, 1, headerOffset, lostOffset, otherOffset)
		company["reference"].damageSegment(t, 1, lostOffset)
		expectedCount := countUnreadableEntries(t, company["reference"].Storage)
		switch holderKind {
		case "no header":
			holder.WriteAndFlush(200)
		case "no index":
			holder.WriteAndFlush(150)
		case "diverged":
			for index := 78; index < 150; index++ {
				holder.Storage.Private.Append([]byte(strings.ToUpper(storagetest.MakeEntry(storage.PrivateChain, index))))
			}
			holder.WriteAndFlush(150)
			expectedCount = countUnreadableEntries(t, worse.Storage)
		}
		holder.damageSegment(t, 1, headerOffset, lostOffset)

		copied := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
		_, err := company.newClient(t, copied).Fetch(t.Context(),
			Target{Sources: []string{"worse", "holder"}, MinimumIndex: 200, AcceptsDamagedSegments: true})
		require.NoError(t, err, holderKind)
		installCopy(t, copied)
		require.Equal(t, expectedCount, countUnreadableEntries(t, copied.Storage), holderKind)

		countUnreadableEntries(t, worse.Storage) // It reports the damage.
		worse.repairer.repairSegments(t.Context(), worse, company.newClient(t, worse.Fixture),
			func() []string { return []string{"holder"} })
		require.Equal(t, expectedCount, countUnreadableEntries(t, worse.Storage), holderKind)
	}
}

func TestUnconfirmedBlockStopsNoRepairOfTheOthers(t *testing.T) {
	const lostOffset, otherOffset = 400, 1000
	for _, sources := range [][]string{{"better"}, {"better", "unindexed"}} {
		company := newCompany(t, map[string]int{"worse": 200, "better": 200, "unindexed": 78})
		worse, better, unindexed := company["worse"], company["better"], company["unindexed"]
		unindexed.WriteAndFlush(150)
		info, err := unindexed.FS.Stat(currentPath + "private/0000000001.segment")
		require.NoError(t, err)
		lastOffset := info.Size() - 30
		unindexed.damageSegment(t, 1, lostOffset)
		better.damageSegment(t, 1, lostOffset, lastOffset)
		worse.damageSegment(t, 1, lostOffset, otherOffset, lastOffset)
		expectedCount := countUnreadableEntries(t, better.Storage)
		require.Greater(t, countUnreadableEntries(t, worse.Storage), expectedCount)

		worse.repairer.repairSegments(t.Context(), worse, company.newClient(t, worse.Fixture),
			func() []string { return sources })
		require.LessOrEqual(t, countUnreadableEntries(t, worse.Storage), expectedCount)
	}
}
