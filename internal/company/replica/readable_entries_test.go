package replica

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/chain"
)

func TestEveryReadableEntryIsVisitedAroundDamage(t *testing.T) {
	fs, options := vfs.NewMem(), chain.Options{BlockBytes: 500, SegmentBytes: 5000}
	written, err := chain.Open(fs, "chain", nil, options)
	require.NoError(t, err)
	for index := range 3000 {
		written.Append(fmt.Append(nil, "entry ", index))
	}
	flush := written.BeginFlush()
	require.NoError(t, flush.Commit())
	flush.Confirm()
	mark := flush.Mark
	require.NoError(t, written.Close())
	require.NoError(t, fs.Remove("chain/0000000001.segment"))
	file, err := fs.OpenReadWrite("chain/0000000003.segment", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, 64), 1000)
	require.NoError(t, errors.Join(err, file.Close()))

	damaged, err := chain.Open(fs, "chain", mark, options)
	require.NoError(t, err)
	defer damaged.Close()
	var expected, actual []uint64
	for index := range damaged.GetSize() {
		if _, err := damaged.Get(t.Context(), index); err == nil {
			expected = append(expected, index)
		}
	}
	gapErr, err := visitReadableEntries(t.Context(), damaged, 0, func(index uint64, _ []byte) error {
		actual = append(actual, index)
		return nil
	})
	require.NoError(t, err)
	require.ErrorIs(t, gapErr, chain.ErrDamaged)
	require.Equal(t, expected, actual)
}
