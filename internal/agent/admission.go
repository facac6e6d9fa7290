package agent

import (
	"cmp"
	"slices"
	"time"
)

// exemptionPause is how long the company, as proposer, applies the byte quota to batches that all members hold, after
// a proposer was replaced over a block that waited for that quota. Members that acknowledge a batch to the proposer
// alone can thus replace one honest proposer in that time, and no more.
const exemptionPause = 10 * time.Minute

// blockAdmission decides when the company may vote for a new block. It keeps a faulty proposer from ordering more
// than the quotas allow, and so more than the members that lack it could have fetched. It only ever delays a vote.
type blockAdmission struct {
	*clock
	// meters holds, by origin, the quota that the admitted blocks have used.
	meters []quotaMeter
	// deferred holds the blocks that were refused, in slot order. They are tested again at retryAt.
	deferred []*heldBlock
	retryAt  time.Duration
	// isWaitingForBytes reports that the last block to be tested was refused for the byte quota.
	isWaitingForBytes    bool
	exemptionPausedUntil time.Duration
	replacementCount     uint64
}

// admitBlock reports whether the company may vote for block, and then charges the quotas.
func (a *blockAdmission) admitBlock(block *heldBlock) bool {
	if a.chargeBlock(block) {
		return true
	}
	if !slices.Contains(a.deferred, block) {
		a.deferred = append(a.deferred, block)
		slices.SortStableFunc(a.deferred, func(x, y *heldBlock) int { return cmp.Compare(x.Slot, y.Slot) })
	}
	return false
}

func (a *blockAdmission) chargeBlock(block *heldBlock) bool {
	meters, lastNumbers := slices.Clone(a.meters), make([]uint64, len(a.meters))
	a.isWaitingForBytes = false
	for _, batch := range block.batches {
		origin := batch.reference.Origin
		isCharged := batch.admittedSlot != 0
		// A reference is small, so repeating a batch would let a proposer fill every company's log at no cost.
		if batch.Number <= lastNumbers[origin] ||
			isCharged && batch.admittedReplacement == a.replacementCount && batch.admittedSlot != block.Slot {
			return false
		}
		lastNumbers[origin] = batch.Number
		if isCharged {
			continue
		}
		a.isWaitingForBytes = !a.areBytesCovered(&meters[origin], batch, block.requestedAt)
		if a.isWaitingForBytes || meters[origin].getCostPaidTime(batch) > a.now+voterCostQuotaBurst {
			return false
		}
		meters[origin].charge(a.now, batch)
	}
	a.meters = meters
	for _, batch := range block.batches {
		batch.admittedSlot, batch.admittedReplacement = block.Slot, a.replacementCount
	}
	return true
}

func (a *blockAdmission) areBytesCovered(meter *quotaMeter, batch *pooledBatch, proposedAt time.Duration) bool {
	switch {
	case batch.hasReached(heldByAll):
		return true
	case batch.cost.byteTime <= byteQuotaBurst && batch.reference.BodyBytes <= maxUnacknowledgedBytes:
		return meter.getBytesPaidTime(batch, heldByOneHonest, proposedAt) <= a.now+voterByteQuotaBurst
	}
	return batch.hasReached(heldByMost) &&
		meter.getBytesPaidTime(batch, heldByOneHonest, never) <= a.now+voterByteQuotaBurst
}

// takeAdmittedSlots returns the slots of the deferred blocks that are admitted now.
func (a *blockAdmission) takeAdmittedSlots(orderedSlot uint64) []uint64 {
	a.deferred = slices.DeleteFunc(a.deferred, func(block *heldBlock) bool { return block.Slot <= orderedSlot })
	var slots []uint64
	for len(a.deferred) > 0 && a.pollDeadline(a.retryAt) {
		if a.chargeBlock(a.deferred[0]) {
			slots = append(slots, a.deferred[0].Slot)
			a.deferred = slices.Delete(a.deferred, 0, 1)
		} else {
			a.retryAt = a.now + pollInterval
		}
	}
	return slots
}

func (a *blockAdmission) handleReplacement(replacementCount uint64) {
	if len(a.deferred) > 0 && a.isWaitingForBytes {
		a.exemptionPausedUntil = a.now + exemptionPause
	}
	a.deferred, a.replacementCount = nil, replacementCount
}

// isExemptionActive reports whether the company may propose a batch that all members hold without its byte quota.
func (a *blockAdmission) isExemptionActive() bool { return a.now >= a.exemptionPausedUntil }
