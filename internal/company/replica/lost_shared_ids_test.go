package replica

import (
	"context"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

func TestSharedEntriesOfALostSegmentAreFetched(t *testing.T) {
	fs, options := vfs.NewMem(), chain.Options{BlockBytes: 500, SegmentBytes: 5000}
	written, err := chain.Open(fs, "chain", nil, options)
	require.NoError(t, err)
	var expected, actual []string
	for index := range 3000 {
		expected = append(expected, fmt.Sprint("entry ", index))
		written.Append([]byte(expected[index]))
	}
	flush := written.BeginFlush()
	require.NoError(t, flush.Commit())
	require.NoError(t, written.Close())
	require.NoError(t, fs.Remove("chain/0000000001.segment"))
	damaged, err := chain.Open(fs, "chain", flush.Mark, options)
	require.NoError(t, err)
	defer damaged.Close()

	fetch := func(_ context.Context, index, size uint64, _ chain.Hash, visit func(uint64, []byte) error) (err error) {
		for ; index < size && err == nil; index++ {
			err = visit(index, []byte(expected[index]))
		}
		return err
	}
	r := &Replica{storage: &storage.Storage{Shared: damaged}}
	require.NoError(t, r.visitSharedEntries(t.Context(), fetch, func(_ uint64, data []byte) error {
		actual = append(actual, string(data))
		return nil
	}))
	require.Equal(t, expected, actual)
}
