package transport

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/network/link"
)

// journal/links.md gives the reasons for these values.
const (
	// A lost segment delays the later ones of its connection for a round trip, so a class on a long link gets one
	// connection for each segmentsPerConnection that it carries in a round trip, in the busier direction.
	segmentsPerConnection = 2
	segmentBytes          = 1400
	trafficSampleInterval = 500 * time.Millisecond
	// retirementInterval is how long a connection must be surplus before it is closed.
	retirementInterval = 15 * time.Second
	// Up to maxPreconnectedMemberCount members, a long link always has longConnectionCounts, so that a burst waits for
	// no handshake.
	maxPreconnectedMemberCount = 10
)

// These bound the connections of each class on a long link. A short link has one of each.
var (
	minLongConnectionCounts = [link.ClassCount]int{link.Control: 2, link.Payload: 2, link.Bulk: 1}
	longConnectionCounts    = [link.ClassCount]int{link.Control: 12, link.Payload: 16, link.Bulk: 4}
)

// trafficMeter counts the TCP segments of one class since its last sample.
type trafficMeter struct{ sentCount, receivedCount int }

func countSegments(byteCount int) int { return 1 + byteCount/segmentBytes }

// takeConnectionCount ends a sample that took elapsed, and returns the number of connections for its traffic.
func (m *trafficMeter) takeConnectionCount(elapsed, roundTrip time.Duration) int {
	segmentCount := max(m.sentCount, m.receivedCount)
	*m = trafficMeter{}
	return int(math.Ceil(float64(segmentCount) * float64(roundTrip) / float64(elapsed) / segmentsPerConnection))
}

// adjustConnectionsLocked fits the connections to the link's round trip and traffic.
func (s *linkSession) adjustConnectionsLocked() {
	if s.core.IsLong() && !s.isTunedAsLong {
		s.isTunedAsLong = true
		for class := range s.groups {
			for _, c := range s.groups[class].connections {
				s.selectCongestionControlLocked(c)
			}
		}
	}
	if !s.first.isDialer {
		return
	}
	now := time.Since(s.startTime)
	s.sampleTrafficLocked(now)
	isRetirementDue := now >= s.retirementTime+retirementInterval
	for class := range link.Class(link.ClassCount) {
		group, expectedCount := &s.groups[class], s.getExpectedCountLocked(class)
		for group.dialedCount < expectedCount {
			group.dialedCount++
			go s.dialConnection(class, group.dialedCount == 1)
		}
		if isRetirementDue {
			s.retirementTime, group.peakCount = now, 0
			for ; len(group.connections) > expectedCount; group.dialedCount-- {
				group.retireConnection(group.connections[len(group.connections)-1])
			}
		}
	}
}

func (s *linkSession) sampleTrafficLocked(now time.Duration) {
	elapsed := now - s.sampleTime
	if elapsed < trafficSampleInterval {
		return
	}
	s.sampleTime = now
	roundTrip := s.core.GetStatus(now).MinRoundTrip
	for class := range s.groups {
		group := &s.groups[class]
		group.peakCount = max(group.peakCount, group.traffic.takeConnectionCount(elapsed, roundTrip))
	}
}

func (s *linkSession) getExpectedCountLocked(class link.Class) int {
	switch {
	case !s.isTunedAsLong:
		return 1
	case s.isPreconnected:
		return longConnectionCounts[class]
	}
	return min(max(s.groups[class].peakCount, minLongConnectionCounts[class]), longConnectionCounts[class])
}

// retireConnection sends the last frame on c, unless it has done so already.
func (g *connectionGroup) retireConnection(c *connection) {
	if index := slices.Index(g.connections, c); index >= 0 {
		g.connections = slices.Delete(g.connections, index, index+1)
		c.send(controlChannel, nil, []byte(retirementFrame))
	}
}

// handleRetirement takes the peer's last frame on c. The dialer sends its own first, and closes c on the answer, so
// no packet is lost in either direction.
func (s *linkSession) handleRetirement(class link.Class, c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	group := &s.groups[class]
	if c.isDialer {
		c.isRetired = !slices.Contains(group.connections, c)
		c.close(errRetired)
	} else {
		c.isRetired = true
		group.retireConnection(c)
	}
}

// handleClose ends the session unless c was retired without a loss.
func (s *linkSession) handleClose(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connectionCount--
	if !c.isRetired || c.hasDropped.Load() {
		s.first.close(context.Cause(c.ctx))
	}
}
