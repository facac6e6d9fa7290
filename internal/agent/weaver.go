package agent

import (
	"maps"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// The weaving limit is one unit for each latencyPerCost of the company log's
	// latency, within these bounds. The unit is one small transaction.
	minWeavingLimit = 2 * targetBlockWeight
	maxWeavingLimit = 2 * minWeavingLimit
	// storedWeavingLimit applies to a block that the company log holds already. If its weave waited until the engine's
	// window has passed it, the log would carry it again, and a company that is briefly behind would stay behind.
	storedWeavingLimit = 4 * maxWeavingLimit
	latencyPerCost     = 3 * time.Microsecond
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
	// held is set if the engine decided the block, and fetched if it was rebuilt from another company's entries.
	held    *heldBlock
	fetched *ledger.Block
}

func (d *decision) computeCost() int {
	cost := slotCost + len(d.Data)/bytesPerCost
	if d.held != nil {
		for _, batch := range d.held.batches {
			cost += batch.TransactionCount
		}
		return cost
	}
	for index := range d.fetched.Batches {
		cost += d.fetched.Batches[index].TransactionCount
	}
	return cost
}

type queuedWeave struct {
	agentlog.Weave
	cost int
}

// weaver puts decisions in slot order and paces them into the company log.
type weaver struct {
	// early holds the decisions that have a gap before them.
	early map[uint64]decision
	// decidedSlot is the last slot with no gap before it.
	decidedSlot uint64
	// recent holds the decisions up to decidedSlot that takeDecisions has not returned.
	recent []decision
	// queue holds the decisions after wovenSlot, up to decidedSlot.
	queue     []queuedWeave
	queueCost int
	// wovenSlot is the last slot in a record. weavingCosts holds the costs of the
	// slots up to it that are not yet applied, and weavingCost their sum.
	wovenSlot    uint64
	weavingCosts []int
	weavingCost  int
	// applied is the checkpoint of the last woven slot that apply has reported.
	applied ledger.Checkpoint
	// isEnding is set once the epoch's last slot is applied.
	isEnding bool
}

func newWeaver(snapshot agentlog.Snapshot) *weaver {
	return &weaver{
		early: map[uint64]decision{}, decidedSlot: snapshot.Applied.Slot, wovenSlot: snapshot.Applied.Slot,
		applied: snapshot.Applied, isEnding: snapshot.NextConfig != nil,
	}
}

func (w *weaver) markApplied(event agentlog.SlotApplied) {
	w.applied, w.isEnding = event.Checkpoint, event.NextConfig != nil
	for uint64(len(w.weavingCosts)) > w.wovenSlot-w.applied.Slot {
		w.weavingCost, w.weavingCosts = w.weavingCost-w.weavingCosts[0], w.weavingCosts[1:]
	}
}

func (w *weaver) addDecision(next decision) {
	if next.Slot <= w.decidedSlot || w.isEnding {
		return
	}
	if next.Slot > w.decidedSlot+1 || next.fetched == nil && next.Slot > w.applied.Slot+maxBufferedSlotCount {
		w.early[next.Slot] = next
		return
	}
	delete(w.early, next.Slot)
	cost := next.computeCost()
	w.decidedSlot, w.recent = next.Slot, append(w.recent, next)
	w.queue, w.queueCost = append(w.queue, queuedWeave{next.Weave, cost}), w.queueCost+cost
	if following, found := w.early[next.Slot+1]; found {
		w.addDecision(following)
	}
}

func (w *weaver) takeDecisions() []decision {
	recent := w.recent
	w.recent = nil
	return recent
}

// getWeavingLimit bounds the weaves that are proposed and not yet applied, and so
// the queue of the shared lane. One block may exceed it. A fixed limit would be a
// fixed amount for each commit, so a company whose log is slow or full of private
// writes would fall behind without end.
func getWeavingLimit(log *recordLog) int {
	return int(min(max(log.lastLatency/latencyPerCost, minWeavingLimit), maxWeavingLimit))
}

func (q *queuedWeave) getLimit(log *recordLog) int {
	if q.IsStored && q.Slot > log.windowSlot {
		return storedWeavingLimit
	}
	return getWeavingLimit(log)
}

// weaveDecisions adds the next decisions to the next record of log.
func (w *weaver) weaveDecisions(log *recordLog, certifiedSlot uint64) {
	if next, found := w.early[w.decidedSlot+1]; found {
		w.addDecision(next) // Apply may have made room.
	}
	maps.DeleteFunc(w.early, func(slot uint64, _ decision) bool {
		return slot <= certifiedSlot && slot > w.applied.Slot+maxBufferedSlotCount
	})
	for len(w.queue) > 0 && !w.isEnding &&
		(w.weavingCost == 0 || w.weavingCost+w.queue[0].cost <= w.queue[0].getLimit(log)) {
		next := w.queue[0]
		w.queue[0] = queuedWeave{}
		w.queue, w.queueCost = w.queue[1:], w.queueCost-next.cost
		w.wovenSlot = next.Slot
		w.weavingCosts, w.weavingCost = append(w.weavingCosts, next.cost), w.weavingCost+next.cost
		log.next.Weaves = append(log.next.Weaves, next.Weave)
	}
}
