package preparation

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// retryInterval separates the attempts to submit a request that has been answered as pending.
const retryInterval = 500 * time.Millisecond

var errNoOutcome = errors.New("the request has no outcome yet")

// backgroundRequest is a request that waits for earlier ones, for a confirmation or for a read.
type backgroundRequest struct {
	requirements
	request     service.Request
	items       []item
	arrivalTime time.Time
	timeout     time.Duration
	done        func(service.Response, error)
	isAnswered  atomic.Bool
}

func (r *backgroundRequest) getRemainingTime() time.Duration {
	return r.timeout - time.Since(r.arrivalTime)
}

func (r *backgroundRequest) getReadTimeout() time.Duration {
	return min(max(r.timeout, minReadTimeout), maxReadTimeout)
}

// answer passes the first answer to the client, and drops the later ones.
func (r *backgroundRequest) answer(response service.Response, err error) {
	if !r.isAnswered.Swap(true) {
		r.done(response, err)
	}
}

// runInBackground prepares and submits r. While the consortium cannot be reached, r is answered as pending and keeps
// waiting, as it would in the outbox. It cannot go there yet, because its readers and their keys are not known.
func (p *Preparer) runInBackground(r *backgroundRequest, entered *turn) {
	defer p.deferred.leave(entered)
	if !r.needsRuleVersion {
		defer p.answerWhileWaiting(r).Stop()
	}
	changeTime := entered.waitForPredecessors()
	for {
		err := convertTimeout(p.prepareAndSubmit(r, changeTime))
		if err == nil {
			return
		}
		if !r.isAnswered.Swap(true) {
			p.Service.AnswerRefused(r.request, err, r.getRemainingTime(), r.done)
			return
		}
		isTransient := errors.Is(err, service.ErrUnavailable) || errors.Is(err, service.ErrOverloaded)
		if !isTransient || !timing.Sleep(p.Lifetime, retryInterval) {
			return
		}
	}
}

// answerWhileWaiting returns a timer that answers r with the outcome of an earlier attempt, or else as pending.
func (p *Preparer) answerWhileWaiting(r *backgroundRequest) *time.Timer {
	return time.AfterFunc(minReadTimeout, func() {
		p.Service.AnswerRefused(r.request, errNoOutcome, 0, func(response service.Response, err error) {
			if err == nil {
				r.answer(response, nil)
				return
			}
			time.AfterFunc(r.getRemainingTime(), func() { r.answer(service.Response{IsPending: true}, nil) })
		})
	})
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
		return p.submitUnderVersion(false, r.request, r.items, r.getRemainingTime(), r.answer)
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
	if err != nil {
		return err
	}
	return p.submitUnderVersion(true, r.request, items, r.getRemainingTime(), r.answer)
}

// followFirstAttempt submits r, which repeats the request of first, once that has left. It takes no turn of its own, so
// a client's retries do not pile up during an outage.
func (p *Preparer) followFirstAttempt(r *backgroundRequest, first *turn) {
	timer := time.NewTimer(max(r.timeout, minReadTimeout))
	defer timer.Stop()
	defer p.answerWhileWaiting(r).Stop()
	select {
	case <-timer.C:
		r.answer(service.Response{IsPending: true}, nil)
	case <-first.submitted:
		if err := p.Submit(r.request, r.getRemainingTime(), r.answer); err != nil {
			p.Service.AnswerRefused(r.request, err, r.getRemainingTime(), r.answer)
		}
	}
}
