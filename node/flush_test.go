package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowNodeFlushesAfterFewEntries(t *testing.T) {
	const demand = 0.01
	require.False(t, (&flusher{busyTime: maxReplayTime / 2, startTime: time.Now()}).isDue(demand))
	require.True(t, (&flusher{busyTime: maxReplayTime, startTime: time.Now()}).isDue(demand))
}

func TestNodeWithSpareTimeKeepsItsReplayShort(t *testing.T) {
	startTime := time.Now().Add(-spareFlushInterval)
	require.False(t, (&flusher{busyTime: shortReplayTime / 2, startTime: startTime}).isDue(0))
	require.True(t, (&flusher{busyTime: shortReplayTime, startTime: startTime}).isDue(0))
}
