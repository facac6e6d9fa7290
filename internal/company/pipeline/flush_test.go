package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlowNodeFlushesAfterFewEntries(t *testing.T) {
	const demand = 0.01
	require.False(t, (&flusher{busyTime: maxReplayTime / 2}).isDue(demand))
	require.True(t, (&flusher{busyTime: maxReplayTime}).isDue(demand))
}
