package join

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestFetchedEntriesMatchTheRoot(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const start, size = 7, historyEntryCount - 3
		c := newHistoryCompany(t, 0)
		sources, nextIndex := c.newSources(c.answerHonestly), uint64(start)
		checkEntry := func(index uint64, entry []byte) error {
			expected, err := c.shared.Get(t.Context(), nextIndex)
			require.Equal(t, []any{nextIndex, expected}, []any{index, entry})
			nextIndex++
			return err
		}
		require.Error(t, sources.FetchEntries(t.Context(), start, size, chain.Hash{1}, checkEntry))
		require.EqualValues(t, start, nextIndex)

		root, err := c.shared.GetRootAt(t.Context(), size)
		require.NoError(t, err)
		require.NoError(t, sources.FetchEntries(t.Context(), start, size, root, checkEntry))
		require.EqualValues(t, size, nextIndex)
	})
}
