package agent

import (
	"time"

	"github.com/nerova-freight/ledger/internal/platform/pacing"
)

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

// journal/queueing-pacing.md gives the reasons for these values.
const (
	// With the interval of computePacing, the control messages of a voter take about a fifth of referenceLinkRate, in
	// bytes a second. A higher link rate shortens that interval in proportion.
	referenceLinkRate = 12_500_000
	// Beyond shortRoundTrip, propagation or queues make up most of the latency, and a shorter interval gains little.
	shortRoundTrip = 40 * time.Millisecond
	// These limit the slots and the batches on long links.
	blocksPerRoundTrip  = 10
	batchesPerRoundTrip = 16
	// slowBlockInterval is the time between blocks on slow disks, and that beyond half a round trip on congested links.
	slowBlockInterval = 25 * time.Millisecond
	// Batches are formed at most batchesPerBacklog times in the time that they wait for the links, up to
	// maxBacklogInterval.
	batchesPerBacklog  = 4
	maxBacklogInterval = 100 * time.Millisecond
)

// computeQueueingInterval returns the time between blocks that the disks and processors of the company and of a quorum
// allow.
func (e *epoch) computeQueueingInterval() time.Duration {
	return pacing.ComputeBlockInterval(max(e.options.GetQueueing(), e.group.latency.queueing), len(e.config.Members))
}

// boundInterval raises interval to what the links allow for the control messages of many voters, and limits it to what
// the other companies' timeouts allow for. pacing.MaxBaseBlockInterval is below baseMedianLimit.
func (g *peerGroup) boundInterval(interval time.Duration) time.Duration {
	limit := g.latency.pacing
	budgetInterval := time.Duration(float64(limit) * referenceLinkRate / float64(g.config.GetLinkBytesPerSecond()))
	linkInterval := min(max(budgetInterval, g.latency.roundTrip-shortRoundTrip), limit)
	return max(min(interval, max(limit, pacing.MaxBaseBlockInterval)), linkInterval)
}

// shouldSendOptional reports whether an engine message that saves a commit is worth its frames.
func (g *peerGroup) shouldSendOptional() bool {
	return g.latency.roundTrip < 2*shortRoundTrip && !g.isCongested() && !g.areManyCongested()
}

// computeBlockInterval returns the least time between two of the company's blocks.
func (e *epoch) computeBlockInterval() time.Duration {
	roundTrip := e.group.latency.roundTrip
	linkInterval := roundTrip / blocksPerRoundTrip
	if e.group.areManyCongested() || e.pacer.hasVoteBacklog() {
		linkInterval = slowBlockInterval + roundTrip/2
	}
	// Each slot takes three entries of every company, which has only a few in flight.
	commitInterval := min(e.log.averageLatency.value, slowBlockInterval)
	return max(e.group.boundInterval(e.computeQueueingInterval()), linkInterval, commitInterval)
}

// computeBatchInterval returns Output.BatchInterval.
func (e *epoch) computeBatchInterval() time.Duration {
	latency := e.group.latency
	linkInterval := latency.roundTrip / batchesPerRoundTrip
	if own := e.batches.sender.getOwnData().signed; len(own) > 0 {
		backlog := e.now - own[0].arrivedAt - 2*latency.getDecisionTime() - baseMedianLimit
		linkInterval = max(linkInterval, backlog/batchesPerBacklog)
	}
	interval := e.group.boundInterval(e.computeQueueingInterval() / pacing.BatchesPerBlock)
	return max(interval, min(linkInterval, maxBacklogInterval)).Truncate(time.Millisecond)
}

// computePacingInterval returns the longest time between two slots of many voters, and between two batches of one
// origin. The timeouts allow for it.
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
