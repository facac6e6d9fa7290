package preparation

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/proof/prover"
)

const (
	// retryInterval separates the attempts to submit a request that has been answered as pending.
	retryInterval = 500 * time.Millisecond
	// maxReadRetryDuration ends those attempts if the reads keep failing, because later requests wait behind them.
	maxReadRetryDuration = 30 * time.Second
	// minDeliveryTimeout is how long the service keeps sending a prepared request to the leader.
	minDeliveryTimeout = time.Minute
)

var (
	errNoOutcome   = errors.New("the request has no outcome yet")
	errNotDeferred = errors.New("the adopted request is no longer deferred")
)

// backgroundRequest is a request that waits for earlier ones, for a confirmation or for a read.
type backgroundRequest struct {
	requirements
	request     service.Request
	items       []item
	arrivalTime time.Time
	timeout     time.Duration
	*responder
	// isAdopted means that the request comes from the company log, and has no client on this node.
	isAdopted bool
	// limitCheck is nil unless the request may be an SDK's batch.
	limitCheck *limitCheck
	// firstReadFailureTime is zero until a read has failed for another cause than a missing certificate.
	firstReadFailureTime time.Time
	// hasReadFailed reports such a failure in the latest attempt.
	hasReadFailed bool
}

// responder answers one client. What outlasts the request's turn refers only to it, and so keeps no payload.
type responder struct {
	done       func(service.Response, error)
	isAnswered atomic.Bool
	deferral   deferral
}

func (r *backgroundRequest) getRemainingTime() time.Duration {
	return r.timeout - time.Since(r.arrivalTime)
}

func (r *backgroundRequest) getReadTimeout() time.Duration {
	if r.isAnswered.Load() {
		return maxReadTimeout
	}
	return min(max(r.timeout, minReadTimeout), maxReadTimeout)
}

// answer passes the first answer to the client, and drops the later ones.
func (r *responder) answer(response service.Response, err error) {
	if !r.isAnswered.Swap(true) {
		r.deliverAnswer(response, err)
	}
}

// deliverAnswer calls done. Another node may have submitted a deferred request, whose id can have expired since. An
// error is then true only if the log has refused the request, or holds other contents under its id.
func (r *responder) deliverAnswer(response service.Response, err error) {
	isLogged := errors.Is(err, service.ErrInvalid) || errors.Is(err, service.ErrRequestConflict)
	if err != nil && !isLogged && r.deferral.hasBeenSent() {
		response, err = service.Response{IsPending: true}, nil
	}
	r.done(response, err)
}

// answerAtTimeout answers r as pending at its timeout, unless ctx ends before.
func (r *backgroundRequest) answerAtTimeout(ctx context.Context, reason string) {
	if timing.Sleep(ctx, r.getRemainingTime()) {
		r.answer(service.Response{IsPending: true, PendingReason: reason}, nil)
	}
}

// runInBackground prepares and submits the request of entered. While the consortium cannot be reached, it is deferred
// and answered as pending. It cannot enter the outbox yet, because its readers and their keys are not known.
func (p *Preparer) runInBackground(entered *turn) {
	timing.GrowStack()
	if isRefusedEarly := p.runTurn(entered); isRefusedEarly {
		p.deferred.leaveRefused(entered)
	} else {
		p.deferred.leave(entered)
	}
}

