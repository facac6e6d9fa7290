package catchup

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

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
	const writeCount, blockEntryCount, activePath = 150, 13, "ledger/discarded-1/private/0000000001.segment"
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
	company := newCompany(t, map[string]int{"source": 50})
	company["source"].FlipBit("current/private/0000000000.segment")
	copied := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	_, err := company.newClient(t, copied).Fetch(t.Context(),
		Target{Sources: []string{"source"}, AcceptsDamagedSegments: true})
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
