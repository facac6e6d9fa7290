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
