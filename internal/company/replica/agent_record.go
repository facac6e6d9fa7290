package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/internal/agent/agentlog"
)

// applyAgentRecord applies one record of an agent, if the fence admits it.
func (r *Replica) applyAgentRecord(data []byte) error {
	record, err := r.agent.AssembleRecord(data)
	if err != nil || record == nil {
		return err
	}
	isAccepted := r.agent.Admit(r.appliedIndex, record)
	if record.Barrier == 0 {
		r.pendingBarrier = &agentlog.BarrierApplied{Nonce: record.Nonce, Barrier: r.agent.GetBarrier()}
		r.emitPendingBarrier()
		// Each new leader commits a barrier, and must propose the markers that its predecessor did not.
		r.shared.proposedSlot = 0
		return nil
	}
	if isAccepted && record.Epoch == r.keyring.Config.Epoch {
		r.agent.Store(record.Writes, record.Blocks)
		r.abandonedIndex = cmp.Or(r.abandonedIndex, agentlog.GetAbandonedIndex(record.Writes))
		r.removalProof = cmp.Or(agentlog.GetRemovalProof(record.Writes), r.removalProof)
		if len(record.Attachments) > 0 {
			r.outbox.attachments = append(r.outbox.attachments, record.Attachments)
		}
		if err := r.weaveSlots(record.Weaves); err != nil {
			return err
		}
		for _, certificate := range record.Certificates {
			if err := r.acceptCertificate(certificate); err != nil {
				return err
			}
		}
	}
	r.emit(agentlog.RecordApplied{Nonce: record.Nonce, Sequence: record.Sequence, IsAccepted: isAccepted})
	return nil
}

// weaveSlots queues each weave that is for the next slot of the epoch.
func (r *Replica) weaveSlots(weaves []agentlog.Weave) error {
	for _, weave := range weaves {
		if weave.Slot != r.blocks.lastSlot+1 || r.endsEpoch(&r.marked) {
			continue
		}
		data, found := r.agent.GetBlockData(weave)
		if !found {
			return fmt.Errorf("weave of slot %d names block %x, which is not stored", weave.Slot, weave.Digest)
		}
		r.blocks.appendBlock(data, r.shared.retainsBlocks)
		r.shared.verifier.addWeave(weave)
		if r.rules.Version == ruleVersion1 {
			if err := r.executeAndMarkSlot(); err != nil {
				return err
			}
		}
	}
	r.appendWeaveEntry()
	return nil
}

// executeAndMarkSlot is the weave of rule version 1, which needs no marker record.
func (r *Replica) executeAndMarkSlot() error {
	s, task := &r.shared, r.takeBlockTask()
	task.Execute()
	defer s.lane.Unlock()
	err := r.acceptTask(task)
	if err := cmp.Or(err, s.pause); err != nil {
		return err
	}
	return r.markSlot(s.unmarked[0].Summary)
}

// emitPendingBarrier reports a barrier once the shared lane has executed the earlier weaves. The agent
// then starts from the last woven slot, and receives each later SlotApplied.
func (r *Replica) emitPendingBarrier() {
	if r.pendingBarrier != nil && r.shared.pause == nil && r.shared.position.Checkpoint.Slot == r.getWovenSlot() {
		r.pendingBarrier.Snapshot = r.takeSnapshot()
		r.emit(*r.pendingBarrier)
		r.pendingBarrier = nil
	}
}

// takeSnapshot describes the replica up to the last slot that is marked or executed.
func (r *Replica) takeSnapshot() agentlog.Snapshot {
	position, uncertified := r.getAppliedPosition(), slices.Clone(r.uncertified)
	for _, slot := range r.shared.unmarked {
		uncertified = appendBounded(uncertified, slot.Checkpoint)
	}
	appliedNumbers := position.LastBatchNumbers.GetNumbers(r.options.Company)
	snapshot := agentlog.Snapshot{
		Config: r.keyring.Config, Certificate: r.certificate, Applied: position.Checkpoint, Uncertified: uncertified,
		LastBatchNumbers: maps.Clone(position.LastBatchNumbers),
		Outbox:           r.outbox.listBatchesAfter(appliedNumbers),
		Writes:           r.agent.ListWrites(), Blocks: r.agent.ListBlocks(), Participants: position.Config.Participants,
		UnknownBatchKeys: r.listUnknownBatchKeys(),
		HasUnmarkedBatch: appliedNumbers != r.marked.LastBatchNumbers.GetNumbers(r.options.Company),
	}
	if r.endsEpoch(position) {
		snapshot.NextConfig = position.Config
	}
	return snapshot
}

// appendBounded appends item, and keeps the last agentlog.MaxUncertifiedCount items.
func appendBounded[T any](items []T, item T) []T {
	return append(items[max(0, len(items)+1-agentlog.MaxUncertifiedCount):], item)
}
