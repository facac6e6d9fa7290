package storage_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

func TestSalvageReadsTheEntriesAroundADamagedBlockAndNamesTheOthers(t *testing.T) {
	const writeCount = 900
	fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	fixture.WriteAndFlush(writeCount)
	listIndexes := func() (indexes []uint64, err error) {
		err = storage.SalvagePrivateEntries(t.Context(), fixture.FS, storagetest.Directory+"/current",
			fixture.Options.Secret, 0, func(index uint64, _ []byte) error {
				indexes = append(indexes, index)
				return nil
			})
		return indexes, err
	}
	indexes, err := listIndexes()
	require.NoError(t, err)
	require.Len(t, indexes, writeCount)

	fixture.FlipBit("current/private/0000000001.segment")
	indexes, err = listIndexes()
	require.ErrorContains(t, err, "lacks the entries")
	require.IsIncreasing(t, indexes)
	require.EqualValues(t, writeCount-1, indexes[len(indexes)-1])
	require.InDelta(t, writeCount-50, len(indexes), 49)
}
