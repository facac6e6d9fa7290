package preparation

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
)

var errNoOutcome = errors.New("the request has no outcome yet")

// responder answers one client. What outlasts the request's turn refers only to it, and so keeps no payload.
type responder struct {
	done       func(service.Response, error)
	isAnswered atomic.Bool
	deferral   deferral
	timers     timerSet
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

// timerSet holds the timers of a waiting request. The zero value is ready, and it is safe for concurrent use.
type timerSet struct {
	mutex     sync.Mutex
	timers    []*time.Timer
	isStopped bool
}

// startTimer calls handle after delay, unless stopTimers is called before.
func (s *timerSet) startTimer(delay time.Duration, handle func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopped {
		s.timers = append(s.timers, time.AfterFunc(delay, handle))
	}
}

func (s *timerSet) stopTimers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, timer := range s.timers {
		timer.Stop()
	}
	s.timers, s.isStopped = nil, true
}

// lookUpRequest answers r with the outcome of an earlier attempt, or with a conflict. It passes to done whether it has,
// and waits for no other node.
func (p *Preparer) lookUpRequest(r *backgroundRequest, done func(isFinal bool)) {
	state, _ := p.findState(r.request.ID) // After a failure, the log still recognises the repetition.
	if state.Phase == replica.PhaseDeferred && state.Digest != r.request.ComputeDigest() {
		r.answer(service.Response{}, service.ErrRequestConflict)
		done(true)
		return
	}
	p.answerIfFinal(r, state, done)
}

// answerIfFinal is lookUpRequest for the known state of the id, without the conflict.
func (p *Preparer) answerIfFinal(r *backgroundRequest, state replica.RequestState, done func(isFinal bool)) {
	if !isAdmitted(state) {
		done(false)
		return
	}
	p.Service.AnswerRefused(r.request, errNoOutcome, r.getRemainingTime(), func(response service.Response, err error) {
		if err == nil {
			r.answer(response, nil)
		}
		done(err == nil)
	})
}

func isAdmitted(state replica.RequestState) bool {
	return state.Phase != 0 && state.Phase != replica.PhaseDeferred
}

func (p *Preparer) startAnswerTimer(r *backgroundRequest, delay time.Duration) {
	r.timers.startTimer(delay, func() { p.answerWhileWaiting(r) })
}

// answerWhileWaiting answers r with the outcome of an earlier attempt. From its timeout on, it answers r as pending
// once the log has it, and otherwise if the company has no leader or after maxDeferralWait. It runs again until r is
// answered or its timers are stopped.
func (p *Preparer) answerWhileWaiting(r *backgroundRequest) {
	if r.isAnswered.Load() {
		return
	}
	state, _ := p.findState(r.request.ID)
	p.answerIfFinal(r, state, func(isFinal bool) {
		waitTime, timeout := time.Since(r.arrivalTime), max(r.timeout, minReadTimeout)
		switch {
		case isFinal:
		case waitTime < timeout:
			p.startAnswerTimer(r, timeout-waitTime)
		case state.Phase != 0:
			r.answer(service.Response{IsPending: true}, nil)
		case waitTime >= maxDeferralWait || p.Service.GetView().Leader == "":
			r.answer(service.Response{IsPending: true, PendingReason: unloggedReason}, nil)
		default:
			p.startAnswerTimer(r, pollInterval)
		}
	})
}
