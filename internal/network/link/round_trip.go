package link

import (
	"slices"
	"time"
)

const (
	probeInterval = 500 * time.Millisecond
	// The minimum round trip covers minRoundTripSampleCount samples, and the median medianSampleCount.
	minRoundTripSampleCount = 16
	medianSampleCount       = 5
)

// roundTripMeter times the echoes of unpredictable nonces, one at a time.
type roundTripMeter struct {
	// nonce was sent at probeTime, and is outstanding while nextProbeTime is never.
	nonce                    uint64
	probeTime, nextProbeTime time.Duration
	samples                  []time.Duration
	minimum, median          time.Duration
}

func (m *roundTripMeter) startProbe(now time.Duration, nonce uint64) {
	m.nonce = nonce
	m.probeTime, m.nextProbeTime = now, never
}

// handleEcho lets the minimum rise only if the link is not congested.
func (m *roundTripMeter) handleEcho(now time.Duration, nonce uint64, isCongested bool) {
	if m.nextProbeTime == never && nonce == m.nonce {
		m.nextProbeTime = m.probeTime + probeInterval
		minimum := m.minimum
		m.addSample(now - m.probeTime)
		if isCongested {
			m.minimum = min(m.minimum, minimum)
		}
	}
}

func (m *roundTripMeter) addSample(roundTrip time.Duration) {
	m.samples = appendSample(m.samples, roundTrip, minRoundTripSampleCount)
	m.minimum = slices.Min(m.samples)
	recent := slices.Sorted(slices.Values(m.samples[max(len(m.samples)-medianSampleCount, 0):]))
	m.median = recent[len(recent)/2]
}

// appendSample appends sample, and keeps the last maxCount samples.
func appendSample(samples []time.Duration, sample time.Duration, maxCount int) []time.Duration {
	if len(samples) == maxCount {
		samples = slices.Delete(samples, 0, 1)
	}
	return append(samples, sample)
}
