package keyindex_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
	"github.com/nerova-freight/ledger/ledger"
)

// After each crash the lost indexes get other entries, as after a restore from a backup.
func TestIndexMatchesTheChainAcrossCrashes(t *testing.T) {
	fixture := storagetest.New(t, vfs.NewCrashableMem(), storagetest.GetOptions())
	random := rand.New(rand.NewPCG(1, 1))
	drawKey := func() string { return fmt.Sprint("key", random.IntN(2)*random.IntN(2000)) }
	// keys holds the key that each entry wrote, or "" if it was rejected.
	var keys []string
	for round := range 12 {
		private, index := fixture.Storage.GetLane(storage.PrivateChain), fixture.Storage.RecordIndex
		index.BatchSize = 2500
		for range 3000 {
			write, entry := records.Write{Key: drawKey()}, ledger.Entry{Kind: ledger.KindPrivate}
			payload, err := records.Operation{Writes: []records.Write{write, write}}.Encode()
			require.NoError(t, err)
			entry.Transaction = ledger.Transaction{Contract: records.Name, Payload: payload}
			if random.IntN(10) == 0 {
				entry.Outcome.Code, write.Key = records.CodeVersionMismatch, ""
			}
			private.Chain.Append(ledger.AppendEntry(nil, &entry))
			if random.IntN(500) == 0 { // A reader overtakes the call of AddEntry.
				require.NoError(t, index.ExtendBy(t.Context(), 1))
			}
			if round%4 > 0 && random.IntN(1000) > 0 {
				index.AddEntry(uint64(len(keys)), bytes.Fields([]byte(write.Key)))
			}
			keys = append(keys, write.Key)
		}
		if round%3 == 1 {
			require.NoError(t, private.BeginFlush([]byte{1}).Commit())
		}
		require.NoError(t, index.ExtendTo(t.Context(), uint64(len(keys))))
		for range 50 {
			key, end := drawKey(), 1+random.IntN(len(keys))
			maxCount := 1 + random.IntN(1+random.IntN(4000))
			var expected []uint64
			for entryIndex, written := range slices.Backward(keys[:end]) {
				if written == key && len(expected) < maxCount {
					expected = append(expected, uint64(entryIndex))
				}
			}
			indexes, err := index.ListIndexes(t.Context(), key, uint64(end), maxCount)
			require.NoError(t, err)
			require.Equal(t, expected, indexes)
		}
		if round%3 == 2 {
			fixture.Crash()
			keys = keys[:fixture.Storage.Private.GetSize()]
			require.NoError(t, fixture.Storage.RecordIndex.ExtendBy(t.Context(), 0))
			require.InDelta(t, len(keys), fixture.Storage.RecordIndex.GetSize(), 2500, "the index is not built again")
		}
	}
}

func TestIndexIsBuiltPastALostBlock(t *testing.T) {
	fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	private := fixture.Storage.GetLane(storage.PrivateChain)
	for range 3000 {
		private.Chain.Append(ledger.AppendEntry(nil, &ledger.Entry{Kind: ledger.KindPrivate}))
	}
	require.NoError(t, private.BeginFlush([]byte{1}).Commit())
	fixture.FlipBit("current/private/0000000000.segment")
	fixture.Reopen()
	err := fixture.Storage.RecordIndex.ExtendTo(t.Context(), 3000)
	require.NoError(t, err)
}

func TestListStopsAtAGapUntilItIsRepaired(t *testing.T) {
	const entryCount, path = 3000, "current/private/0000000002.segment"
	for _, losesFile := range []bool{false, true} {
		fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
		private := fixture.Storage.GetLane(storage.PrivateChain)
		var expected []uint64
		for index := range uint64(entryCount) {
			private.Chain.Append(ledger.AppendEntry(nil, encodePut(t, fmt.Sprint("key", index%2), nil)))
			if index%2 == 0 {
				expected = slices.Insert(expected, 0, index)
			}
		}
		require.NoError(t, private.BeginFlush([]byte{1}).Commit())
		fullPath := storagetest.Directory + "/" + path
		toggleDamage := func(oldPath, newPath string) {
			if losesFile {
				require.NoError(t, fixture.FS.Rename(oldPath, newPath))
			} else {
				fixture.FlipBit(path)
			}
			fixture.Reopen()
		}
		toggleDamage(fullPath, "moved")
		listIndexes := func(end uint64) []uint64 {
			require.NoError(t, fixture.Storage.RecordIndex.ExtendTo(t.Context(), entryCount))
			indexes, err := fixture.Storage.RecordIndex.ListIndexes(t.Context(), "key0", end, entryCount)
			require.NoError(t, err)
			return indexes
		}
		for range 2 { // The gap outlasts a restart.
			fixture.Reopen()
			fixture.Storage.RecordIndex.BatchSize = 100
			indexes := listIndexes(entryCount)
			last := len(indexes) - 1
			require.Equal(t, expected[:last], indexes[:last])
			require.LessOrEqual(t, expected[last], indexes[last], "a readable write is missing")
			_, err := fixture.Storage.Private.Get(t.Context(), indexes[last])
			require.ErrorIs(t, err, storage.ErrDamaged)
			require.Equal(t, []uint64{indexes[last] - 1}, listIndexes(indexes[last]))
			require.Equal(t, []uint64{4, 2, 0}, listIndexes(5))
		}
		toggleDamage("moved", fullPath)
		for range 2 {
			require.Equal(t, expected, listIndexes(entryCount))
			fixture.Reopen()
		}
	}
}

func TestBacklogShrinksAtAnyWriteRate(t *testing.T) {
	opened := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions()).Storage
	index, entry := opened.RecordIndex, encodePut(t, "key", nil)
	for range 1000 {
		opened.Private.Append(ledger.AppendEntry(nil, entry))
	}
	require.NoError(t, index.ExtendBy(t.Context(), 1))
	require.EqualValues(t, 1000, index.GetSize())
	for range 1000 {
		index.AddEntry(opened.Private.Append(ledger.AppendEntry(nil, entry)), [][]byte{[]byte("key")})
	}
	require.NoError(t, index.ExtendBy(t.Context(), 0))
	require.EqualValues(t, 1000, index.GetSize(), "an index on demand stays unchanged")
	require.NoError(t, index.ExtendTo(t.Context(), 1001))
	require.EqualValues(t, 2000, index.GetSize(), "the appended entries need no read")
}
