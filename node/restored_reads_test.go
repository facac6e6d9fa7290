package node

import (
	"testing"

	"github.com/stretchr/testify/require"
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
	list := revocationList{Generation: 3, ActiveKey: []byte{1}}
	require.True(t, list.merge(revocationList{Generation: 3}).hasActiveKey(3))
	require.False(t, list.hasActiveKey(5))
	require.False(t, list.merge(revocationList{Generation: 5}).hasActiveKey(5))
}
