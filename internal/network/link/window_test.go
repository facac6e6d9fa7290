package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runLossyPath keeps a window full for two minutes, on a path without a buffer that carries capacityBytes in each round
// trip. It returns the share of the capacity that was used and the loss rate, both in the second minute.
func runLossyPath(capacityBytes int, randomLossRate float64) (utilization, lossRate float64) {
	const roundTrip, segmentBytes = 160 * time.Millisecond, 1400
	w := newWindow()
	var sentTotal, lostTotal, capacityTotal int
	for now := time.Duration(0); now < 2*time.Minute; now += roundTrip {
		sentBytes := w.limitBytes
		arrivedBytes := int(float64(min(sentBytes, capacityBytes)) * (1 - randomLossRate))
		sample := windowSample{minRoundTrip: roundTrip, networkBytes: sentBytes, arrivedBytes: arrivedBytes}
		lostBytes := sentBytes - arrivedBytes
		w.addSample(now, sample)
		lostCount := (lostBytes + segmentBytes/2) / segmentBytes
		w.addSegments(now, SegmentCounts{uint32(sentBytes / segmentBytes), uint32(lostCount)}, sample)
		if now >= time.Minute {
			sentTotal += sentBytes
			lostTotal += lostBytes
			capacityTotal += capacityBytes
		}
	}
	return float64(sentTotal-lostTotal) / float64(capacityTotal), float64(lostTotal) / float64(sentTotal)
}

func TestHeavyLossPushesTheWindowBelowItsFloor(t *testing.T) {
	utilization, lossRate := runLossyPath(20_000, 0)
	require.Greater(t, utilization, 0.75)
	require.Less(t, lossRate, 0.25) // It is 0.5 at the floor.
}

func TestWindowYieldsToLossThatItCausesButNotToRandomLoss(t *testing.T) {
	for _, capacityBytes := range []int{100_000, 1_000_000} {
		for _, randomLossRate := range []float64{0, 0.005, 0.05} {
			utilization, lossRate := runLossyPath(capacityBytes, randomLossRate)
			require.Greater(t, utilization, 0.75, "capacity %d, random loss %g", capacityBytes, randomLossRate)
			require.Less(t, lossRate, 2*randomLossRate+0.04, "capacity %d, random loss %g", capacityBytes, randomLossRate)
		}
	}
}

func TestPayloadThatStaysLateEndsCopiesWithoutAnyDelayOfControl(t *testing.T) {
	s := NewSession(0, longRoundTrip, nil)
	const rate = lowBandwidthBytesPerSecond / 2
	s.window.addPayloadDelay(0, 2*maxPayloadDelay, rate)
	s.window.addPayloadDelay(SaturationDelay/2, 0, rate)
	s.window.addPayloadDelay(SaturationDelay, 2*maxPayloadDelay, rate)
	require.True(t, s.hasBandwidthForCopies(SaturationDelay, Payload))
	s.window.addPayloadDelay(2*SaturationDelay, 2*maxPayloadDelay, rate)
	require.False(t, s.hasBandwidthForCopies(2*SaturationDelay, Payload))
	require.False(t, s.hasBandwidthForCopies(2*SaturationDelay, Control))
}
