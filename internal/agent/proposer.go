package agent

import (
	"maps"
	"time"

	"github.com/nerova-freight/ledger/ledger"
)

const (
	// targetBlockBytes is divided among the origins as their fair shares. A block
	// is applied in one piece, so this also bounds what a private write waits for.
	targetBlockBytes = 512 << 10
	// These bound the time from one block to the next while batches wait. See
	// getBlockInterval and journal/block-pacing.md.
	minBlockInterval = 5 * time.Millisecond
	maxBlockInterval = 25 * time.Millisecond
	// commitIntervalsPerBlock scales Options.MinCommitInterval.
	commitIntervalsPerBlock = 5
	// Slots overlap if a decision takes longer than overlapCommitCount local
	// commits. They then start every commitsPerBlock commits.
	overlapCommitCount = 8
	commitsPerBlock    = 2
)

// blockBuilder is the state of the company as proposer.
type blockBuilder struct {
	// proposedAt is the time of the last proposal.
	proposedAt time.Duration
	// decisionLatency is the time from a proposal to its decision. It is being
	// measured for timedSlot, unless that is 0, since timedAt.
	decisionLatency movingAverage
	timedSlot       uint64
	timedAt         time.Duration
	// firstOrigin rotates, so that no origin's large batch is always skipped.
	firstOrigin int
	// decoded caches the pending blocks by digest.
	decoded map[ledger.Hash]decodedBlock
}

type decodedBlock struct {
	slot    uint64
	batches []ledger.Batch
}

// getFairShare returns the bytes of each block to which an origin is entitled.
func (e *epoch) getFairShare() int { return targetBlockBytes / len(e.origins) }

// proposeBlock proposes the next batches of every origin, if it is this
// company's turn and it knows the batch numbers of all earlier slots.
func (e *epoch) proposeBlock() {
	builder := &e.builder
	if builder.timedSlot != 0 && builder.timedSlot <= e.weaver.decidedSlot {
		builder.timedSlot = 0
		builder.decisionLatency.observe(e.now - builder.timedAt)
	}
	if e.view.Proposer != e.self || e.isEnding || e.weaver.decidedSlot < e.view.CertifiedSlot ||
		!e.hasUndecidedBatch() || !e.engine.CanPropose() || !e.isDue(builder.proposedAt+e.getBlockInterval()) {
		return
	}
	batches := e.selectBatches(e.computeCursors())
	if len(batches) == 0 {
		return
	}
	if err := e.engine.Propose(ledger.Block{Time: e.options.GetWallTime().UnixMilli(), Batches: batches}.Encode()); err != nil {
		e.options.Logger.Error("global engine refused a proposal", "error", err)
	}
	if builder.timedSlot == 0 {
		builder.timedSlot, builder.timedAt = e.view.HighestSlot+1, e.now
	}
	builder.proposedAt = e.now
	builder.firstOrigin++
}

// getBlockInterval returns how long the next block waits after the last one.
//
// Between nearby companies it waits for the last one's decision. Each company
// then has one record in flight, so no vote waits for another, and the batches
// that arrive with the deciding votes are proposed at once. Between distant
// companies that would add the network's delays to each batch, so slots overlap.
func (e *epoch) getBlockInterval() time.Duration {
	builder, commitLatency := &e.builder, e.log.averageLatency.value
	decisionLatency := builder.decisionLatency.value
	if builder.timedSlot != 0 {
		decisionLatency = max(decisionLatency, e.now-builder.timedAt)
	}
	minInterval := max(minBlockInterval, commitIntervalsPerBlock*e.options.MinCommitInterval)
	switch {
	case e.weaver.decidedSlot >= e.view.HighestSlot:
		return minInterval
	case builder.decisionLatency.value == 0 || decisionLatency > overlapCommitCount*commitLatency:
		return min(max(commitsPerBlock*commitLatency, minInterval), maxBlockInterval)
	}
	return maxBlockInterval
}

func (e *epoch) hasUndecidedBatch() bool {
	for index := range e.origins {
		if pool := &e.origins[index]; pool.batches[pool.decided.number+1] != nil {
			return true
		}
	}
	return false
}

// computeCursors returns each origin's position after the view's pending
// blocks. A view change may have emptied a slot, so it replays apply's rule.
func (e *epoch) computeCursors() []originCursor {
	cursors := make([]originCursor, len(e.origins))
	for index := range cursors {
		cursors[index] = e.origins[index].decided
	}
	if e.builder.decoded == nil {
		e.builder.decoded = map[ledger.Hash]decodedBlock{}
	}
	maps.DeleteFunc(e.builder.decoded, func(_ ledger.Hash, block decodedBlock) bool { return block.slot <= e.weaver.decidedSlot })
	for _, pending := range e.engine.GetPendingBlocks() {
		if pending.Slot <= e.weaver.decidedSlot {
			continue
		}
		decoded, found := e.builder.decoded[pending.Digest]
		if !found {
			block, _ := ledger.DecodeBlock(pending.Data) // The engine holds valid blocks only.
			decoded = decodedBlock{slot: pending.Slot, batches: block.Batches}
			e.builder.decoded[pending.Digest] = decoded
		}
		for position := range decoded.batches {
			batch := &decoded.batches[position]
			index := e.config.FindMember(batch.Origin)
			e.origins[index].advance(e.now, &cursors[index], batch)
		}
	}
	return cursors
}

// selectBatches gives each origin its fair share, and then the rest of
// targetBlockBytes to the origins in turn.
func (e *epoch) selectBatches(cursors []originCursor) []ledger.Batch {
	var batches []ledger.Batch
	blockBytes := 32
	// takeNext adds the next batch of an origin and returns its cost, or 0.
	takeNext := func(index int) int {
		cursor := &cursors[index]
		if cursor.quotaAt > e.now+quotaBurst {
			return 0
		}
		batch := e.getVerifiedBatch(index, cursor.number+1)
		if batch == nil || blockBytes+getBatchCost(&batch.Batch) > MaxBlockBytes || len(batches) == ledger.MaxBlockBatchCount {
			return 0
		}
		e.origins[index].advance(e.now, cursor, &batch.Batch)
		batches, blockBytes = append(batches, batch.Batch), blockBytes+getBatchCost(&batch.Batch)
		return getBatchCost(&batch.Batch)
	}
	for offset := range cursors {
		for share, cost := 0, 1; cost > 0 && share < e.getFairShare(); share += cost {
			cost = takeNext((e.builder.firstOrigin + offset) % len(cursors))
		}
	}
	for previousCount := 0; previousCount < len(batches); {
		previousCount = len(batches)
		for offset := 0; offset < len(cursors) && blockBytes < targetBlockBytes; offset++ {
			takeNext((e.builder.firstOrigin + offset) % len(cursors))
		}
	}
	return batches
}
