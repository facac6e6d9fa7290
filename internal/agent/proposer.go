package agent

import (
	"cmp"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/platform/stage"
)

// proposeBlock proposes the next batches of every origin, if it is this
// company's turn and it knows the batch numbers of all earlier slots. It waits for a quorum's
// first heartbeats, which come with the quota debts, and proposes nothing that would wait for the end of an outage.
func (e *epoch) proposeBlock() {
	if e.view.Proposer != e.group.self {
		return
	}
	e.builder.releaseAllowances()
	slot := e.view.HighestSlot + 1
	if e.weaver.isEnding || e.sequence.getLastSlot()+1 != slot || !e.builder.hasWaitingBatch() ||
		!e.engine.CanPropose() || !e.monitor.isQuorumResponsive() ||
		!e.pollDeadline(e.pacer.proposedAt+e.computeBlockInterval()) {
		return
	}
	if e.group.hasControlBacklog() {
		e.scheduleStep(e.now + pollInterval)
		return
	}
	batches, openWeight := e.builder.selectBatches(e.pacer.openWeightLimit)
	if len(batches) == 0 {
		return
	}
	block := newHeldBlock(e.now, slot, e.getBlockTime(), batches)
	e.batches.blocks.addBlock(block)
	for _, batch := range batches {
		e.options.Stages.ObserveStep(stage.BlockPacing, e.now-batch.arrivedAt)
	}
	if err := e.engine.Propose(block.Digest); err != nil {
		e.options.Logger.Error("global engine refused a proposal", "error", err)
	}
	e.group.broadcastWithNextFrame(wire.KindOutline, block.encodeOutline(e.config))
	e.pacer.recordProposal(slot, openWeight)
	e.scheduleStep(e.now + e.computeBlockInterval())
}

// checkProposer tells the other members whether the company suspects the proposer, and complains while f + 1 do. A
// complaint is never withdrawn, but a suspicion is, so unrelated timeouts of different members do not add up.
func (e *epoch) checkProposer() {
	if e.signer == nil {
		return
	}
	next, isAccepted := e.findNextAccepted()
	suspicion := e.monitor.findSuspicion(orderingState{
		Status: e.view, decidedSlot: e.weaver.decidedSlot,
		isProposerFaulty: e.evidence.shouldSkipProposer(e.view.Proposer),
		isBehind: e.weaver.isEnding || e.certifier.getHighest().Slot > e.weaver.decidedSlot ||
			isAccepted && next == nil || e.batches.blocks.isAwaitingAvailableBatches(e.sequence.getLastSlot()+1),
	})
	hasChanged := (suspicion == "") != (e.suspicion == "")
	e.suspicion = suspicion
	if hasChanged {
		for _, recipient := range e.group.others {
			e.sendHeartbeat(recipient)
		}
	}
	if proposer := e.group.members[e.view.Proposer]; proposer != nil && e.monitor.isProposerLate() &&
		(!e.group.areManyCongested() || e.pollDeadline(proposer.resend.stalledAt+e.monitor.getMedianLimit()/2)) {
		// Faulty members may have withheld the signatures that move its window. On full links, a certificate for each
		// slot would make it later still.
		e.certifier.sendCertificate(proposer)
	}
	suspicionCount := e.monitor.countSuspectingPeers(e.view.ReplacementCount)
	if suspicion != "" {
		suspicionCount++
	}
	if suspicionCount > e.config.FaultCount && !e.view.HasComplained {
		e.options.Logger.Warn("complaining about the proposer", "view", e.view.View,
			"proposer", e.config.Members[e.view.Proposer].Name,
			"reason", cmp.Or(suspicion, "suspected by other members"), "timeout", e.monitor.getTimeout())
		e.engine.Complain()
		e.drainEngine()
		e.scheduleStep(e.now + 1)
	}
}
