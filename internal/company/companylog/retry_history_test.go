package companylog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetryHistoryCoversOnlyTheEntriesWhoseRetriesItHas(t *testing.T) {
	var state savedState
	requireRetries := func(index uint64, expected []int, isKnownExpected bool) {
		decoded, err := decodeSavedState(encodeSavedState(&state))
		require.NoError(t, err)
		actual, isKnown := decoded.retries.findRetries(index)
		require.Equal(t, expected, actual, "index %d", index)
		require.Equal(t, isKnownExpected, isKnown, "index %d", index)
	}
	state.retries.addEntry(Entry{Index: 5, RetryIndexes: []int{0, 2}})
	state.retries.addEntry(Entry{Index: 6})
	state.retries.addEntry(Entry{Index: 5, RetryIndexes: []int{0, 2}}) // as after a restart
	requireRetries(4, nil, false)
	requireRetries(5, []int{0, 2}, true)
	requireRetries(6, nil, true)
	requireRetries(7, nil, false)

	state.retries.addEntry(Entry{Index: 7, RetryIndexes: make([]int, maxRecordedRetries-1)})
	requireRetries(5, nil, false)
	requireRetries(6, nil, true)

	state.retries.addEntry(Entry{Index: 9}) // as after a copy of the state
	requireRetries(8, nil, false)
	requireRetries(9, nil, true)
}
