package rowtable

import (
	"encoding/binary"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/knownbug"
)

// Each registered container is one row.
func TestFlushedRowsTakeNoMemory(t *testing.T) {
	store, err := OpenStore(Layout{RowBytes: 8, KeyBytes: 8}, nil, nil)
	require.NoError(t, err)
	defer store.Close()
	var chunkCounts []int
	for range 2 {
		for range chunkRowCount {
			store.Put(binary.LittleEndian.AppendUint64(nil, uint64(store.GetRowCount())))
		}
		require.NoError(t, store.BeginFlush().WriteFile(io.Discard))
		chunkCounts = append(chunkCounts, len(store.chunks))
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, chunkCounts[1], chunkCounts[0]) })
}