// runTurn returns once the request of entered is submitted or refused. isRefusedEarly means that it has not waited for
// the predecessors.
func (p *Preparer) runTurn(entered *turn) (isRefusedEarly bool) {
	r := entered.backgroundRequest
	if r.limitCheck != nil {
		defer p.scheduleLimitCheck(r).Stop()
	}
	isFinal := false
	if !r.isAdopted {
		if !r.needsRuleVersion {
			defer p.answerWhileWaiting(r)()
		}
		isFinal = p.answerIfFinal(r)
	}
	if !isFinal && r.needsRuleVersion { // The predecessors can have longer timeouts.
		if err := convertTimeout(p.confirmRuleVersion(r)); err != nil {
			p.deferred.releaseID(entered)
			p.Service.AnswerRefused(r.request, err, r.getRemainingTime(), r.answer)
			return true
		}
	}
	for _, predecessor := range entered.predecessors {
		if isFinal {
			break
		}
		err := r.limitCheck.waitUnlessRefused(context.Background(), predecessor.submitted)
		if err != nil && !p.handleFailure(r, err) {
			return true
		}
	}
	changeTime := p.deferred.waitForPredecessors(entered)
	for !isFinal {
		err := convertTimeout(p.prepareAndSubmit(r, changeTime))
		isFinal = err == nil || errors.Is(err, errNotDeferred) || !p.handleFailure(r, err)
	}
	return false
}

// confirmRuleVersion returns once the node knows the rule version at the arrival of r, or at the timeout of r.
func (p *Preparer) confirmRuleVersion(r *backgroundRequest) error {
	ctx, cancel := context.WithDeadline(p.Lifetime, r.arrivalTime.Add(r.getReadTimeout()))
	defer cancel()
	return p.ConfirmState(ctx, r.arrivalTime)
}

// handleFailure ends r, whose submission has failed with err, or reports that it is time for another attempt.
func (p *Preparer) handleFailure(r *backgroundRequest, err error) (isRetried bool) {
	isInvalid := errors.Is(err, service.ErrInvalid)
	// A refusal means that nothing was written, so that of a deferred or pending request must pass through the log.
	isRefusable := !r.isAnswered.Load() && r.deferral.closeUnlessSent()
	if isRefusable || (isInvalid && p.discardRequest(r, err)) {
		if !r.isAnswered.Swap(true) {
			refused := r.request
			refused.NeedsFinalRefusal = refused.NeedsFinalRefusal || !isRefusable
			p.Service.AnswerRefused(refused, err, r.getRemainingTime(), r.deliverAnswer)
		}
		return false
	}
	isExhausted := r.hasReadFailed && time.Since(r.firstReadFailureTime) > maxReadRetryDuration
	if isExhausted && p.Service.IsLeader() {
		p.discardRequest(r, err)
	}
	if isRetried = !isExhausted && timing.Sleep(p.Lifetime, retryInterval); !isRetried {
		r.answer(service.Response{IsPending: true}, nil)
	}
	return isRetried
}

// answerIfFinal answers r with the outcome of an earlier attempt, or with a conflict, and reports whether it has.
func (p *Preparer) answerIfFinal(r *backgroundRequest) bool {
	state, _ := p.findState(r) // After a failure, the log still recognises the repetition.
	if state.Phase == 0 {
		return false
	}
	if state.Phase == replica.PhaseDeferred && state.Digest != r.request.ComputeDigest() {
		r.answer(service.Response{}, service.ErrRequestConflict)
		return true
	}
	isFinal := make(chan bool, 1)
	p.Service.AnswerRefused(r.request, errNoOutcome, r.getRemainingTime(), func(response service.Response, err error) {
		if err == nil {
			r.answer(response, nil)
		}
		isFinal <- err == nil
	})
	return <-isFinal
}

