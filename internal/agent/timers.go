package agent

import (
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/agent/wire"
)

// Each limit grows with epoch.latency. journal/proposer-replacement.md gives the reasons.
const (
	// baseTimeout is how long a batch may wait for its decision, a view change
	// for its end, and a connected proposer for its next heartbeat.
	baseTimeout = 650 * time.Millisecond
	// baseSuccessorTimeout replaces baseTimeout for the work that a new proposer
	// inherits: see isSuccessorOverdue.
	baseSuccessorTimeout = 300 * time.Millisecond
	// baseForwardDelay is when a waiting batch is forwarded to the proposer.
	baseForwardDelay = 40 * time.Millisecond
	// baseTurnaround is when a forwarded batch starts to count as late.
	baseTurnaround = 50 * time.Millisecond
	// reconnectTimeout lets the proposer's company replace a killed leader.
	reconnectTimeout = 400 * time.Millisecond
	// maxLateness is the accumulated lateness that replaces a slow proposer.
	// Timely operation repays it at 1/latenessRecoveryDivisor of real time.
	maxLateness             = 2 * time.Second
	latenessRecoveryDivisor = 8
	// maxQuotaExcess is the accumulated time by which batches may be decided before
	// their origins' quotas allow them. It is repaid as lateness is.
	maxQuotaExcess = 2 * time.Second
	// maxBackoffExponent caps the timeout at 4 times its base.
	maxBackoffExponent = 2
	// A block that is empty or has a batch that apply skips adds uselessBlockWeight,
	// and any other subtracts 1. A view change can leave a correct proposer with
	// Window such blocks.
	uselessBlockWeight = 4
	maxUselessScore    = 2 * Window * uselessBlockWeight
)

// viewTimers holds what the company has observed of the current proposer.
type viewTimers struct {
	// startedAt is the earliest time that counts against the proposer.
	startedAt time.Duration
	// progressAt is when a certificate last came or no slot was uncertified.
	progressAt time.Duration
	steppedAt  time.Duration
	// resumedAt is when this process last ran after a pause.
	resumedAt time.Duration
	// oldestWaitAt is when the oldest forwarded batch started to wait, or never.
	oldestWaitAt time.Duration
	lateness     time.Duration
	quotaExcess  time.Duration
	uselessScore int
	// failedViewCount counts the views since the last certificate.
	failedViewCount int
	// viewStartedAt is when the company entered the view. successorIndex is 1 if the
	// previous view lasted over two timeouts, and otherwise 1 more than in that view.
	viewStartedAt  time.Duration
	successorIndex int
	// inheritedWaitAt is oldestWaitAt for the batches that arrived before viewStartedAt.
	inheritedWaitAt time.Duration
}

func (t *viewTimers) countBlock(isUseful bool) {
	if isUseful {
		t.uselessScore = max(0, t.uselessScore-1)
	} else {
		t.uselessScore += uselessBlockWeight
	}
}

// getTimeout backs off only after f + 1 failed views, since f faulty proposers
// in a row say nothing about the network.
func (e *epoch) getTimeout() time.Duration {
	return (baseTimeout + 2*e.latency) << min(max(0, e.timers.failedViewCount-e.config.FaultCount-1), maxBackoffExponent)
}

func (e *epoch) getForwardDelay() time.Duration { return baseForwardDelay + e.latency }

func (e *epoch) restartTimers() {
	e.timers.startedAt, e.timers.progressAt, e.timers.oldestWaitAt, e.timers.inheritedWaitAt = e.now, e.now, never, never
	e.restartForwarding()
}

func (e *epoch) restartForwarding() {
	for index := range e.origins {
		e.origins[index].forwardedNumber = 0
	}
}

// observeView updates the timers after the engine's status has changed from previous.
func (e *epoch) observeView(previous global.Status) {
	if e.view.View != previous.View {
		e.viewChangeCount++
		if e.now > e.timers.viewStartedAt+2*e.getTimeout() {
			e.timers.successorIndex = 0
		}
		e.timers.viewStartedAt = e.now
		e.timers.successorIndex++
		e.timers.failedViewCount++
		e.timers.lateness, e.timers.quotaExcess, e.timers.uselessScore = 0, 0, 0
		e.options.Logger.Info("view changes", "view", e.view.View, "proposer", e.config.Members[e.view.Proposer].Name)
	}
	if e.view.View != previous.View || e.view.IsActive != previous.IsActive {
		e.restartTimers()
	}
	if e.view.CertifiedSlot > previous.CertifiedSlot {
		e.timers.failedViewCount, e.timers.progressAt = 0, e.now
	}
	if previous.HighestSlot <= previous.CertifiedSlot {
		e.timers.progressAt = e.now
	}
}

// measureLateness accounts for the time since the last step. If this process
// was not running, that time is not the proposer's fault.
func (e *epoch) measureLateness() {
	timers := &e.timers
	switch lateAt := timers.oldestWaitAt + baseTurnaround + e.latency; {
	case e.now > timers.steppedAt+2*heartbeatInterval:
		timers.resumedAt = e.now
		e.restartTimers()
	case e.now > lateAt:
		timers.lateness += e.now - max(lateAt, timers.steppedAt)
	case e.hasUndecidedBatch():
		timers.lateness = max(0, timers.lateness-(e.now-timers.steppedAt)/latenessRecoveryDivisor)
	}
	timers.quotaExcess = max(0, timers.quotaExcess-(e.now-timers.steppedAt)/latenessRecoveryDivisor)
	timers.steppedAt = e.now
}

