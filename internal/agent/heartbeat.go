package agent

import (
	"encoding/binary"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/platform/pacing"
)

const (
	heartbeatInterval = 200 * time.Millisecond
	// A peer that makes no progress gets all unsettled messages again after
	// minResendDelay, and then at doubling intervals up to maxResendDelay.
	minResendDelay = heartbeatInterval * 3 / 4
	maxResendDelay = 16 * minResendDelay
	// resendCost and resendBurst limit the retransmissions that a peer can cause
	// by reconnecting.
	resendCost  = 250 * time.Millisecond
	resendBurst = 7 * resendCost
	// Retransmissions after a stall take at most one part in resendShareDivisor of what the link delivers, which counts
	// as at least minLinkRate bytes a second. An acknowledgement takes about referenceBytes.
	resendShareDivisor = 16
	minLinkRate        = 5000
	referenceBytes     = 24
	// incarnationCost is what forgetting a peer's acknowledgements takes from its message budget.
	incarnationCost = 20 * time.Millisecond
)

// peerReport is a peer's last heartbeat on the current connection.
type peerReport struct {
	wire.Heartbeat
	isKnown    bool
	epoch      uint64
	receivedAt time.Duration
	// sentAfter is the time of the last own heartbeat that the peer had echoed before this one.
	sentAfter time.Duration
	// isForked reports that an offline recovery has abandoned entries of the peer, or of this company. In the second case
	// missedRecovery is that recovery.
	isForked       bool
	missedRecovery consortium.Recovery
	// ordinaryEpoch, unless 0, is an epoch that the peer has started without an offline recovery.
	ordinaryEpoch uint64
	// clock is the peer's last report of its clock, which arrived at clockReceivedAt. clockSentAfter is its sentAfter.
	clock                           wire.ClockReport
	clockReceivedAt, clockSentAfter time.Duration
}

// resendState decides when a peer gets all unsettled messages again.
type resendState struct {
	isRequested bool
	// hasSentDebts is reset with each connection and incarnation.
	hasSentDebts bool
	// incarnation is that of the peer's last heartbeat on any connection.
	incarnation uint64
	// hasLostBatches reports that batches which the link has delivered, or still holds, need not have arrived.
	hasLostBatches bool
	// certificateSlot is the slot of the last certificate that the peer was sent.
	certificateSlot uint64
	// timeFloor is the last one that the peer was sent.
	timeFloor int64
	// recordSequence is the record that the messages of the last retransmission wait for.
	recordSequence uint64
	budget         rateBudget
	// stalledAt is when the peer last advanced, or lacked nothing.
	stalledAt time.Duration
	delay     time.Duration
	// repeatAt is the earliest time at which a stall causes another retransmission.
	repeatAt time.Duration
}

// requestResend has all unsettled messages and batches sent again.
func (r *resendState) requestResend() { r.isRequested, r.hasLostBatches, r.timeFloor = true, true, 0 }

func (e *epoch) receiveHeartbeat(sender *peer, message wire.Message) error {
	heartbeat, err := wire.DecodeHeartbeat(message.Body)
	if err != nil {
		return err
	}
	report, resend := &sender.report, &sender.resend
	if heartbeat.Incarnation != resend.incarnation {
		resend.incarnation, resend.hasSentDebts = heartbeat.Incarnation, false
		resend.requestResend()
		sender.messageBudget.charge(e.now, incarnationCost)
		if !sender.isObserver {
			e.batches.pool.removeAcknowledgements(sender.index)
		}
	}
	if message.Epoch != report.epoch {
		resend.requestResend()
	}
	// A peer outside the view gets certificates too, but they bring it no nearer to a vote.
	isInView := heartbeat.IsViewActive && heartbeat.ReplacementCount >= e.view.ReplacementCount || sender.isObserver
	if heartbeat.ReplacementCount != report.ReplacementCount ||
		isInView && heartbeat.CertifiedSlot != report.CertifiedSlot {
		resend.stalledAt, resend.delay = e.now, 0
	}
	heartbeat.CommitLatency = min(max(heartbeat.CommitLatency, 0), maxLatency)
	heartbeat.Queueing = min(max(heartbeat.Queueing, 0), pacing.MaxSlotDelay)
	*report = peerReport{
		Heartbeat: heartbeat, isKnown: true, epoch: message.Epoch, receivedAt: e.now,
		sentAfter: sender.roundTrip.answeredAt, ordinaryEpoch: report.ordinaryEpoch,
		clock: report.clock, clockReceivedAt: report.clockReceivedAt, clockSentAfter: report.clockSentAfter,
	}
	e.group.send(sender, wire.KindEcho, heartbeat.Nonce[:])
	return nil
}

func (e *epoch) exchangeHeartbeats() {
	if !e.pollDeadline(e.heartbeatAt) {
		return
	}
	e.heartbeatAt = e.now + e.group.getHeartbeatInterval()
	e.scheduleStep(e.heartbeatAt)
	e.log.latency.decay()
	e.log.latency.observe(e.log.getWaitTime(e.now))
	e.group.estimateLatency(e.log.latency.value)
	e.batchInterval = e.computeBatchInterval()
	e.advanceTimeFloor()
	for _, recipient := range e.group.all {
		status := e.options.GetLinkStatus(recipient.name)
		recipient.saturation <<= 1
		if status.IsSaturated || !recipient.isObserver && e.batches.sender.isWaitingForLink(recipient) {
			recipient.saturation |= 1
		}
		// A later heartbeat supersedes one that would only wait in the queue.
		if status.Classes[link.Control].QueuedBytes < maxQueuedBytes {
			e.sendHeartbeat(recipient)
		}
		if recipient.isObserver {
			e.certifier.sendCertificate(recipient)
		}
		e.detectStall(recipient)
	}
}

