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

var errNoOutcome = errors.New("the request has no outcome yet")

// backgroundRequest is a request that waits for earlier ones, for a confirmation or for a read.
type backgroundRequest struct {
	requirements
	request     service.Request
	items       []item
	arrivalTime time.Time
	timeout     time.Duration
	*responder
	// firstReadFailureTime is zero until a read has failed for another cause than a missing certificate.
	firstReadFailureTime time.Time
}

// responder answers one client. What outlasts the request's turn refers only to it, and so keeps no payload.
type responder struct {
	done       func(service.Response, error)
	isAnswered atomic.Bool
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
		r.done(response, err)
	}
}

// answerAtTimeout answers r as pending at its timeout, unless ctx ends before.
func (r *backgroundRequest) answerAtTimeout(ctx context.Context) {
	if timing.Sleep(ctx, r.getRemainingTime()) {
		r.answer(service.Response{IsPending: true}, nil)
	}
}

// runInBackground prepares and submits r. While the consortium cannot be reached, r is answered as pending and keeps
// waiting, as it would in the outbox. It cannot go there yet, because its readers and their keys are not known.
func (p *Preparer) runInBackground(r *backgroundRequest, entered *turn) {
	defer p.deferred.leave(entered)
	if !r.needsRuleVersion {
		defer p.answerWhileWaiting(r)()
	}
	isFinal := p.answerIfFinal(r)
	changeTime := entered.waitForPredecessors()
	for !isFinal {
		err := convertTimeout(p.prepareAndSubmit(r, changeTime))
		if err == nil {
			return
		}
		if !r.isAnswered.Swap(true) {
			p.Service.AnswerRefused(r.request, err, r.getRemainingTime(), r.done)
			return
		}
		isTransient := errors.Is(err, service.ErrUnavailable) || errors.Is(err, service.ErrOverloaded)
		isExhausted := !r.firstReadFailureTime.IsZero() && time.Since(r.firstReadFailureTime) > maxReadRetryDuration
		if !isTransient || isExhausted || !timing.Sleep(p.Lifetime, retryInterval) {
			return
		}
	}
}

// answerIfFinal answers r with the outcome of an earlier attempt if there is one, and reports whether there is.
func (p *Preparer) answerIfFinal(r *backgroundRequest) bool {
	isKnown := false
	// After a failure, the log still recognises the repetition.
	_ = p.Service.Query(p.Lifetime, service.Consistency{}, func(query *replica.Query) error {
		_, isKnown = query.FindRequest(replica.NewRequestKey(r.request.ID))
		return nil
	})
	if !isKnown {
		return false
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
				r.answerAtTimeout(ctx)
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
	if r.needsRuleVersion {
		ctx, cancel := context.WithDeadline(p.Lifetime, r.arrivalTime.Add(r.getReadTimeout()))
		defer cancel()
		if err := p.ConfirmState(ctx, r.arrivalTime); err != nil {
			return err
		}
	}
	if !p.hasRuleVersion2() {
		return p.submitPrepared(false, r, r.items)
	}
	since := r.arrivalTime
	if r.needsPresentState && changeTime.After(since) {
		since = changeTime
	}
	if r.needsPresentState || r.needsPresentKeys {
		if err := p.ConfirmState(p.Lifetime, since); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(p.Lifetime, r.getReadTimeout())
	defer cancel()
	items, err := p.readState(ctx, r)
	if err == nil {
		return p.submitPrepared(true, r, items)
	}
	if !errors.Is(err, prover.ErrNotCertified) {
		r.firstReadFailureTime = cmp.Or(r.firstReadFailureTime, time.Now())
	}
	return err
}

// submitPrepared passes r to the service. That sends a request again only until its timeout, of which the wait may
// have left nothing, so the client's timeout gets a timer of its own.
func (p *Preparer) submitPrepared(hasVersion2 bool, r *backgroundRequest, items []item) error {
	deliveryTimeout, answer := max(r.getRemainingTime(), minDeliveryTimeout), r.answer
	timer := time.AfterFunc(deliveryTimeout, func() { answer(service.Response{IsPending: true}, nil) })
	request := r.request
	request.SurvivesRecovery = true
	err := p.submitUnderVersion(hasVersion2, request, items, deliveryTimeout, func(response service.Response, err error) {
		timer.Stop()
		answer(response, err)
	})
	if timer.Stop() && err == nil {
		timer.Reset(r.getRemainingTime())
	}
	return err
}

// followFirstAttempt submits r, which repeats the request of first, once that has left. It takes no turn of its own, so
// a client's retries do not pile up during an outage.
func (p *Preparer) followFirstAttempt(r *backgroundRequest, first *turn) {
	timer := time.NewTimer(max(r.timeout, minReadTimeout))
	defer timer.Stop()
	defer p.answerWhileWaiting(r)()
	select {
	case <-timer.C:
		r.answer(service.Response{IsPending: true}, nil)
	case <-first.submitted:
		if err := p.Submit(r.request, r.getRemainingTime(), r.answer); err != nil {
			p.Service.AnswerRefused(r.request, err, r.getRemainingTime(), r.answer)
		}
	}
}
