package service

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxResolvedRequestBytes limits a request's payloads and cold rows together, so that it fits in a record of the log.
	maxResolvedRequestBytes = maxExpandedRequestBytes + 12<<20
	// The requests that wait for the archive may take maxArchiveWaitBytes. Each counts as at least minArchiveWaitBytes,
	// for its connections.
	maxArchiveWaitBytes = 64 << 20
	minArchiveWaitBytes = 16 << 10
	// minArchiveTimeout applies to a request that does not wait for its outcome.
	minArchiveTimeout = 2 * time.Second

	overtakenReason = "the archived rows that were read for the request are outdated; repeat it under its id"
)

// coldResolver reads the rows that a request needs from the cold tier, so that apply never waits for the archive.
type coldResolver struct {
	replica *replica.Replica
	// waitingBytes measures the requests that wait for the archive.
	waitingBytes atomic.Int64
}

// readRows returns nil for a request that needs none.
func (c *coldResolver) readRows(
	ctx context.Context, key replica.RequestKey, computeDigest func() replica.RequestDigest,
	transactions []ledger.Transaction,
) (rows *replica.ColdRows, err error) {
	if !c.replica.NeedsColdRows(key, transactions) {
		return rows, nil
	}
	maxBytes := maxResolvedRequestBytes - ledger.CountPayloadBytes(transactions)
	err = c.replica.Query(ctx, func(query *replica.Query) (err error) {
		rows, err = query.ReadColdRows(key, computeDigest, transactions, maxBytes)
		return err
	})
	return rows, convertColdError(err)
}

// convertColdError returns the refusal of a request for an error of replica.Query.ReadColdRows.
func convertColdError(err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, replica.ErrColdRowsTooLarge) {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	refusal := fmt.Errorf("%w: %w", ErrUnavailable, err)
	if failed, isColdFailure := errors.AsType[*replica.ColdReadError](err); isColdFailure {
		return &UnavailableTransactionsError{Indexes: failed.Indexes, Cause: refusal}
	}
	return refusal
}

func (c *coldResolver) readRequestRows(ctx context.Context, request *Request) (*replica.ColdRows, error) {
	transactions := request.Transactions
	if request.Prepared != nil {
		transactions = request.Prepared
	}
	return c.readRows(ctx, replica.NewRequestKey(request.ID), request.ComputeDigest, transactions)
}

// encodeRefusal returns the record of refusal. It can wait for the archive.
func (c *coldResolver) encodeRefusal(refusal replica.Refusal) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), minArchiveTimeout)
	defer cancel()
	rows, err := c.readRows(ctx, refusal.Key, func() replica.RequestDigest { return refusal.Digest }, nil)
	return refusal.EncodeRecordWith(rows), err
}

// cachedOnlyContext is for reads on the goroutine of a client's connection, where waiting would delay other requests.
var cachedOnlyContext = cold.ForbidRequests(context.Background())

// submitAfterArchiveRead is Submit for a request that needs rows from the archive. It does not wait for them.
func (s *Service) submitAfterArchiveRead(request Request, timeout time.Duration, done func(Response, error)) error {
	if err := s.ValidateRequest(request); err != nil {
		return err
	}
	byteCount, waitingBytes := int64(max(ledger.CountPayloadBytes(request.Transactions), minArchiveWaitBytes)),
		&s.coldRows.waitingBytes
	if waitingBytes.Add(byteCount) > maxArchiveWaitBytes {
		waitingBytes.Add(-byteCount)
		return s.ListArchiveReaders(&request, fmt.Errorf("%w: too many requests wait for the archive", ErrUnavailable))
	}
	request.Transactions, request.Prepared = CloneTransactions(request.Transactions), CloneTransactions(request.Prepared)
	deadline := s.getTime().Add(timeout)
	s.options.Scheduler.StartTask(func() {
		ctx, cancel := context.WithTimeout(context.Background(), max(timeout, minArchiveTimeout))
		defer cancel()
		var err error
		request.coldRows, err = s.coldRows.readRequestRows(ctx, &request)
		remainingTime := max(deadline.Sub(s.getTime()), 0)
		if err == nil {
			err = s.submitResolved(request, remainingTime, done)
		}
		if waitingBytes.Add(-byteCount); err != nil {
			s.AnswerRefused(request, err, remainingTime, done)
		}
	})
	return nil
}

// ListArchiveReaders returns cause with those transactions of request that need rows from the archive.
func (s *Service) ListArchiveReaders(request *Request, cause error) error {
	_, err := s.coldRows.readRequestRows(cachedOnlyContext, request)
	if listed, hasList := errors.AsType[*UnavailableTransactionsError](err); hasList {
		return &UnavailableTransactionsError{Indexes: listed.Indexes, Cause: cause}
	}
	return cause
}

// CloneTransactions returns a copy that shares no memory with transactions.
func CloneTransactions(transactions []ledger.Transaction) []ledger.Transaction {
	cloned := slices.Clone(transactions)
	for index := range cloned {
		cloned[index].Payload = bytes.Clone(cloned[index].Payload)
	}
	return cloned
}

// ProposeColdHead asks the leader to log head. The message may be lost.
func (s *Service) ProposeColdHead(head *cold.Head) error {
	record := replica.EncodeColdHeadRecord(head)
	return s.sendDeferralRecord(deferralKey{key: replica.RequestKey(record)}, record)
}
