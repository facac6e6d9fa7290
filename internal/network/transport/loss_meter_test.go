package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/link"
)

func TestLossCountsOnlyIfMostConnectionsHaveIt(t *testing.T) {
	lossless := link.SegmentCounts{SentCount: 1000}
	lossy := link.SegmentCounts{SentCount: 1000, RetransmittedCount: 100}
	idle := link.SegmentCounts{SentCount: 2, RetransmittedCount: 1}
	require.InDelta(t, 0.1, computeOwnLoss([]link.SegmentCounts{lossy, lossless, lossy, lossy}), 0.01)
	require.Zero(t, computeOwnLoss([]link.SegmentCounts{lossy, lossless}))
	require.Less(t, computeOwnLoss([]link.SegmentCounts{idle, idle}), 0.02)
	require.Zero(t, computeOwnLoss(nil))
}
