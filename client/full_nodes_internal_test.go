package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseBetweenFullNodesDoublesAndEndsWithTheRefusals(t *testing.T) {
	var history fullNodeHistory
	startTime, current := time.Unix(1_800_000_000, 0), new(connection)
	listMoves := func(start, end int, servesWatches bool) (seconds []int) {
		for second := start; second < end; second++ {
			if history.recordRefusal(startTime.Add(time.Duration(second)*time.Second), current, 3, servesWatches) {
				seconds, current = append(seconds, second), new(connection)
			}
		}
		return seconds
	}
	require.Equal(t, []int{0, 1, 2, 32, 64, 128, 256, 512, 1024, 1624}, listMoves(0, 2000, true))
	require.Equal(t, []int{2000, 2001}, listMoves(2000, 2002, false))
	require.Equal(t, []int{2100, 2101, 2102}, listMoves(2100, 2110, true))
}
