package service

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage/cold"
)

// maxInlineBytes of a request are sent on the goroutine that submits it. The timer's goroutine compresses a larger
// one, so that the caller can decode the next meanwhile.
const maxInlineBytes = 16 << 10

// Submit starts a request. It returns a refusal, or calls done exactly once: with
// the final response, with a pending one after timeout, or with
// ErrRequestConflict or ErrRequestExpired. done may run on the apply goroutine,
// so it must not block or call the service. Submit copies what it keeps, and never waits for the archive. If the
// request must, done can get any refusal.
func (s *Service) Submit(request Request, timeout time.Duration, done func(Response, error)) (err error) {
	request.coldRows, err = s.coldRows.readRequestRows(cachedOnlyContext, &request)
	if errors.Is(err, cold.ErrNeedsArchive) {
		return s.submitAfterArchiveRead(request, timeout, done)
	} else if err != nil {
		return cmp.Or(s.ValidateRequest(request), err)
	}
	return s.submitResolved(request, timeout, done)
}

func (s *Service) submitResolved(request Request, timeout time.Duration, done func(Response, error)) error {
	call, err := NewCall(s.options.Contracts, s.GetProgress(), request)
	if err != nil {
		return err
	}
	call.Done, call.needsOffer = done, call.hasFingerprint() && call.mayBeRetry(s.options.Scheduler.GetWallTime())
	if request.NeedsFinalRefusal {
		s.finalizeLateRefusal(call, timeout)
	}
	// A lookup costs about as much as the copy of a small request.
	isLarge := len(call.record) > maxInlineBytes
	if isLarge && s.answerAppliedRetry(call, timeout) {
		return nil
	}
	err = s.admitCall(call, &request, timeout)
	if !isLarge && errors.Is(err, ErrOverloaded) && s.answerAppliedRetry(call, timeout) {
		return nil
	}
	return err
}

func (s *Service) admitCall(call *Call, request *Request, timeout time.Duration) error {
	if s.options.CheckWritable != nil {
		if err := s.options.CheckWritable(); err != nil {
			return err
		}
	}
	if err := s.checkQuota(call, request); err != nil {
		return err
	}
	call.trace = s.options.Stages.StartCall(call.scope == contract.Shared, request.ReceiveTime)
	s.mutex.Lock()
	defer s.unlockAndAnswer()
	now := s.getTime()
	if err := s.core.Submit(now, call, timeout); err != nil {
		return err
	}
	s.submittedCount.Add(uint64(len(request.Transactions)))
	if len(call.record) <= maxInlineBytes {
		s.sendDispatch(now)
	}
	return nil
}

// GetSubmittedCount returns how many transactions this node has taken from its own clients.
func (s *Service) GetSubmittedCount() uint64 { return s.submittedCount.Load() }

// SubmitAndWait is Submit for a caller that blocks. The response is pending if
// ctx ends or timeout passes first.
func (s *Service) SubmitAndWait(ctx context.Context, request Request, timeout time.Duration) (Response, error) {
	type result struct {
		response Response
		err      error
	}
	results := make(chan result, 1)
	if err := s.Submit(
		request,
		timeout,
		func(response Response, err error) { results <- result{response, err} },
	); err != nil {
		return Response{}, err
	}
	select {
	case result := <-results:
		return result.response, result.err
	case <-ctx.Done():
		return Response{IsPending: true}, nil
	}
}

// HandleReceipt is Core.HandleReceipt.
func (s *Service) HandleReceipt(receipt Receipt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.core.HandleReceipt(receipt)
}

// hasCall reports whether a client of this node waits for the request id.
func (s *Service) hasCall(key replica.RequestKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.core.callsByKey[key]) > 0
}

// IsAwaited is Core.IsAwaited.
func (s *Service) IsAwaited(key replica.RequestKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.core.IsAwaited(key)
}

// GetPendingBytes returns the size of the unanswered requests of scope.
func (s *Service) GetPendingBytes(scope contract.Scope) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.core.backlogs[scope].GetPendingBytes()
}

// AbandonRequests answers every unanswered call as pending, so that its client asks another node.
func (s *Service) AbandonRequests() {
	s.mutex.Lock()
	defer s.unlockAndAnswer()
	s.core.AbandonCalls()
}

// WaitUntilIdle returns once every call is answered, or ctx has ended.
func (s *Service) WaitUntilIdle(ctx context.Context) {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for s.GetPendingBytes(contract.Private)+s.GetPendingBytes(contract.Shared) > 0 && ctx.Err() == nil {
		<-ticker.C
	}
}

func (s *Service) handleDeadline() {
	s.mutex.Lock()
	defer s.unlockAndAnswer()
	s.timer.Disarm()
	now := s.getTime()
	s.core.Tick(now)
	s.sendDispatch(now)
}

// sendDispatch sends the dispatch that is due, and releases the mutex meanwhile. One goroutine sends at a time,
// which keeps the order of the calls.
func (s *Service) sendDispatch(now time.Time) {
	if s.isSending {
		return
	}
	dispatch, isDue := s.core.TakeDispatch(now)
	if !isDue {
		return
	}
	s.isSending = true
	s.mutex.Unlock()
	for _, message := range dispatch.EncodeMessages() {
		s.options.Send(dispatch.Leader, message)
	}
	if len(dispatch.Inquiry) > 0 && s.options.SendInquiry != nil {
		s.options.SendInquiry(dispatch.Leader, dispatch.Inquiry)
	}
	s.mutex.Lock()
	s.isSending = false
}

// unlockAndAnswer ends a step of the core: it arms the timer, releases the mutex and delivers the answers.
func (s *Service) unlockAndAnswer() {
	if deadline, hasDeadline := s.core.GetDeadline(); hasDeadline && !s.isSending {
		s.timer.Arm(deadline)
	}
	answers := s.core.TakeAnswers()
	s.mutex.Unlock()
	for _, answer := range answers {
		if answer.needsOutcomes {
			s.deliverInBackground(answer)
		} else {
			if answer.err == nil && !answer.response.IsPending {
				s.options.Stages.FinishCall(answer.call.trace)
			}
			answer.Deliver(s.replica)
		}
	}
}

func (s *Service) deliverInBackground(answer Answer) {
	s.options.Scheduler.StartTask(func() { answer.Deliver(s.replica) })
}
