package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// targetBlockWeight ends a block once every origin has had its guaranteed share.
	targetBlockWeight = guaranteedWeight
	// maxUnacknowledgedBytes limits an origin's batches that are proposed before a quorum has acknowledged them,
	// whatever its byte quota.
	maxUnacknowledgedBytes = 256 << 10
	// If such a batch has no quorum after a round trip and acknowledgementTimeout, voters had to fetch it. Its
	// origin's batches wait for their quorum while that happens more than once in lateQuorumCost, beyond a burst.
	acknowledgementTimeout = 75 * time.Millisecond
	lateQuorumCost         = 10 * time.Second
	lateQuorumBurst        = 2 * lateQuorumCost
)

// earlyProposal is a batch that was proposed before a quorum had acknowledged it.
type earlyProposal struct {
	wire.BatchReference
	proposedAt time.Duration
}

// originAllowance limits one origin's early proposals.
type originAllowance struct {
	proposals  []earlyProposal
	byteCount  int
	lateBudget rateBudget
}

// blockBuilder selects the batches of the company's blocks.
type blockBuilder struct {
	*clock
	peers      *peerGroup
	pool       *batchPool
	sequence   *blockSequence
	allowances []originAllowance
	// firstOrigin rotates, so that no origin's large batch is always skipped.
	firstOrigin int
}

// blockLimits holds what varies between the calls of selectBatches.
type blockLimits struct {
	// openWeight is the weight in uncertified slots from which an origin's batches wait.
	openWeight int64
	// isExemptionActive waives the byte quota for a batch that all members hold.
	isExemptionActive bool
}

func (b *blockBuilder) hasWaitingBatch() bool {
	for origin, cursors := 0, b.sequence.getCursors(); origin < len(cursors); origin++ {
		if b.pool.findFirstHeld(origin, cursors[origin].number+1) != nil {
			return true
		}
	}
	return false
}

// releaseAllowances removes the early proposals that have their quorum or are overdue.
func (b *blockBuilder) releaseAllowances() {
	timeout := b.peers.latency.roundTrip + acknowledgementTimeout
	for origin := range b.allowances {
		allowance := &b.allowances[origin]
		for len(allowance.proposals) > 0 {
			oldest := allowance.proposals[0]
			if entry := b.pool.findEntry(origin, oldest.Number); entry == nil || entry.quorumAt != never {
				allowance.proposals = allowance.proposals[1:]
				allowance.byteCount -= oldest.BodyBytes
				continue
			}
			if b.now > oldest.proposedAt+timeout {
				allowance.proposals, allowance.byteCount = nil, 0
				allowance.lateBudget.charge(b.now, lateQuorumCost)
			}
			break
		}
	}
}

// selectBatches gives each origin its guaranteed share, and then spare capacity to the origins in turn. It also
// returns the highest open weight that an origin reaches.
func (b *blockBuilder) selectBatches(limits blockLimits) (batches []*pooledBatch, openWeight int64) {
	var blockBytes int
	var blockWeight int64
	cursors := slices.Clone(b.sequence.getCursors())
	// takeNext adds the next batch of an origin whose open weight is below weightLimit, and reports whether it did.
	takeNext := func(offset int, weightLimit int64) bool {
		origin := (b.firstOrigin + offset) % len(cursors)
		cursor := &cursors[origin]
		if b.sequence.getOpenWeight(origin, cursor) >= weightLimit || len(batches) == ledger.MaxBlockBatchCount {
			return false
		}
		batch, isEarly := b.findReadyBatch(origin, cursor, limits.isExemptionActive)
		if batch == nil || blockBytes+getBatchSize(&batch.Batch) > MaxBlockBytes {
			return false
		}
		if allowance := &b.allowances[origin]; isEarly {
			allowance.proposals = append(allowance.proposals, earlyProposal{batch.reference, b.now})
			allowance.byteCount += batch.reference.BodyBytes
		}
		cursor.advance(b.now, batch)
		batches = append(batches, batch)
		blockBytes += getBatchSize(&batch.Batch)
		blockWeight += batch.cost.weight
		openWeight = max(openWeight, b.sequence.getOpenWeight(origin, cursor))
		return true
	}
	for offset := 0; offset < len(cursors); {
		if !takeNext(offset, b.sequence.getGuaranteedShare()) {
			offset++
		}
	}
	for previousCount := -1; previousCount < len(batches); {
		previousCount = len(batches)
		for offset := 0; offset < len(cursors) && blockWeight < targetBlockWeight; offset++ {
			takeNext(offset, limits.openWeight)
		}
	}
	b.firstOrigin++
	return batches, openWeight
}

// findReadyBatch returns the origin's next batch if its quotas and holders allow it. isEarly reports that it has no
// quorum yet.
func (b *blockBuilder) findReadyBatch(origin int, cursor *originCursor, isExempt bool) (_ *pooledBatch, isEarly bool) {
	entry := b.pool.findEntry(origin, cursor.number+1)
	if entry == nil {
		return nil, false
	}
	for _, batch := range entry.variants {
		if !batch.isHeld() || !b.pollDeadline(cursor.getCostPaidTime(batch)-costQuotaBurst) {
			continue
		}
		if isExempt && batch.hasReached(heldByAll) ||
			entry.quorumAt != never &&
				b.pollDeadline(cursor.getBytesPaidTime(batch, heldByMost, never)-byteQuotaBurst) {
			return batch, false
		}
		allowance := &b.allowances[origin]
		if allowance.lateBudget.isAvailable(b.now, lateQuorumBurst) &&
			allowance.byteCount+batch.reference.BodyBytes <= maxUnacknowledgedBytes &&
			batch.cost.byteTime <= byteQuotaBurst &&
			b.pollDeadline(cursor.getBytesPaidTime(batch, heldByMost, b.now)-byteQuotaBurst) {
			return batch, true
		}
	}
	return nil, false
}
