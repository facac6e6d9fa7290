package service

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// The lookup of a refused request takes the request's own timeout, within these bounds.
const (
	minLookupTimeout = 2 * time.Second
	maxLookupTimeout = 5 * time.Second
)

// FinalRefusalAdvice ends the message of a final refusal or denial.
const FinalRefusalAdvice = "this refusal is final, so these contents need a new id"

// AnswerRefused ends a request that the node cannot admit in its present state. An earlier attempt may have been
// admitted in another state, so done gets that attempt's response if the id is known, and refusal otherwise.
// AnswerRefused does not block, and keeps no payload.
func (s *Service) AnswerRefused(request Request, refusal error, timeout time.Duration, done func(Response, error)) {
	key, digest := replica.NewRequestKey(request.ID), request.ComputeDigest()
	refusal = s.weakenRefusalIfStale(&request, refusal)
	if request.NeedsFinalRefusal && errors.Is(refusal, ErrInvalid) && validateRequestID(request.ID) == nil {
		s.submitRefusal(newRefusal(key, digest, refusal), timeout, done)
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), min(max(timeout, minLookupTimeout), maxLookupTimeout))
		defer cancel()
		done(s.findFirstResponse(ctx, key, digest, refusal))
	}()
}

// weakenRefusalIfStale replaces ErrInvalid by ErrUnavailable if the lookup of a shared request could miss an attempt
// that has committed, as after a restore.
func (s *Service) weakenRefusalIfStale(request *Request, refusal error) error {
	isShared := func(transaction ledger.Transaction) bool {
		implementation := s.options.Contracts[transaction.Contract]
		return implementation != nil && implementation.Scope() == contract.Shared
	}
	if s.options.DescribeStaleness == nil || !errors.Is(refusal, ErrInvalid) ||
		!slices.ContainsFunc(request.Transactions, isShared) {
		return refusal
	}
	if cause := s.options.DescribeStaleness(); cause != "" {
		return fmt.Errorf("%w: %s; this refusal is not final, because %s", ErrUnavailable, refusal.Error(), cause)
	}
	return refusal
}

// findFirstResponse returns refusal unless key belongs to a request with digest. A client takes ErrInvalid as
// permanent, so that refusal needs a linearizable read. After any other, it tries another node.
func (s *Service) findFirstResponse(
	ctx context.Context, key replica.RequestKey, digest replica.RequestDigest, refusal error,
) (Response, error) {
	isPermanent := errors.Is(refusal, ErrInvalid)
	response, state, err := s.readRequest(ctx, key, Consistency{IsLinearizable: isPermanent})
	switch {
	case err == nil && state.Digest == digest && (isPermanent || !response.IsPending):
		return response, nil
	case !isPermanent, err == nil, errors.Is(err, ErrRequestNotFound), errors.Is(err, ErrInvalid):
		return Response{}, refusal
	case errors.Is(err, ErrRequestExpired):
		return Response{}, ExpiredError{getMinIDTime(s.GetProgress(), s.options.RequestWindow)}
	}
	return Response{}, fmt.Errorf("%w: it cannot look up the request id: %s", ErrUnavailable, err.Error())
}

// newRefusal returns a final refusal if cause wraps ErrInvalid.
func newRefusal(key replica.RequestKey, digest replica.RequestDigest, cause error) replica.Refusal {
	return replica.Refusal{
		Key: key, Digest: digest,
		Reason: strings.TrimPrefix(cause.Error(), ErrInvalid.Error()+": "), IsFinal: errors.Is(cause, ErrInvalid),
	}
}

func convertRefusal(refusal *replica.Refusal) error {
	if refusal.IsFinal {
		return fmt.Errorf("%w: %s; %s", ErrInvalid, refusal.Reason, FinalRefusalAdvice)
	}
	return fmt.Errorf("%w; the pending request was dropped, so repeat it under its id: %s",
		ErrRequestNotFound, refusal.Reason)
}

// submitRefusal lets the log order refusal and the earlier attempts of its request. done gets whichever is first.
func (s *Service) submitRefusal(refusal replica.Refusal, timeout time.Duration, done func(Response, error)) {
	s.options.Scheduler.StartTask(func() {
		record, err := s.coldRows.encodeRefusal(refusal)
		if err == nil {
			call := &Call{Done: done, key: refusal.Key, scope: contract.Private, record: record}
			call.digest = refusal.Digest
			err = s.admitCall(call, &Request{}, timeout)
		}
		if err != nil {
			done(Response{}, err)
		}
	})
}

// finalizeLateRefusal passes the refusal of call's own copies through the log, since another node may have sent more.
func (s *Service) finalizeLateRefusal(call *Call, timeout time.Duration) {
	done := call.Done
	call.Done = func(response Response, err error) {
		if errors.Is(err, errSharedReadLimit) {
			s.submitRefusal(newRefusal(call.key, call.digest, err), timeout, done)
		} else {
			done(response, err)
		}
	}
}