// answerWhileWaiting answers r with the outcome of an earlier attempt, or else as pending, until stop is called.
func (p *Preparer) answerWhileWaiting(r *backgroundRequest) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(minReadTimeout, func() {
		p.Service.AnswerRefused(r.request, errNoOutcome, 0, func(response service.Response, err error) {
			if err == nil {
				r.answer(response, nil)
			} else {
				r.answerAtTimeout(ctx, p.waitForDeferral(ctx, r))
			}
		})
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// prepareAndSubmit submits r. changeTime is when the node submitted the last earlier request that r depends on.
func (p *Preparer) prepareAndSubmit(r *backgroundRequest, changeTime time.Time) error {
	r.hasReadFailed = false
	if r.isAdopted {
		if err := p.waitForLeadership(r); err != nil {
			return err
		}
	}
	if !p.hasRuleVersion2() {
		return p.submitPrepared(false, r, r.items)
	}
	if r.hasHolderMoves && !r.needsPresentState && !r.needsPresentKeys && !r.isAdopted {
		if items, isPrepared := p.prepareWithoutConfirmation(r); isPrepared {
			return p.submitPrepared(true, r, items)
		}
	}
	r.needsPresentState = r.needsPresentState || r.hasHolderMoves
	since := r.arrivalTime
	if r.needsPresentState && changeTime.After(since) {
		since = changeTime
	}
	if r.needsPresentState || r.needsPresentKeys {
		joined := p.confirmations.joinConfirmation(since, p)
		if err := r.limitCheck.waitUnlessRefused(p.Lifetime, joined.done); err != nil {
			return err
		}
		if joined.err != nil {
			return joined.err
		}
	}
	held := p.acquireSlot()
	defer held.Unlock()
	if startTime := time.Now(); r.deferral.hasBeenSent() {
		defer func() { p.paceDeferredRequest(time.Since(startTime)) }()
	}
	ctx, cancel := context.WithTimeout(p.Lifetime, r.getReadTimeout())
	defer cancel()
	items, err := p.readState(ctx, r, held)
	if err == nil {
		return p.submitPrepared(true, r, items)
	}
	if !errors.Is(err, prover.ErrNotCertified) {
		r.firstReadFailureTime, r.hasReadFailed = cmp.Or(r.firstReadFailureTime, time.Now()), true
	}
	return err
}

// submitPrepared passes r to the service. That sends a request again only until its timeout, of which the wait may
// have left nothing, so the client's timeout gets a timer of its own.
func (p *Preparer) submitPrepared(hasVersion2 bool, r *backgroundRequest, items []item) error {
	deliveryTimeout, answer := max(r.getRemainingTime(), minDeliveryTimeout), r.answer
	timer := time.AfterFunc(deliveryTimeout, func() { answer(service.Response{IsPending: true}, nil) })
	request := r.request
	request.SurvivesRecovery, request.IsDeferred = true, r.deferral.hasBeenSent()
	err := p.submitUnderVersion(hasVersion2, request, items, deliveryTimeout, func(response service.Response, err error) {
		timer.Stop()
		answer(response, err)
	})
	if timer.Stop() && err == nil {
		timer.Reset(r.getRemainingTime())
	}
	return err
}

// submitIfReadersExist submits r, which names a reader that the node does not know, if a confirmation shows that
// member. r takes no turn before, because a request that is probably invalid must not be answered as pending.
func (p *Preparer) submitIfReadersExist(r *backgroundRequest) {
	ctx, cancel := context.WithTimeout(p.Lifetime, r.getReadTimeout())
	defer cancel()
	err := cmp.Or(convertTimeout(p.ConfirmState(ctx, r.arrivalTime)), p.checkReaders(r.items))
	if err == nil {
		err = p.Submit(r.request, r.getRemainingTime(), r.answer)
	}
	if err != nil {
		p.Service.AnswerRefused(r.request, err, r.getRemainingTime(), r.answer)
	}
}

// followFirstAttempt submits r, which repeats the request of first, once that has ended. It takes no turn of its own,
// so a client's retries do not pile up during an outage.
func (p *Preparer) followFirstAttempt(r *backgroundRequest, first *turn) {
	timer := time.NewTimer(max(r.timeout, minReadTimeout))
	defer timer.Stop()
	defer p.answerWhileWaiting(r)()
	if p.answerIfFinal(r) {
		return
	}
	select {
	case <-timer.C:
		r.answer(service.Response{IsPending: true, PendingReason: p.waitForDeferral(p.Lifetime, r)}, nil)
	case <-first.released:
		if err := p.Submit(r.request, r.getRemainingTime(), r.answer); err != nil {
			p.Service.AnswerRefused(r.request, err, r.getRemainingTime(), r.answer)
		}
	}
}
