package execution_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

func TestStoredCheckpointOfThePrivateStateReplacesTheEarlierTransactions(t *testing.T) {
	stored := []byte("\x0a\x05\x00\x00\x10\x01\x0aprecords\x00k\x01\x02\x01\x07") // This format is frozen.
	abandoned := execution.AbandonedStates{
		Rewinds:   ledger.Rewinds{{Start: 8, End: 10, SharedSize: 5}},
		ReadEntry: func(uint64) ([]byte, error) { return stored, nil },
	}
	require.NoError(t, abandoned.RunTransaction(nil, 7, &ledger.Entry{SharedSize: 6}, func() error {
		t.Error("the transaction before the checkpoint was executed")
		return nil
	}))

	store, err := state.Open(vfs.NewMem(), "state", state.Options{})
	require.NoError(t, err)
	defer store.Close()
	entry, err := ledger.DecodeEntry(stored)
	require.NoError(t, err)
	require.NoError(t, abandoned.LoadCheckpointRows(store, 9, &entry))
	value, _ := store.Get([]byte("precords\x00k"))
	require.Equal(t, []byte{1, 7}, value)
	require.ErrorContains(t, abandoned.LoadCheckpointRows(store, 10, &entry), "not in a checkpoint")
}
