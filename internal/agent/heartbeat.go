package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	heartbeatInterval = 200 * time.Millisecond
	// maxLatency caps each measured delay, and so every timeout.
	maxLatency = 10 * time.Second
	// A peer that makes no progress gets all unsettled messages again after
	// minResendDelay, and then at doubling intervals up to maxResendDelay.
	minResendDelay = 2 * heartbeatInterval
	maxResendDelay = 8 * minResendDelay
	// resendCost and resendBurst limit the retransmissions that a peer can cause
	// by reconnecting.
	resendCost  = 250 * time.Millisecond
	resendBurst = 3 * resendCost
)

// peerReport is a peer's last heartbeat on the current connection.
type peerReport struct {
	wire.Heartbeat
	isKnown    bool
	epoch      uint64
	receivedAt time.Duration
	roundTrip  peakEstimate
}

// resendState decides when a peer gets all unsettled messages again.
type resendState struct {
	isRequested bool
	budget      rateBudget
	// stalledAt is when the peer last advanced, or lacked nothing.
	stalledAt time.Duration
	delay     time.Duration
	// batchStalledAt is the same for the company's own batches.
	batchStalledAt time.Duration
}

func (e *epoch) receiveHeartbeat(sender *peer, message wire.Message) error {
	heartbeat, err := wire.DecodeHeartbeat(message.Body)
	if err != nil {
		return err
	}
	report := &sender.report
	if message.Epoch != report.epoch || heartbeat.Incarnation != report.Incarnation {
		sender.resend.isRequested = true
	}
	if heartbeat.View != report.View || heartbeat.CertifiedSlot != report.CertifiedSlot {
		sender.resend.stalledAt, sender.resend.delay = e.now, 0
	}
	if heartbeat.HeldBatchNumber != report.HeldBatchNumber {
		sender.resend.batchStalledAt = e.now
	}
	if heartbeat.Echo > 0 && heartbeat.Echo <= e.now {
		report.roundTrip.decay()
		report.roundTrip.observe(e.now - heartbeat.Echo)
	}
	heartbeat.CommitLatency = min(max(heartbeat.CommitLatency, 0), maxLatency)
	report.Heartbeat, report.isKnown, report.epoch, report.receivedAt = heartbeat, true, message.Epoch, e.now
	return nil
}

func (e *epoch) exchangeHeartbeats() {
	if !e.isDue(e.heartbeatAt) {
		return
	}
	e.heartbeatAt = e.now + heartbeatInterval
	e.isDue(e.heartbeatAt)
	e.log.latency.decay()
	e.log.latency.observe(e.log.getWaitTime(e.now))
	e.latency = e.estimateLatency()
	for _, recipient := range e.others {
		e.sendHeartbeat(recipient)
		e.detectStall(recipient)
	}
}

func (e *epoch) sendHeartbeat(recipient *peer) {
	heartbeat := wire.Heartbeat{
		Incarnation: e.log.nonce, View: e.view.View, IsViewActive: e.view.IsActive, IsAbleToPropose: e.signer != nil && !e.isLagging(),
		AppliedSlot: e.applied.Slot, CertifiedSlot: e.shares.getHighest().Slot, HeldBatchNumber: e.origins[recipient.index].getHeldNumber(),
		CommitLatency: e.log.latency.value, SentAt: e.now,
	}
	if report := &recipient.report; report.isKnown {
		heartbeat.Echo = report.SentAt + e.now - report.receivedAt
	}
	e.send(recipient, wire.KindHeartbeat, heartbeat.Encode())
}

// estimateLatency returns the time that a correct proposer needs to get a batch
// decided: four one-way delays and four local commits. It is computed for each
// company, and the f highest results are dropped, so neither the proposer nor
// any f companies can inflate it.
func (e *epoch) estimateLatency() time.Duration {
	latencies := []time.Duration{4 * e.log.latency.value}
	for _, other := range e.others {
		if report := &other.report; report.isKnown {
			latencies = append(latencies, 2*report.roundTrip.value+4*report.CommitLatency)
		}
	}
	slices.Sort(latencies)
	return min(latencies[max(0, len(latencies)-1-e.config.FaultCount)], maxLatency)
}

// detectStall requests a retransmission to a peer that lacks something and has
// not advanced for a while. It repairs losses that no reconnection reports.
func (e *epoch) detectStall(other *peer) {
	report, resend := &other.report, &other.resend
	if !report.isKnown || report.receivedAt < e.now-maxResendDelay || report.epoch > e.config.Epoch {
		return
	}
	if report.HeldBatchNumber >= other.sentBatchNumber {
		resend.batchStalledAt = e.now
	} else if e.now >= resend.batchStalledAt+2*minResendDelay+e.latency {
		resend.batchStalledAt, other.sentBatchNumber = e.now, report.HeldBatchNumber
	}
	isBehind := report.epoch < e.config.Epoch || report.View < e.view.View || !report.IsViewActive ||
		report.CertifiedSlot < max(e.view.HighestSlot, e.applied.Slot)
	if !isBehind && e.view.IsActive && !e.view.HasComplained {
		resend.stalledAt, resend.delay = e.now, 0
	} else if delay := max(resend.delay, minResendDelay); e.now >= resend.stalledAt+delay+e.latency {
		resend.isRequested, resend.stalledAt, resend.delay = true, e.now, min(2*delay, maxResendDelay)
	}
}

// resendUnsettled serves the requested retransmissions. It waits while the
// company log is stalled, since the messages would only accumulate.
func (e *epoch) resendUnsettled() {
	for _, other := range e.others {
		resend := &other.resend
		if !resend.isRequested || !other.isConnected || e.log.getWaitTime(e.now) > maxResendDelay ||
			!e.isDue(time.Duration(resend.budget)-resendBurst) {
			continue
		}
		resend.isRequested = !resend.budget.take(e.now, resendCost, resendBurst)
		e.sendHeartbeat(other)
		switch report := &other.report; {
		case report.isKnown && report.epoch < e.config.Epoch:
			e.requestRead(other, Read{epoch: report.epoch})
		case !report.isKnown || report.epoch == e.config.Epoch:
			e.resendTo(other)
		}
	}
}

func (e *epoch) resendTo(other *peer) {
	if highest := e.shares.getHighest(); highest.Epoch == e.config.Epoch && highest.Slot > other.report.CertifiedSlot {
		e.send(other, wire.KindCertificate, ledger.AppendCertificate(nil, highest))
	}
	e.resendEvidence(other)
	e.engine.Resend(other.index)
	for _, share := range e.shares.own {
		e.send(other, wire.KindShare, share.Encode())
	}
	other.sentBatchNumber = min(other.sentBatchNumber, other.report.HeldBatchNumber)
	if other.index == e.view.Proposer {
		e.restartForwarding()
	}
}
