package transport

import (
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/internal/network/link"
)

// minSegmentCount is added to the segments sent, so that one retransmission on an idle connection is no high loss.
const minSegmentCount = 50

// LossMeter measures the packet loss of a node's own network. The zero value is ready to use.
type LossMeter struct {
	counts map[*connection]link.SegmentCounts
}

// MeasureLoss returns the fraction of the segments that mesh has sent again since the previous call. It returns 0
// where the system has no such statistics.
func (m *LossMeter) MeasureLoss(mesh *Mesh) float64 {
	mesh.mutex.Lock()
	nodes := slices.Collect(maps.Keys(mesh.addresses))
	mesh.mutex.Unlock()
	previous := m.counts
	m.counts = map[*connection]link.SegmentCounts{}
	var increases []link.SegmentCounts
	for _, node := range nodes {
		c := mesh.pool.Load().getConnection(node)
		if c == nil {
			continue
		}
		state, isKnown := c.socket.getTCPState()
		m.counts[c] = state.segments
		if earlier, wasOpen := previous[c]; wasOpen && isKnown {
			increases = append(increases, link.SegmentCounts{
				SentCount:          state.segments.SentCount - earlier.SentCount,
				RetransmittedCount: state.segments.RetransmittedCount - earlier.RetransmittedCount,
			})
		}
	}
	return computeOwnLoss(increases)
}

// computeOwnLoss returns the lower median of the connections' losses. A higher one is attributed to the other end.
func computeOwnLoss(connections []link.SegmentCounts) float64 {
	if len(connections) == 0 {
		return 0
	}
	losses := make([]float64, len(connections))
	for index, counts := range connections {
		losses[index] = float64(counts.RetransmittedCount) / (float64(counts.SentCount) + minSegmentCount)
	}
	slices.Sort(losses)
	return losses[(len(losses)-1)/2]
}