// checkProposer complains about a proposer that is dead, slow, censoring or
// proven faulty.
func (e *epoch) checkProposer() {
	if e.signer == nil {
		return
	}
	e.timers.oldestWaitAt, e.timers.inheritedWaitAt = never, never
	if e.isLagging() && e.view.IsActive {
		e.restartTimers()
	} else if e.view.IsActive && !e.isEnding {
		for index := range e.origins {
			waitAt, pool := e.forwardBatches(index), &e.origins[index]
			e.timers.oldestWaitAt = min(e.timers.oldestWaitAt, waitAt)
			if waitAt != never && pool.batches[pool.decided.number+1].arrivedAt < e.timers.viewStartedAt {
				e.timers.inheritedWaitAt = min(e.timers.inheritedWaitAt, waitAt)
			}
		}
	}
	if e.view.HasComplained {
		return
	}
	if reason := e.findComplaint(); reason != "" {
		e.options.Logger.Warn("complaining about the proposer", "view", e.view.View,
			"proposer", e.config.Members[e.view.Proposer].Name, "reason", reason, "expected_latency", e.latency)
		e.engine.Complain()
	}
}

// forwardBatches sends the proposer the overdue batches of the member at index,
// so that an origin cannot frame the proposer by withholding them. It returns
// since when the proposer has owed that origin's next batch, or never.
func (e *epoch) forwardBatches(index int) time.Duration {
	pool := &e.origins[index]
	if pool.batches[pool.decided.number+1] == nil || !e.isDue(pool.decided.quotaAt) {
		return never
	}
	for {
		number := max(pool.forwardedNumber, pool.decided.number) + 1
		batch := pool.batches[number]
		if batch == nil || !e.isDue(max(batch.arrivedAt, e.timers.startedAt)+e.getForwardDelay()) || e.getVerifiedBatch(index, number) == nil {
			break
		}
		if proposer := e.members[e.view.Proposer]; proposer != nil && proposer.index != index {
			e.send(proposer, wire.KindBatch, encodeBatch(&batch.Batch))
		}
		if pool.forwardedNumber = number; batch.forwardedAt < e.timers.startedAt {
			batch.forwardedAt = e.now
		}
	}
	next := pool.batches[pool.decided.number+1]
	if next == nil || next.forwardedAt < e.timers.startedAt {
		return never
	}
	return max(next.forwardedAt, pool.servedAt, pool.decided.quotaAt)
}

// findComplaint returns why the proposer must be replaced, or "".
func (e *epoch) findComplaint() string {
	timers, timeout := &e.timers, e.getTimeout()
	hasUncertifiedSlot := e.view.HighestSlot > e.view.CertifiedSlot
	certificateTimeout := timeout
	if e.weaver.decidedSlot >= e.view.HighestSlot {
		certificateTimeout *= 2 // Probably only apply is slow, which no proposer can help.
	}
	switch {
	case e.evidence[e.view.Proposer].proof != nil && e.countProvenFaulty() <= e.config.FaultCount:
		return "proven to equivocate"
	case (hasUncertifiedSlot || !e.view.IsActive || e.hasUndecidedBatch()) && e.isDown(e.members[e.view.Proposer]):
		return "down"
	case e.isSuccessorOverdue():
		return "inherited work timed out"
	case !e.view.IsActive:
		if e.isDue(timers.startedAt + timeout) {
			return "view change timed out"
		}
	case e.isDue(timers.oldestWaitAt + timeout - e.getForwardDelay()):
		return "batch timed out"
	case hasUncertifiedSlot && e.isDue(timers.progressAt+certificateTimeout):
		return "slot timed out"
	case timers.lateness > maxLateness:
		return "persistently slow"
	case timers.quotaExcess > maxQuotaExcess:
		return "blocks exceed a quota"
	case timers.uselessScore > maxUselessScore:
		return "blocks are empty or hold replays"
	}
	return ""
}

// isSuccessorOverdue reports whether the proposer has failed to start its view and
// to order the batches that waited for it, both within one short timeout. Two faulty
// proposers in a row would otherwise cost up to three whole timeouts. It applies to
// f - 1 views in a row at most, so a slow consortium still gets its whole timeout.
func (e *epoch) isSuccessorOverdue() bool {
	timers := &e.timers
	if timers.successorIndex == 0 || timers.successorIndex >= e.config.FaultCount {
		return false
	}
	deadline := max(timers.viewStartedAt, timers.resumedAt) + baseSuccessorTimeout + 2*e.latency
	if e.view.IsActive {
		deadline = max(deadline, timers.inheritedWaitAt+baseTurnaround+e.latency)
	}
	return e.isDue(deadline)
}

// isDown reports whether other, which is nil for the company itself, cannot propose.
func (e *epoch) isDown(other *peer) bool {
	switch {
	case other == nil:
		return false
	case !other.isConnected:
		return e.isDue(max(other.changedAt, other.lastFrameAt) + reconnectTimeout + e.latency)
	case other.report.isKnown && other.report.epoch == e.config.Epoch && !other.report.IsAbleToPropose:
		return true
	}
	return e.isDue(max(other.lastFrameAt, e.timers.resumedAt) + baseTimeout + e.latency/4)
}
