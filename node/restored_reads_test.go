package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/revocation"
)

func TestRemovalIsFinalOnlyWhileTheReplayMakesNoProgress(t *testing.T) {
	var tracker removalTracker
	for range 2 * finalRemovalPollCount {
		tracker.recordPoll(false, 0)
	}
	for slot := range uint64(2 * finalRemovalPollCount) {
		tracker.recordPoll(true, slot)
		require.False(t, tracker.isFinal())
	}
	for range finalRemovalPollCount + 1 {
		require.False(t, tracker.isFinal())
		tracker.recordPoll(true, 100)
	}
	require.True(t, tracker.isFinal())
	tracker.recordPoll(true, 101)
	require.False(t, tracker.isFinal())
}

func TestActiveKeyOfAnEarlierGenerationCompletesNoRestore(t *testing.T) {
	list := revocation.List{Generation: 3, ActiveKey: []byte{1}}
	require.True(t, list.Merge(revocation.List{Generation: 3}).HasActiveKey(3))
	require.False(t, list.HasActiveKey(5))
	require.False(t, list.Merge(revocation.List{Generation: 5}).HasActiveKey(5))
}
