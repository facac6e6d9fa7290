package agent

import "time"

const (
	// These bound the time from one block to the next while batches wait. See
	// getInterval and journal/block-pacing.md.
	minBlockInterval = 5 * time.Millisecond
	maxBlockInterval = 25 * time.Millisecond
	// saturatedBlockDelay is added on saturated processors. The sum is below baseMedianLimit, so the other companies
	// need not know of it. See journal/utilization-pacing.md.
	saturatedBlockDelay = 20 * time.Millisecond
	// entryIntervalsPerBlock scales Options.GetEntryInterval.
	entryIntervalsPerBlock = 5
	// Slots overlap if a decision takes longer than overlapCommitCount local
	// commits. They then start every commitsPerBlock commits.
	overlapCommitCount = 8
	commitsPerBlock    = 2
	// blocksPerRoundTrip limits the slots, and so the control messages, on long or congested links.
	blocksPerRoundTrip = 10
	// maxUndecidedSlotCount is more than those can fill. It shows that votes are waiting for their links.
	maxUndecidedSlotCount = 32

	// targetExecutionDelay is how long a decided block should wait for execution while spare capacity is in use.
	targetExecutionDelay = 40 * time.Millisecond
	// maxOpenWeight limits one origin's batches in uncertified slots.
	maxOpenWeight = 4 * guaranteedWeight
)

// timedSlot is a slot that the company has proposed.
type timedSlot struct {
	slot                  uint64
	proposedAt, decidedAt time.Duration
	// openWeight is the highest open weight of any origin up to this slot.
	openWeight int64
}

// blockPacer decides when the company proposes, and how much.
type blockPacer struct {
	*clock
	getEntryInterval func() time.Duration
	getSaturation    func() float64
	proposedAt       time.Duration
	// open holds the company's proposals that are not settled, of which decidedCount are decided.
	open         []timedSlot
	decidedCount int
	// decisionLatency is the time from a proposal to its decision.
	decisionLatency movingAverage
	// openWeightLimit is the weight in uncertified slots from which an origin's batches wait.
	openWeightLimit int64
}

func (p *blockPacer) recordProposal(slot uint64, openWeight int64) {
	p.proposedAt = p.now
	p.open = append(p.open, timedSlot{slot: slot, proposedAt: p.now, openWeight: openWeight})
}

func (p *blockPacer) recordProgress(decidedSlot, settledSlot uint64) {
	for ; p.decidedCount < len(p.open) && p.open[p.decidedCount].slot <= decidedSlot; p.decidedCount++ {
		decided := &p.open[p.decidedCount]
		decided.decidedAt = p.now
		p.decisionLatency.observe(p.now - decided.proposedAt)
	}
	for ; p.decidedCount > 0 && p.open[0].slot <= settledSlot; p.decidedCount-- {
		p.adjustWeightLimit(p.open[0])
		p.open = p.open[1:]
	}
}

// adjustWeightLimit keeps the queue of decided blocks short, so that a bulk load delays no other origin. A
// certificate takes at most half the message delays and commits of a decision, and the rest of its time is execution.
// The new limit scales the weight that caused that time, so it is stable however late the measurement comes.
func (p *blockPacer) adjustWeightLimit(settled timedSlot) {
	target := targetExecutionDelay + (settled.decidedAt-settled.proposedAt)/2
	measured := max(p.now-settled.decidedAt, target/2)
	limit := min(int64(float64(settled.openWeight)*float64(target)/float64(measured)), maxOpenWeight)
	if measured <= target {
		p.openWeightLimit = max(p.openWeightLimit, limit)
	} else {
		// One late certificate, as after a lost packet, has little effect.
		p.openWeightLimit = max(min(p.openWeightLimit, limit), p.openWeightLimit*7/8)
	}
}

// discardProposals forgets the slots of a view that has ended.
func (p *blockPacer) discardProposals() { p.open, p.decidedCount = nil, 0 }

// pollInterval reports whether the next block may be proposed, and otherwise schedules a Step for it.
func (p *blockPacer) pollInterval(commitLatency time.Duration, latency latencyEstimate, isCongested bool) bool {
	linkInterval := latency.roundTrip / blocksPerRoundTrip
	if isCongested || len(p.open)-p.decidedCount >= maxUndecidedSlotCount {
		linkInterval = maxBlockInterval + latency.roundTrip/2
	}
	interval := p.getInterval(commitLatency)
	if p.getSaturation != nil {
		interval += time.Duration(p.getSaturation() * float64(saturatedBlockDelay))
	}
	return p.pollDeadline(p.proposedAt + max(interval, linkInterval, latency.pacing))
}

// getMinInterval returns the least time between two blocks.
func (p *blockPacer) getMinInterval() time.Duration {
	if p.getEntryInterval == nil {
		return minBlockInterval
	}
	return min(max(entryIntervalsPerBlock*p.getEntryInterval(), minBlockInterval), maxBlockInterval)
}

// getInterval returns how long the next block waits after the last one.
//
// Between nearby companies it waits for the last one's decision. Each company
// then has one record in flight, so no vote waits for another, and the batches
// that arrive with the deciding votes are proposed at once. Between distant
// companies that would add the network's delays to each batch, so slots overlap.
func (p *blockPacer) getInterval(commitLatency time.Duration) time.Duration {
	if p.decidedCount == len(p.open) {
		return p.getMinInterval()
	}
	decisionLatency := max(p.decisionLatency.value, p.now-p.open[p.decidedCount].proposedAt)
	if p.decisionLatency.value == 0 || decisionLatency > overlapCommitCount*commitLatency {
		return min(max(commitsPerBlock*commitLatency, p.getMinInterval()), maxBlockInterval)
	}
	return maxBlockInterval
}
