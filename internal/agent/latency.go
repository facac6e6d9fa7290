package agent

import (
	"bytes"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
)

const (
	// maxLatency caps each measured delay. Beyond it only timeoutLevels lengthens the timeouts.
	maxLatency = 10 * time.Second
	// maxProbeCount covers the heartbeats of maxLatency.
	maxProbeCount = 64
)

type probe struct {
	nonce  wire.Nonce
	sentAt time.Duration
}

// roundTripMeter measures the round trip of control messages between two agents, with the time that they wait for
// each agent. The peer can raise the result, but not lower it.
type roundTripMeter struct {
	peak       peakEstimate
	unanswered []probe
	// answeredAt is when the last answered probe was sent. All earlier control messages have arrived or are lost.
	answeredAt time.Duration
}

func (m *roundTripMeter) addProbe(now time.Duration, nonce wire.Nonce) {
	if len(m.unanswered) == maxProbeCount {
		m.unanswered = slices.Delete(m.unanswered, 1, 2)
	}
	m.unanswered = append(m.unanswered, probe{nonce, now})
}

func (m *roundTripMeter) receiveEcho(now time.Duration, nonce []byte) {
	index := slices.IndexFunc(m.unanswered, func(sent probe) bool { return bytes.Equal(sent.nonce[:], nonce) })
	if index >= 0 {
		m.peak.decay()
		m.answeredAt = m.unanswered[index].sentAt
		m.peak.observe(now - m.answeredAt)
		m.unanswered = slices.Delete(m.unanswered, 0, index+1)
	}
}

// getUpperEstimate rises while an echo is overdue.
func (m *roundTripMeter) getUpperEstimate(now time.Duration) time.Duration {
	if len(m.unanswered) == 0 {
		return m.peak.value
	}
	return min(max(m.peak.value, now-m.unanswered[0].sentAt), maxLatency)
}

// latencyEstimate describes the slowest member of the fastest quorum, so neither the proposer nor any f companies
// can inflate it. pacing is the result of computePacing.
type latencyEstimate struct{ roundTrip, commit, queueing, pacing time.Duration }

// getDecisionTime returns the expected time from a batch's creation to its decision.
func (l latencyEstimate) getDecisionTime() time.Duration {
	return 2*l.roundTrip + 4*l.commit + l.pacing
}

// getCongestionDelay returns how much longer a batch or a response may take because many links have queues. Requesting
// it again sooner would only add to those.
func (g *peerGroup) getCongestionDelay() time.Duration {
	if !g.areManyCongested() {
		return 0
	}
	return link.SaturationDelay + 2*g.latency.getDecisionTime()
}

func (g *peerGroup) estimateLatency(ownCommitLatency time.Duration) {
	roundTrips, commits, queueings := []time.Duration{0}, []time.Duration{ownCommitLatency}, []time.Duration{0}
	for _, other := range g.others {
		if other.isConnected {
			roundTrips = append(roundTrips, other.roundTrip.getUpperEstimate(g.now))
		}
		if other.report.isKnown {
			commits, queueings = append(commits, other.report.CommitLatency), append(queueings, other.report.Queueing)
		}
	}
	selectQuorumValue := func(values []time.Duration) time.Duration {
		slices.Sort(values)
		return values[min(len(values), g.config.GetQuorum())-1]
	}
	g.latency.roundTrip, g.latency.commit = selectQuorumValue(roundTrips), selectQuorumValue(commits)
	g.latency.queueing = selectQuorumValue(queueings)
	g.latency.pacing = g.computePacing(g.latency.roundTrip, len(roundTrips))
}
