package chain

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestUnreadableRangeOfAGapEndsWithTheGap(t *testing.T) {
	const gapEnd = 50
	appendEntries := func(target *Chain, end uint64) {
		for index := target.GetSize(); index < end; index++ {
			target.Append(fmt.Append(nil, "entry ", index))
		}
	}
	whole := openChain(t, vfs.NewMem(), nil, Options{})
	appendEntries(whole, gapEnd)
	fs := vfs.NewMem()
	partial := openChain(t, fs, nil, Options{Prefix: &remotePrefix{source: whole}})
	appendEntries(partial, 10)
	require.NoError(t, partial.FetchAndSkip(t.Context(), gapEnd, whole.GetRoot()))
	appendEntries(partial, 2*gapEnd)

	withoutPrefix := openChain(t, fs, flushChain(t, partial), Options{})
	gapStart := withoutPrefix.GetFirstSkippedIndex()
	_, err := withoutPrefix.Get(t.Context(), gapStart)
	require.Error(t, err)
	end, err := withoutPrefix.FindDamageEnd(t.Context(), gapStart)
	require.NoError(t, err)
	require.EqualValues(t, gapEnd, end)
}
