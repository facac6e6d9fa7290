package sharedlane_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// A node can flush only a position, so without one it starts the replay again after a restart.
func TestInterruptedReplayOfSkippedEntriesKeepsItsLastSlot(t *testing.T) {
	l := newTestLanes(t, 1)
	var checkpoints []ledger.Checkpoint
	for range 3 {
		l.executeBlock(l.makeVoterBatch("company0", ledger.Transaction{Contract: "voters"}))
		checkpoints = append(checkpoints, l.voter.GetPosition().Checkpoint)
	}
	lagging, err := sharedlane.Open(l.options, openStorage(t), nil)
	require.NoError(t, err)
	fetchUntilStop := func(ctx context.Context, start, _ uint64, _ chain.Hash, visit func(uint64, []byte) error) error {
		require.NoError(t, l.voterStorage.Chain.Read(ctx, start, checkpoints[1].Size+1, visit))
		return context.Canceled
	}
	target := l.voter.GetPosition()
	require.ErrorIs(t, lagging.ReplaySkippedEntries(t.Context(), &target, fetchUntilStop), context.Canceled)
	require.Equal(t, checkpoints[1], lagging.GetPosition().Checkpoint)
}
