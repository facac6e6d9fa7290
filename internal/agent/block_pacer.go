package agent

import "time"

const (
	// maxUndecidedSlotCount is the number of slots from which hasVoteBacklog holds.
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

// blockPacer tracks the company's proposals, and decides how much it proposes.
type blockPacer struct {
	*clock
	proposedAt time.Duration
	// open holds the company's proposals that are not settled, of which decidedCount are decided.
	open         []timedSlot
	decidedCount int
	// openWeightLimit is the weight in uncertified slots from which an origin's batches wait.
	openWeightLimit int64
}

func (p *blockPacer) recordProposal(slot uint64, openWeight int64) {
	p.proposedAt = p.now
	p.open = append(p.open, timedSlot{slot: slot, proposedAt: p.now, openWeight: openWeight})
}

func (p *blockPacer) recordProgress(decidedSlot, settledSlot uint64) {
	for ; p.decidedCount < len(p.open) && p.open[p.decidedCount].slot <= decidedSlot; p.decidedCount++ {
		p.open[p.decidedCount].decidedAt = p.now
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

// hasVoteBacklog reports more undecided slots than the intervals can fill, which shows that votes wait for their links.
func (p *blockPacer) hasVoteBacklog() bool {
	return len(p.open)-p.decidedCount >= maxUndecidedSlotCount
}
