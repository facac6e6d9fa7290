package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/ledger"
)

func TestDeliveriesFollowTheRateOfTheirConnection(t *testing.T) {
	const segmentBytes, segmentCount = 16 << 10, 8000
	var backlog tail
	for index := range uint64(segmentCount) {
		certificate := ledger.Certificate{Checkpoint: ledger.Checkpoint{Size: index + 1}}
		backlog.segments = append(backlog.segments, &segment{start: index, certificate: certificate, byteCount: segmentBytes})
	}
	window, now, start := newDeliveryWindow(), time.Now(), uint64(0)
	// deliverEntries returns the transfer time of one delivery.
	deliverEntries := func(bytesPerSecond int) time.Duration {
		segments, byteCount := backlog.selectSegments(start, 0, window.maxBytes)
		start += uint64(len(segments))
		window.recordDelivery(now, start, byteCount)
		transferTime := time.Duration(byteCount) * time.Second / time.Duration(bytesPerSecond)
		now = now.Add(transferTime)
		window.recordSubscription(now, start)
		return transferTime
	}
	for range 5 {
		require.Less(t, deliverEntries(50_000), 2*windowDuration)
	}
	deliverEntries(10_000_000)
	require.Equal(t, maxDeliveryBytes, window.maxBytes)
	deliverEntries(100_000)
	require.LessOrEqual(t, deliverEntries(100_000), windowDuration)
}