func (e *epoch) sendHeartbeat(recipient *peer) {
	if !recipient.isConnected {
		return
	}
	heartbeat := wire.Heartbeat{
		Incarnation: e.incarnation, ReplacementCount: e.view.ReplacementCount, IsViewActive: e.view.IsActive,
		IsAbleToPropose: e.signer != nil && !e.isLagging(), SuspectsProposer: e.suspicion != "",
		AppliedSlot: e.weaver.applied.Slot, CertifiedSlot: e.certifier.getHighest().Slot,
		HasUnappliedSlot: e.view.HighestSlot > e.weaver.applied.Slot,
		CommitLatency:    e.log.latency.value, IsCongested: e.group.isCongested(), LacksSigningKey: e.signer == nil,
		Queueing: e.options.GetQueueing(),
	}
	if !recipient.isObserver {
		heartbeat.HeldBatchNumbers = e.batches.pool.getHeldNumbers(recipient.index)
	}
	binary.LittleEndian.PutUint64(heartbeat.Nonce[:], e.random.Uint64())
	recipient.roundTrip.addProbe(e.now, heartbeat.Nonce)
	e.group.send(recipient, wire.KindHeartbeat, heartbeat.Encode())
	e.sendRecoveries(recipient)
	e.sendClockReport(recipient)
}

// detectStall requests a retransmission to a peer that lacks something and has not advanced for a while. It repairs
// losses that no reconnection reports. The time counts only up to the last heartbeat that the peer has echoed, so
// nothing is sent again while it is still on its way.
func (e *epoch) detectStall(other *peer) {
	report, resend := &other.report, &other.resend
	if !report.isKnown || report.epoch > e.config.Epoch {
		return
	}
	deliveredUntil := other.roundTrip.answeredAt - e.group.latency.getDecisionTime()
	if !other.isObserver && e.batches.sender.isBatchLost(other, deliveredUntil-2*minResendDelay) {
		e.batches.sender.resendOwnBatches(other.index)
	}
	isBehind := report.epoch < e.config.Epoch ||
		!other.isObserver && (report.ReplacementCount < e.view.ReplacementCount ||
			!report.IsViewActive || report.CertifiedSlot < max(e.view.HighestSlot, e.weaver.applied.Slot))
	if !isBehind && e.view.IsActive && !e.view.HasComplained && !e.builder.hasWaitingBatch() {
		resend.stalledAt, resend.delay = e.now, 0
		return
	}
	delay := max(resend.delay, minResendDelay)
	if deliveredUntil >= resend.stalledAt+delay && e.now >= resend.repeatAt {
		resend.isRequested = true
		resend.stalledAt, resend.delay = e.now, min(2*delay, maxResendDelay)
	}
}

// resendUnsettled serves the requested retransmissions. Each waits until the
// company log has released the last one, since the messages would only accumulate.
func (e *epoch) resendUnsettled() {
	for _, other := range e.group.all {
		resend := &other.resend
		if !resend.hasSentDebts {
			resend.hasSentDebts = true
			e.debts.sendDebts(other)
		}
		if !other.report.isKnown && len(other.roundTrip.unanswered) == 0 {
			e.sendHeartbeat(other) // A connection starts with heartbeats, which say what is needed.
		}
		if !resend.isRequested || !other.report.isKnown || e.log.acceptedSequence < resend.recordSequence ||
			!e.pollDeadline(time.Duration(resend.budget)-resendBurst) {
			continue
		}
		resend.budget.charge(e.now, resendCost)
		resend.isRequested, resend.certificateSlot = false, 0
		resend.recordSequence = e.log.engineSequence
		e.sendHeartbeat(other)
		switch report := &other.report; {
		case report.epoch < e.config.Epoch:
			e.requestRead(other, Read{epoch: report.epoch})
		case report.epoch == e.config.Epoch:
			e.resendTo(other)
			resend.repeatAt = e.now + min(resendShareDivisor*e.estimateControlTime(other), maxLatency)
		}
	}
}

// estimateControlTime returns how long the link needs for the control messages that wait for other.
func (e *epoch) estimateControlTime(other *peer) time.Duration {
	byteCount := referenceBytes * len(other.acknowledgements)
	for _, message := range other.queues[link.Control] {
		byteCount += len(message.Body)
	}
	return getAccrualTime(int64(byteCount), max(int64(e.options.GetLinkStatus(other.name).DeliveryRate), minLinkRate))
}

func (e *epoch) resendTo(other *peer) {
	e.certifier.sendCertificate(other)
	if other.isObserver {
		return
	}
	e.evidence.resendEvidence(other)
	e.engine.Resend(other.index)
	for _, share := range e.certifier.own {
		e.group.send(other, wire.KindShare, share.Encode())
	}
	e.batches.resendControl(other)
	if other.resend.hasLostBatches {
		e.batches.sender.resendOwnBatches(other.index)
	}
	if other.resend.hasLostBatches || e.isBulkClassIdle(other) {
		e.batches.blocks.markUnrelayed(other.index)
	}
	other.resend.hasLostBatches = false
}
