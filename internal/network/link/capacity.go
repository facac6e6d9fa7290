package link

import "time"

const (
	// A delivery rate is measured over at least minRateSampleInterval and a round trip, and counts for one to two
	// capacityIntervals.
	minRateSampleInterval = 100 * time.Millisecond
	capacityInterval      = 5 * time.Second
	// assumedRateShare allows for reports that arrive together, and so overstate the rate.
	assumedRateShare = 0.66
)

// capacityMeter keeps the highest recent delivery rate, which is a lower bound of the path's bandwidth.
type capacityMeter struct {
	// arrivedBytes were reported since sampleStart.
	arrivedBytes               int
	sampleStart, intervalStart time.Duration
	// peakRate is the highest rate since intervalStart, and previousPeakRate that of the interval before, in bytes
	// per second.
	peakRate, previousPeakRate float64
	// backlogBytes would be queued at updateTime, when networkBytes were in the network, if the path had only
	// assumedRateShare of that rate.
	backlogBytes, networkBytes int
	updateTime                 time.Duration
}

func (m *capacityMeter) addSample(now time.Duration, sample windowSample) {
	if now-m.intervalStart >= capacityInterval {
		m.intervalStart, m.previousPeakRate, m.peakRate = now, m.peakRate, 0
	}
	drainedBytes := int(assumedRateShare * float64(m.getDeliverableBytes(now-m.updateTime)))
	m.backlogBytes = max(0, m.backlogBytes+sample.networkBytes-m.networkBytes-drainedBytes)
	m.backlogBytes = min(m.backlogBytes, 2*sample.networkBytes)
	m.networkBytes, m.updateTime = sample.networkBytes-sample.arrivedBytes, now
	m.arrivedBytes += sample.arrivedBytes
	if elapsed := now - m.sampleStart; elapsed >= max(sample.minRoundTrip, minRateSampleInterval) {
		m.peakRate = max(m.peakRate, float64(m.arrivedBytes)/elapsed.Seconds())
		m.arrivedBytes, m.sampleStart = 0, now
	}
}

// getDeliverableBytes returns what the path is known to deliver in duration.
func (m *capacityMeter) getDeliverableBytes(duration time.Duration) int {
	return int(max(m.peakRate, m.previousPeakRate) * duration.Seconds())
}

// isBelowCapacity reports that the recent traffic, of which networkBytes are unacknowledged, cannot have built a queue.
func (m *capacityMeter) isBelowCapacity(networkBytes int, minRoundTrip time.Duration) bool {
	return min(networkBytes, m.backlogBytes) < m.getDeliverableBytes(minRoundTrip)
}

func (m *capacityMeter) discardRates() { m.peakRate, m.previousPeakRate = 0, 0 }
