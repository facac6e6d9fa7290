package agent

import "time"

// Each batch and each slot costs every voter a message to all others, whatever it holds. journal/many-voters.md gives
// the reasons for these values.
const (
	maxUnpacedVoterCount  = 10
	pacingIntervalPerPair = 50 * time.Microsecond
	// The interval grows by this part of the round trip's excess over it.
	extensionDivisor = 3
	// Control frames to one member are apart by the lesser of these parts of the pacing interval and the round trip.
	framesPerPacingInterval = 3
	framesPerRoundTrip      = 8
)

// computePacingInterval returns the least time between two slots, and between two batches of one origin.
func computePacingInterval(voterCount int) time.Duration {
	if voterCount <= maxUnpacedVoterCount {
		return 0
	}
	return time.Duration(voterCount*voterCount) * pacingIntervalPerPair
}

// computePacing lengthens the result of computePacingInterval by up to as much again where roundTrip is the larger part
// of the latency. Each disconnected member reduces that extension, because it saves traffic and slows every quorum.
func (g *peerGroup) computePacing(roundTrip time.Duration, connectedCount int) time.Duration {
	voterCount, quorum := len(g.config.Members), g.config.GetQuorum()
	interval := computePacingInterval(voterCount)
	spareCount := min(connectedCount, voterCount) - quorum // A company without a vote also counts itself.
	if roundTrip <= interval || spareCount <= 0 {
		return interval
	}
	extension := min((roundTrip-interval)/extensionDivisor, interval)
	return interval + extension*time.Duration(spareCount)/time.Duration(voterCount-quorum)
}

// getFrameInterval returns the least time between two control frames to recipient that hold no heartbeat or echo.
func (g *peerGroup) getFrameInterval(recipient *peer) time.Duration {
	return min(g.latency.pacing/framesPerPacingInterval, recipient.roundTrip.peak.value/framesPerRoundTrip)
}

// getAcknowledgementDelay returns how long an acknowledgement waits to share a frame. Only the proposer needs it before
// the votes of the next slot.
func (g *peerGroup) getAcknowledgementDelay(recipient *peer) time.Duration {
	delay := min(max(recipient.roundTrip.peak.value/framesPerRoundTrip, minAcknowledgementDelay), maxAcknowledgementDelay)
	if recipient.index == g.proposer {
		return max(delay, g.latency.pacing/framesPerPacingInterval)
	}
	return max(delay, g.latency.pacing)
}

// getHeartbeatInterval keeps heartbeats and their echoes to one frame for each slot.
func (g *peerGroup) getHeartbeatInterval() time.Duration {
	return max(heartbeatInterval, 2*g.latency.pacing)
}
