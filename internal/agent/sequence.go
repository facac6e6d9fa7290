package agent

import (
	"iter"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
)

// guaranteedWeight is divided among the origins. An origin with less than its part in uncertified slots is entitled
// to have its next batch proposed. Anything more is spare capacity, which the proposer grants as execution allows.
const guaranteedWeight = 16_384

// streamCursor is a stream's position in a sequence of blocks.
type streamCursor struct {
	// number is the last batch that apply takes from those blocks, and weight the sum over all that it takes.
	number uint64
	weight int64
	quotaMeter
}

// advance moves the cursor over its stream's next batch.
func (c *streamCursor) advance(now time.Duration, batch *pooledBatch) {
	c.number++
	c.weight += batch.cost.weight
	c.charge(now, min(now, batch.reachedAt[heldByQuorum]), batch)
}

// getDueTime returns when every honest proposer may propose the stream's next batch.
func (c *streamCursor) getDueTime(batch *pooledBatch) time.Duration {
	return min(never, max(c.getPaidTime(batch), c.getFetchedTime(batch, heldByQuorum, never)))
}

// sequencedSlot holds each stream's cursor after one slot.
type sequencedSlot struct {
	cursors []streamCursor
	// block is nil if the slot was fetched as entries, or applied before the agent started.
	block *heldBlock
	// takenCount is the number of the block's batches that apply takes.
	takenCount int
	acceptedAt time.Duration
}

// blockSequence replays apply's rule, that a batch is taken only if it is its stream's next, over the decided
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
	cursors := make([]streamCursor, len(pool.streams))
	for index := range cursors {
		cursors[index].number = pool.streams[index].appliedNumber
	}
	return &blockSequence{
		pool: pool, slots: []sequencedSlot{{cursors: cursors}}, settledSlot: appliedSlot, decidedSlot: appliedSlot,
	}
}

func (s *blockSequence) getLastSlot() uint64 { return s.settledSlot + uint64(len(s.slots)) - 1 }

// getCursors returns the cursors after the last slot.
func (s *blockSequence) getCursors() []streamCursor { return s.slots[len(s.slots)-1].cursors }

// findSlot returns nil if the sequence does not hold slot.
func (s *blockSequence) findSlot(slot uint64) *sequencedSlot {
	if slot < s.settledSlot || slot > s.getLastSlot() {
		return nil
	}
	return &s.slots[slot-s.settledSlot]
}

// getOpenWeight returns the weight of the stream's batches after settledSlot, up to cursor.
func (s *blockSequence) getOpenWeight(stream int, cursor *streamCursor) int64 {
	return cursor.weight - s.slots[0].cursors[stream].weight
}

func (s *blockSequence) getGuaranteedShare() int64 {
	return guaranteedWeight / int64(s.pool.memberCount)
}

// batchObserver takes the stream and the due time of each batch that is ordered.
type batchObserver func(stream int, dueAt time.Duration)

// appendBlock adds the next slot.
func (s *blockSequence) appendBlock(block *heldBlock, observeBatch batchObserver) {
	next := sequencedSlot{cursors: slices.Clone(s.getCursors()), block: block, acceptedAt: s.pool.now}
	for _, batch := range block.batches {
		stream := s.pool.getStreamIndex(batch.reference)
		if cursor := &next.cursors[stream]; batch.Number == cursor.number+1 {
			observeBatch(stream, cursor.getDueTime(batch))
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
		cursor := &cursors[getStream(s.pool.memberCount, origin, block.Batches[index].Number)]
		if pooled := s.pool.findFirstHeld(origin, cursor.number+1); pooled != nil {
			cursor.advance(s.pool.now, pooled)
		} else {
			cursor.number++
		}
	}
	s.slots = append(s.slots, sequencedSlot{cursors: cursors})
}

// getSettledNumbers returns the last batches of origin up to settledSlot.
func (s *blockSequence) getSettledNumbers(origin int) ledger.BatchNumbers {
	return s.pool.collectNumbers(origin, func(stream int) uint64 { return s.slots[0].cursors[stream].number })
}

// listNextBatches yields, for each stream of origin, its cursor after the last slot and the held batch that follows.
func (s *blockSequence) listNextBatches(origin int) iter.Seq2[*streamCursor, *pooledBatch] {
	return func(yield func(*streamCursor, *pooledBatch) bool) {
		for stream := origin; stream < len(s.getCursors()); stream += s.pool.memberCount {
			cursor := &s.getCursors()[stream]
			if next := s.pool.findFirstHeld(origin, cursor.number+1); next != nil && !yield(cursor, next) {
				return
			}
		}
	}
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
