package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// guaranteedWeight is divided among the origins. An origin with less than its part in uncertified slots is entitled
// to have its next batch proposed. Anything more is spare capacity, which the proposer grants as execution allows.
const guaranteedWeight = 16_384

// originCursor is an origin's position in a sequence of blocks.
type originCursor struct {
	// number is the last batch that apply takes from those blocks, and weight the sum over all that it takes.
	number uint64
	weight int64
	quotaMeter
}

// advance moves the cursor over its origin's next batch.
func (c *originCursor) advance(now time.Duration, batch *pooledBatch) {
	c.number++
	c.weight += batch.cost.weight
	c.charge(now, min(now, batch.reachedAt[heldByQuorum]), batch)
}

// getDueTime returns when every honest proposer may propose the origin's next batch.
func (c *originCursor) getDueTime(batch *pooledBatch) time.Duration {
	return min(never, max(c.getPaidTime(batch), c.getFetchedTime(batch, heldByQuorum, never)))
}

// sequencedSlot holds each origin's cursor after one slot.
type sequencedSlot struct {
	cursors []originCursor
	// block is nil if the slot was fetched as entries, or applied before the agent started.
	block *heldBlock
	// takenCount is the number of the block's batches that apply takes.
	takenCount int
}

// blockSequence replays apply's rule, that a batch is taken only if it is its origin's next, over the decided
// blocks and then over the accepted ones that follow them without a gap.
type blockSequence struct {
	pool *batchPool
	// slots starts with settledSlot, the last one that is both decided and certified.
	slots                    []sequencedSlot
	settledSlot, decidedSlot uint64
	// proposedAt is when the latest proposal of an appended block arrived.
	proposedAt time.Duration
}

func newBlockSequence(appliedSlot uint64, pool *batchPool) *blockSequence {
	cursors := make([]originCursor, len(pool.origins))
	for index := range cursors {
		cursors[index].number = pool.origins[index].appliedNumber
	}
	return &blockSequence{
		pool: pool, slots: []sequencedSlot{{cursors: cursors}}, settledSlot: appliedSlot, decidedSlot: appliedSlot,
	}
}

func (s *blockSequence) getLastSlot() uint64 { return s.settledSlot + uint64(len(s.slots)) - 1 }

// getCursors returns the cursors after the last slot.
func (s *blockSequence) getCursors() []originCursor { return s.slots[len(s.slots)-1].cursors }

// findSlot returns nil if the sequence does not hold slot.
func (s *blockSequence) findSlot(slot uint64) *sequencedSlot {
	if slot < s.settledSlot || slot > s.getLastSlot() {
		return nil
	}
	return &s.slots[slot-s.settledSlot]
}

// getOpenWeight returns the weight of the origin's batches after settledSlot, up to cursor.
func (s *blockSequence) getOpenWeight(origin int, cursor *originCursor) int64 {
	return cursor.weight - s.slots[0].cursors[origin].weight
}

func (s *blockSequence) getGuaranteedShare() int64 {
	return guaranteedWeight / int64(len(s.getCursors()))
}

// batchObserver takes the origin and the due time of each batch that is ordered.
type batchObserver func(origin int, dueAt time.Duration)

// appendBlock adds the next slot.
func (s *blockSequence) appendBlock(block *heldBlock, observeBatch batchObserver) {
	next := sequencedSlot{cursors: slices.Clone(s.getCursors()), block: block}
	for _, batch := range block.batches {
		if cursor := &next.cursors[batch.reference.Origin]; batch.Number == cursor.number+1 {
			observeBatch(batch.reference.Origin, cursor.getDueTime(batch))
			cursor.advance(s.pool.now, batch)
			next.takenCount++
		}
	}
	s.slots = append(s.slots, next)
	s.proposedAt = max(s.proposedAt, block.requestedAt)
}

// appendDecision makes the slot after decidedSlot final, and returns it.
func (s *blockSequence) appendDecision(
	decided decision, config *consortium.Config, observeBatch batchObserver,
) *sequencedSlot {
	switch accepted := s.findSlot(decided.Slot); {
	case decided.held == nil:
		s.discardUndecided()
		s.appendFetchedBlock(decided.fetched, config)
	case accepted == nil || accepted.block.Digest != decided.Digest:
		s.discardUndecided()
		s.appendBlock(decided.held, observeBatch)
	}
	s.decidedSlot = decided.Slot
	return s.findSlot(decided.Slot)
}

// appendFetchedBlock adds the next slot, of whose batches apply takes all. Only pooled batches use quota: the
// others were ordered long ago.
func (s *blockSequence) appendFetchedBlock(block *ledger.Block, config *consortium.Config) {
	cursors := slices.Clone(s.getCursors())
	for index := range block.Batches {
		origin := config.FindMember(block.Batches[index].Origin)
		if origin < 0 { // A rebuilt block lists the attachments as batches.
			continue
		}
		if pooled := s.pool.findFirstHeld(origin, cursors[origin].number+1); pooled != nil {
			cursors[origin].advance(s.pool.now, pooled)
		} else {
			cursors[origin].number++
		}
	}
	s.slots = append(s.slots, sequencedSlot{cursors: cursors})
}

func (s *blockSequence) discardUndecided() {
	s.slots = slices.Delete(s.slots, int(s.decidedSlot-s.settledSlot)+1, len(s.slots))
}

func (s *blockSequence) markSettled(slot uint64) {
	if slot > s.settledSlot {
		s.slots = slices.Delete(s.slots, 0, int(slot-s.settledSlot))
		s.settledSlot = slot
	}
}
