package agent

import (
	"fmt"
	"maps"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// The weaving limit is one unit for each latencyPerCost of the company log's
	// latency, within these bounds. The unit is one small transaction.
	minWeavingLimit = 8192
	maxWeavingLimit = 8 * minWeavingLimit
	latencyPerCost  = 3 * time.Microsecond
	// slotCost and bytesPerCost convert slots and bytes to that unit.
	slotCost     = 16
	bytesPerCost = 256
	// maxBufferedSlotCount is how far above the applied slot a certified
	// decision is kept. Later ones are fetched when apply gets there.
	maxBufferedSlotCount = 4 * Window
)

// decision is a block whose slot is final.
type decision struct {
	agentlog.Weave
	// fetched is set if the block was rebuilt from another company's entries.
	fetched *ledger.Block
	cost    int
}

// weaver puts decisions in slot order and paces them into the company log.
type weaver struct {
	// early holds the decisions that have a gap before them.
	early map[uint64]decision
	// decidedSlot is the last slot with no gap before it.
	decidedSlot uint64
	// queue holds the decisions after wovenSlot, up to decidedSlot.
	queue     []decision
	queueCost int
	// wovenSlot is the last slot in a record. weavingCosts holds the costs of the
	// slots up to it that are not yet applied, and weavingCost their sum.
	wovenSlot    uint64
	weavingCosts []int
	weavingCost  int
}

func newWeaver(appliedSlot uint64) weaver {
	return weaver{early: map[uint64]decision{}, decidedSlot: appliedSlot, wovenSlot: appliedSlot}
}

func (w *weaver) markApplied(slot uint64) {
	for uint64(len(w.weavingCosts)) > w.wovenSlot-slot {
		w.weavingCost, w.weavingCosts = w.weavingCost-w.weavingCosts[0], w.weavingCosts[1:]
	}
}

func (e *epoch) addDecision(next decision) {
	w := &e.weaver
	if next.Slot <= w.decidedSlot || e.isEnding {
		return
	}
	if next.Slot > w.decidedSlot+1 || next.fetched == nil && next.Slot > e.applied.Slot+maxBufferedSlotCount {
		w.early[next.Slot] = next
		return
	}
	delete(w.early, next.Slot)
	e.countBatches(&next)
	w.decidedSlot, w.queue, w.queueCost = next.Slot, append(w.queue, next), w.queueCost+next.cost
	if following, found := w.early[next.Slot+1]; found {
		e.addDecision(following)
	}
}

// countBatches advances the origins over the next decision and sets its cost.
func (e *epoch) countBatches(next *decision) {
	block := next.fetched
	if block == nil {
		decoded, err := ledger.DecodeBlock(next.Data)
		if err != nil {
			e.err = fmt.Errorf("global engine decided an invalid block in slot %d: %w", next.Slot, err)
			return
		}
		block = &decoded
	}
	next.cost = slotCost + len(next.Data)/bytesPerCost
	takenBytes := make([]int, len(e.origins))
	takenCount := 0
	for position := range block.Batches {
		batch := &block.Batches[position]
		index := e.config.FindMember(batch.Origin)
		pool := &e.origins[index]
		quotaExcess := max(0, pool.decided.quotaAt-e.now-quotaBurst)
		if pool.advance(e.now, &pool.decided, batch) {
			if next.fetched == nil {
				e.timers.quotaExcess += quotaExcess
			}
			takenCount, next.cost = takenCount+1, next.cost+batch.TransactionCount
			if takenBytes[index] += getBatchCost(batch); takenBytes[index] >= e.getFairShare() {
				pool.servedAt = e.now
			}
		}
	}
	if next.fetched == nil && len(next.Data) > 0 {
		e.timers.countBlock(takenCount > 0 && takenCount == len(block.Batches))
	}
	next.fetched = nil
}

// getWeavingLimit bounds the weaves that are proposed and not yet applied, so that
// a backlog delays a private transaction by one such amount at most. One block may
// exceed it. A fixed limit would be a fixed amount for each commit, so a company
// whose log is slow or full of private writes would fall behind without end. The
// time of the weaves themselves does not count, or the limit would raise itself.
func (e *epoch) getWeavingLimit() int {
	return int(min(max(e.log.baseLatency/latencyPerCost, minWeavingLimit), maxWeavingLimit))
}

// weaveDecisions adds the next decisions to the record.
func (e *epoch) weaveDecisions() {
	w := &e.weaver
	if next, found := w.early[w.decidedSlot+1]; found {
		e.addDecision(next) // Apply may have made room.
	}
	maps.DeleteFunc(w.early, func(slot uint64, _ decision) bool {
		return slot <= e.view.CertifiedSlot && slot > e.applied.Slot+maxBufferedSlotCount
	})
	for len(w.queue) > 0 && !e.isEnding && (w.weavingCost == 0 || w.weavingCost+w.queue[0].cost <= e.getWeavingLimit()) {
		next := w.queue[0]
		w.queue[0], w.queue, w.queueCost = decision{}, w.queue[1:], w.queueCost-next.cost
		w.wovenSlot, w.weavingCosts, w.weavingCost = next.Slot, append(w.weavingCosts, next.cost), w.weavingCost+next.cost
		e.log.next.Weaves = append(e.log.next.Weaves, next.Weave)
	}
}

// isLagging reports whether the company is too far behind to judge or to be
// the proposer.
func (e *epoch) isLagging() bool {
	return e.shares.getHighest().Slot > e.weaver.decidedSlot+Window/2
}
