package service

import (
	"context"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// Limits of requests.
const (
	MaxRequestIDBytes      = 128
	MaxTransactionCount    = ledger.MaxBatchTransactionCount
	MaxPrivateRequestBytes = 16 << 20
	MaxSharedRequestBytes  = ledger.MaxBatchBytes
	// maxOutboxBytes and maxOutboxBatchCount bound the shared writes that wait
	// for the other companies.
	maxOutboxBytes      = 32 << 20
	maxOutboxBatchCount = 20_000
	// maxIDClockSkew bounds how far a UUIDv7 id may be dated ahead.
	maxIDClockSkew = time.Hour
)

// Request is a list of transactions, all private or all shared, under one id.
type Request struct {
	ID           string
	Transactions []ledger.Transaction
	// IsAnchorOnly publishes an anchor in a batch; Transactions must be empty.
	IsAnchorOnly bool
}

// Response is the state of a request.
type Response struct {
	// IsPending means that the outcome is not known yet. The request may still
	// take effect, and the other fields are unset.
	IsPending bool
	// First is the position of the first transaction; the others follow it.
	First ledger.Position
	// Outcomes has one element for each transaction. It must not be modified.
	Outcomes []ledger.Outcome
}

// Submit starts a request. It returns a refusal, or calls done exactly once: with
// the final response, with a pending one after timeout, or with
// ErrRequestConflict or ErrRequestExpired. done may run on the apply goroutine,
// so it must not block or call the service. Submit copies what it keeps.
func (s *Service) Submit(request Request, timeout time.Duration, done func(Response, error)) error {
	scope, err := s.validateRequest(request)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	key, now := replica.NewRequestKey(request.ID), time.Now()
	if skew := min(maxIDClockSkew, s.options.RequestWindow/2); key.GetTime() > now.Add(skew).UnixMilli() {
		return fmt.Errorf("%w: the UUIDv7 request id is dated more than %s after the node's clock", ErrInvalid, skew)
	}
	if err := s.checkWritable(scope); err != nil {
		return err
	}
	record, digest := replica.EncodeRequest(scope, key, s.GetProgress().OpenExpiryBucket, request.Transactions)
	pending := &pendingRequest{
		key: key, digest: digest, scope: scope, record: record,
		firstSendTime: now, sendTime: now, deadline: now.Add(timeout), done: done,
	}
	if err := s.addRequest(pending); err != nil {
		return err
	}
	s.options.SendToLeader(record)
	return nil
}

// SubmitAndWait is Submit for a caller that blocks. The response is pending if
// ctx ends or timeout passes first.
func (s *Service) SubmitAndWait(ctx context.Context, request Request, timeout time.Duration) (Response, error) {
	type result struct {
		response Response
		err      error
	}
	results := make(chan result, 1)
	if err := s.Submit(request, timeout, func(response Response, err error) { results <- result{response, err} }); err != nil {
		return Response{}, err
	}
	select {
	case result := <-results:
		return result.response, result.err
	case <-ctx.Done():
		return Response{IsPending: true}, nil
	}
}

func (s *Service) checkWritable(scope contract.Scope) error {
	if err := s.CheckAvailable(); err != nil {
		return err
	}
	if progress := s.GetProgress(); scope == contract.Shared {
		// An added company is not a member on its own nodes until it has caught up, so a retry can succeed.
		if config := progress.Keyring.Config; config.FindMember(progress.Company) < 0 {
			return fmt.Errorf("%w for shared writes: %s is not a member in epoch %d", ErrUnavailable, progress.Company, config.Epoch)
		}
		if progress.OutboxBytes >= maxOutboxBytes || progress.OutboxBatchCount >= maxOutboxBatchCount {
			return fmt.Errorf("%w: %d batches of %d bytes already wait for the other companies",
				ErrOverloaded, progress.OutboxBatchCount, progress.OutboxBytes)
		}
	}
	if s.options.CheckWritable != nil {
		return s.options.CheckWritable()
	}
	return nil
}

func validateRequestID(id string) error {
	if id == "" || len(id) > MaxRequestIDBytes {
		return fmt.Errorf("request id has %d bytes, expected 1 to %d", len(id), MaxRequestIDBytes)
	}
	return nil
}

func (s *Service) validateRequest(request Request) (contract.Scope, error) {
	if err := validateRequestID(request.ID); err != nil {
		return 0, err
	}
	count := len(request.Transactions)
	if request.IsAnchorOnly && count == 0 {
		return contract.Shared, nil
	}
	if count == 0 || count > MaxTransactionCount {
		return 0, fmt.Errorf("request has %d transactions, expected 1 to %d", count, MaxTransactionCount)
	}
	var scope contract.Scope
	payloadLimit, requestLimit, byteCount := ledger.MaxPrivatePayloadBytes, MaxPrivateRequestBytes, 0
	for index, transaction := range request.Transactions {
		if index == 0 || transaction.Contract != request.Transactions[index-1].Contract {
			implementation := s.options.Contracts[transaction.Contract]
			if implementation == nil {
				return 0, fmt.Errorf("transaction %d calls the unknown contract %.40q", index, transaction.Contract)
			}
			if index > 0 && implementation.Scope() != scope {
				return 0, fmt.Errorf("transaction %d mixes private and shared transactions in one request", index)
			}
			if scope = implementation.Scope(); scope == contract.Shared {
				payloadLimit, requestLimit = ledger.MaxSharedPayloadBytes, MaxSharedRequestBytes
			}
		}
		if len(transaction.Payload) > payloadLimit {
			return 0, fmt.Errorf("transaction %d has %d bytes, limit %d", index, len(transaction.Payload), payloadLimit)
		}
		const maxLengthBytes = 5
		byteCount += len(transaction.Contract) + len(transaction.Payload) + maxLengthBytes
	}
	if byteCount > requestLimit {
		return 0, fmt.Errorf("request has %d bytes, limit %d", byteCount, requestLimit)
	}
	return scope, nil
}

// GetRequest returns the state of a request that any node of the company
// received, or ErrRequestNotFound. The leader may have acknowledged an applied
// request whose certificate is not committed yet, so it waits for that
// certificate, for at most CertificateTimeout and half of the time left in ctx.
func (s *Service) GetRequest(ctx context.Context, id string, consistency Consistency) (Response, error) {
	if err := validateRequestID(id); err != nil {
		return Response{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	key := replica.NewRequestKey(id)
	response, state, err := s.readRequest(ctx, key, consistency)
	if err != nil || !response.IsPending || state.Phase != replica.PhaseApplied {
		return response, err
	}
	timeout := CertificateTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// After a timeout the request is still pending, and the second read reports any other failure.
	_, _ = s.WaitForProgress(waitContext, func(progress *replica.Progress) bool { return s.isFinal(state, progress) })
	response, _, err = s.readRequest(ctx, key, Consistency{})
	return response, err
}

func (s *Service) readRequest(ctx context.Context, key replica.RequestKey, consistency Consistency) (response Response, state replica.RequestState, err error) {
	response = Response{IsPending: true}
	wasAwaited := s.IsAwaited(key)
	err = s.Query(ctx, consistency, func(query *replica.Query) (err error) {
		var found bool
		state, found = query.FindRequest(key)
		switch progress, idTime := query.GetProgress(), key.GetTime(); {
		case found && s.isFinal(state, &progress):
			response, err = readResponse(query, state)
		case found && state.Phase == replica.PhaseExpired:
			err = ErrRequestExpired
		case found || wasAwaited:
		case idTime != 0 && idTime < time.Now().Add(-s.options.RequestWindow).UnixMilli():
			err = ErrRequestExpired
		default:
			err = ErrRequestNotFound
		}
		return err
	})
	return response, state, err
}

// isFinal reports whether a request can be acknowledged.
func (s *Service) isFinal(state replica.RequestState, progress *replica.Progress) bool {
	return state.Phase == replica.PhaseApplied &&
		(state.Scope == contract.Private || state.FirstIndex+uint64(state.Count) <= s.GetCertifiedSize(progress))
}

// readResponse reads the outcomes of a final request from its chain.
func readResponse(query *replica.Query, state replica.RequestState) (Response, error) {
	progress := query.GetProgress()
	response := makeResponse(state, nil, &progress)
	for len(response.Outcomes) < state.Count {
		index := state.FirstIndex + uint64(len(response.Outcomes))
		entries, err := query.ReadEntries(state.Scope, index, state.Count-len(response.Outcomes))
		if err != nil {
			return Response{}, err
		}
		if len(entries) == 0 {
			return Response{}, fmt.Errorf("%w: index %d", replica.ErrNoEntry, index)
		}
		for _, entry := range entries {
			response.Outcomes = append(response.Outcomes, entry.Outcome)
		}
	}
	return response, nil
}
