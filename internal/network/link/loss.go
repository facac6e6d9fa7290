package link

import "github.com/nerova-freight/ledger/internal/platform/timing"

const (
	// lossSampleCount is the number of segments in one sample of the loss rate.
	lossSampleCount = 200
	// maxExcessLossRate is how much a sample may exceed twice the base.
	maxExcessLossRate = 0.03
	// maxBaseLossRate is the most loss that is taken for random.
	maxBaseLossRate = 0.05
	baseLossWeight  = 3
	// A path is lossless after losslessSegmentCount segments without a retransmission. Whatever its loss rate, under one
	// segment in 2,700 is then both lost and sent during such a period.
	losslessSegmentCount = 1000
)

// SegmentCounts counts the TCP segments that connections have sent.
type SegmentCounts struct{ SentCount, RetransmittedCount uint32 }

// lossMeter detects a bottleneck whose buffer is so small that it drops packets before their delay shows. Each
// connection backs off by itself, but many together do so too little. Loss can also be random, so only the part above
// the base counts.
type lossMeter struct {
	// segments are those since the last sample.
	segments SegmentCounts
	// baseRate is the loss rate at a low load.
	baseRate float64
	// isExcessive and isHeavy describe the last sample. Heavy loss is excessive whatever the base.
	isExcessive, isHeavy bool
	// deliveredCount counts the segments since the last retransmission.
	deliveredCount uint64
}

func (m *lossMeter) isLossless() bool { return m.deliveredCount >= losslessSegmentCount }

// addSegments reports whether a second excessive sample in a row is complete. One alone can be a pause of the path.
func (m *lossMeter) addSegments(segments SegmentCounts, isLoadLow bool) (isCongested bool) {
	if m.deliveredCount += uint64(segments.SentCount); segments.RetransmittedCount > 0 {
		m.deliveredCount = 0
	}
	m.segments.SentCount += segments.SentCount
	m.segments.RetransmittedCount += segments.RetransmittedCount
	if m.segments.SentCount < lossSampleCount {
		return false
	}
	rate := float64(m.segments.RetransmittedCount) / float64(m.segments.SentCount)
	m.segments = SegmentCounts{}
	wasExcessive := m.isExcessive
	m.isExcessive = rate > 2*m.baseRate+maxExcessLossRate
	m.isHeavy = rate > 2*maxBaseLossRate
	m.isExcessive = m.isExcessive || m.isHeavy
	if isLoadLow || rate < m.baseRate/3 {
		m.baseRate = timing.UpdateAverage(m.baseRate, rate, baseLossWeight)
	}
	return wasExcessive && m.isExcessive
}
