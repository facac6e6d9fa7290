package agent

import "time"

// getDownTimeout returns how long a member may be unresponsive. Its frames arrive continuously whatever the round trip,
// so the round trips only cover a retransmission or the first connection of its next leader.
func (m *proposerMonitor) getDownTimeout() time.Duration {
	return (baseTimeout + m.peers.latency.getDecisionTime()) << m.getDoublingCount()
}

// isDown reports whether other, which is nil for the company itself, cannot propose or is unresponsive for timeout.
func (m *proposerMonitor) isDown(other *peer, timeout time.Duration) bool {
	switch {
	case other == nil:
		return false
	case !other.isConnected:
		return m.pollDeadline(max(other.lastFrameAt, m.isolated.endedAt) + timeout)
	case other.report.isKnown && other.report.epoch == m.peers.config.Epoch && !other.report.IsAbleToPropose:
		return true
	}
	timeout += m.peers.getHeartbeatInterval()
	return m.pollDeadline(other.lastFrameAt+timeout) || m.isAcknowledgementOverdue(other, timeout)
}

// isAcknowledgementOverdue reports whether other has not acknowledged a batch that a quorum has held for timeout. Only
// the company's own batches count, on a link with spare bandwidth, since another origin may have withheld its batch.
func (m *proposerMonitor) isAcknowledgementOverdue(other *peer, timeout time.Duration) bool {
	if m.peers.self < 0 || m.now < other.connectedAt+timeout || other.isLinkSaturated() {
		return false
	}
	for number := m.pool.streams[m.peers.self].appliedNumber + 1; ; number++ {
		entry := m.pool.findEntry(m.peers.self, number)
		if entry == nil || m.now < entry.quorumAt+timeout {
			return false
		}
		if !entry.acknowledgers.contains(other.index) {
			return !m.peers.areManyCongested()
		}
	}
}

// shouldSkipProposer reports whether member would probably fail its turn. Omitting a turn costs nothing, so half of the
// timeout suffices. Faulty members can join one honest member in omitting turns, so none is omitted after a proposer
// that has failed before.
func (m *proposerMonitor) shouldSkipProposer(member int) bool {
	other, timeout := m.peers.members[member], m.getDownTimeout()/2
	if other == nil || m.levels.failedLevels[m.peers.proposer] > 0 {
		return false
	}
	return m.isDown(other, timeout) || m.isAcknowledgementOverdue(other, timeout+m.peers.getAcknowledgementDelay(other))
}

// isQuorumResponsive reports whether n - f members are connected, and have sent a frame within the silence timeout.
func (m *proposerMonitor) isQuorumResponsive() bool {
	count, oldestFrameAt := 1, m.now-m.peers.getHeartbeatInterval()-m.getSilenceTimeout()
	for _, other := range m.peers.others {
		if other.report.isKnown && other.lastFrameAt >= oldestFrameAt {
			count++
		}
	}
	return count >= m.peers.config.GetQuorum()
}
