package service

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

// The lookup of a refused request takes the request's own timeout, within these bounds.
const (
	minLookupTimeout = 2 * time.Second
	maxLookupTimeout = 5 * time.Second
)

// AnswerRefused ends a request that the node cannot admit in its present state. An earlier attempt may have been
// admitted in another state, so done gets that attempt's response if the id is known, and refusal otherwise.
// AnswerRefused does not block, and keeps no payload.
func (s *Service) AnswerRefused(request Request, refusal error, timeout time.Duration, done func(Response, error)) {
	key, digest := replica.NewRequestKey(request.ID), request.ComputeDigest()
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), min(max(timeout, minLookupTimeout), maxLookupTimeout))
		defer cancel()
		done(s.findFirstResponse(ctx, key, digest, refusal))
	}()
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
	case !isPermanent, err == nil, errors.Is(err, ErrRequestNotFound):
		return Response{}, refusal
	case errors.Is(err, ErrRequestExpired):
		return Response{}, err
	}
	return Response{}, fmt.Errorf("%w: it cannot look up the request id: %s", ErrUnavailable, err.Error())
}
