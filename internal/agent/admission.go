package agent

import (
	"cmp"
	"slices"
	"time"
)

// blockAdmission decides when the company may vote for a new block. It keeps a faulty proposer from ordering more
// than the quotas allow, or batches that few members hold. It only ever delays a vote.
type blockAdmission struct {
	*clock
	pool *batchPool
	// meters holds, by stream, the quota that the admitted blocks have used.
	meters []quotaMeter
	// earlyByteLimit is the result of getEarlyByteLimit.
	earlyByteLimit int
	// deferred holds the blocks that were refused, in slot order. They are tested again at retryAt.
	deferred         []*heldBlock
	retryAt          time.Duration
	replacementCount uint64
	// admitted holds the last admitted block of each slot that the company has not accepted yet.
	admitted []*heldBlock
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
	for _, batch := range block.batches {
		stream := a.pool.getStreamIndex(batch.reference)
		isCharged := batch.admittedSlot != 0
		// A reference is small, so repeating a batch would let a proposer fill every company's log at no cost.
		if batch.Number <= lastNumbers[stream] ||
			isCharged && !batch.isDisplaced && batch.admittedReplacement == a.replacementCount &&
				batch.admittedSlot != block.Slot {
			return false
		}
		lastNumbers[stream] = batch.Number
		if isCharged {
			continue
		}
		if !a.isAvailable(&meters[stream], batch, block.requestedAt) ||
			meters[stream].getPaidTime(batch) > a.now+voterCostQuotaBurst {
			return false
		}
		meters[stream].charge(a.now, min(batch.arrivedAt, batch.reachedAt[heldByFew]), batch)
	}
	a.meters = meters
	a.replaceAdmitted(block)
	for _, batch := range block.batches {
		batch.hasMoved = batch.hasMoved || batch.isDisplaced && batch.admittedSlot != block.Slot
		batch.admittedSlot, batch.admittedReplacement, batch.isDisplaced = block.Slot, a.replacementCount, false
	}
	return true
}

// replaceAdmitted lets each batch of the block that was admitted for the same slot move to another one, once. That
// block was announced, and the proposer's successor may order its batches differently.
func (a *blockAdmission) replaceAdmitted(block *heldBlock) {
	index := slices.IndexFunc(a.admitted, func(other *heldBlock) bool { return other.Slot == block.Slot })
	if index < 0 {
		a.admitted = append(a.admitted, block)
		return
	}
	for _, batch := range a.admitted[index].batches {
		batch.isDisplaced = batch.isDisplaced || !batch.hasMoved && batch.admittedSlot == block.Slot
	}
	a.admitted[index] = block
}

// isAvailable reports whether an honest proposer could have ordered batch. From a quorum of holders on, its slot is
// timed, which limits what a faulty proposer gains by skipping the fetch delay.
func (a *blockAdmission) isAvailable(meter *quotaMeter, batch *pooledBatch, proposedAt time.Duration) bool {
	switch {
	case batch.hasReached(heldByQuorum):
		return true
	case batch.cost.byteTime <= fetchDelayBurst && batch.reference.BodyBytes <= a.earlyByteLimit:
		return meter.getFetchedTime(batch, heldByFew, proposedAt) <= a.now+voterFetchDelayBurst
	}
	return batch.hasReached(heldByMost) &&
		meter.getFetchedTime(batch, heldByFew, never) <= a.now+voterFetchDelayBurst
}

// takeAdmittedSlots returns the slots of the deferred blocks that are admitted now.
func (a *blockAdmission) takeAdmittedSlots(orderedSlot uint64) []uint64 {
	isOrdered := func(block *heldBlock) bool { return block.Slot <= orderedSlot }
	a.deferred, a.admitted = slices.DeleteFunc(a.deferred, isOrdered), slices.DeleteFunc(a.admitted, isOrdered)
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
	a.deferred, a.admitted, a.replacementCount = nil, nil, replacementCount
}

// forgiveUndecided limits each debt to that of the decided cursor. A replaced proposer's blocks may have held batches
// that apply skips, which no later proposer charges.
func (a *blockAdmission) forgiveUndecided(decided []streamCursor) {
	for stream := range decided {
		a.meters[stream].limitTo(&decided[stream].quotaMeter)
	}
}
