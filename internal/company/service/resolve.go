package service

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// MaxColdRowBytes limits the rows from the cold tier that one request reads.
	MaxColdRowBytes = 16 << 20
	// The requests that wait for the archive may take maxArchiveWaitBytes. Each counts as at least minArchiveWaitBytes,
	// for its connections.
	maxArchiveWaitBytes = 64 << 20
	minArchiveWaitBytes = 64 << 10
	// These leave space for the values that increments start from.
	maxIncrementRequestBytes = MaxPrivateRequestBytes - 1<<20
	maxIncrementPayloadBytes = ledger.MaxPrivatePayloadBytes - 128<<10
	// minArchiveTimeout applies to a request that does not wait for its outcome.
	minArchiveTimeout = time.Second
)

var errBasesTooLarge = fmt.Errorf("%w: with an archive, a transaction with increments has at most %d bytes, and "+
	"its request at most %d with the incremented values", ErrInvalid, maxIncrementPayloadBytes, maxIncrementRequestBytes)

var errColdRowsTooLarge = fmt.Errorf("%w: request reads over %d bytes of archived rows", ErrInvalid, MaxColdRowBytes)

// localContext is for reads on the goroutine of a client's connection, where waiting would delay other requests.
var localContext = chain.ForbidArchiveAccess(context.Background())

// NewResolvedCall is NewCall, but also attaches all that apply would otherwise read from the archive: the values
// that increments start from, and the cold rows.
func NewResolvedCall(
	ctx context.Context, source *replica.Replica, contracts execution.Registry, progress *replica.Progress,
	request Request,
) (*Call, error) {
	if request.Prepared == nil && slices.ContainsFunc(request.Transactions, hasIncrement) {
		err := source.Query(ctx, func(query *replica.Query) (err error) {
			request.Prepared, err = attachBases(query, request.Transactions)
			return err
		})
		if errors.Is(err, errBasesTooLarge) {
			return nil, err
		}
		if err != nil {
			return nil, fmt.Errorf("%w: it cannot read a record to increment: %w", ErrUnavailable, err)
		}
	}
	call, err := NewCall(contracts, progress, request)
	if err != nil {
		return nil, err
	}
	if keys := source.ListColdKeys(call.key, request.Transactions); !keys.IsEmpty() {
		return call, call.attachColdRows(ctx, source, keys)
	}
	return call, nil
}

func (c *Call) attachColdRows(ctx context.Context, source *replica.Replica, keys replica.ColdKeys) error {
	var rows *replica.ColdRows
	var byteCount int
	err := source.Query(ctx, func(query *replica.Query) (err error) {
		rows, byteCount, err = query.ReadColdRows(keys)
		return err
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if byteCount > MaxColdRowBytes {
		return errColdRowsTooLarge
	}
	c.record = replica.AttachColdRows(c.record, rows)
	return nil
}

func hasIncrement(transaction ledger.Transaction) bool {
	return transaction.Contract == records.Name && records.HasIncrement(transaction.Payload)
}

func countPayloadBytes(transactions []ledger.Transaction) (byteCount int) {
	for _, transaction := range transactions {
		byteCount += len(transaction.Payload)
	}
	return byteCount
}

// attachBases returns a Request.Prepared in which increments carry the values of earlier puts. Without one, apply
// reads the put's entry, so a node with an archive refuses the increments whose values do not fit.
func attachBases(query *replica.Query, transactions []ledger.Transaction) (prepared []ledger.Transaction, err error) {
	prepared, byteCount := slices.Clone(transactions), countPayloadBytes(transactions)
	state, readEntry := query.GetState(records.Name), query.GetEntryFunc(contract.Private)
	for index := 0; index < len(prepared) && err == nil; index++ {
		switch original := transactions[index]; {
		case !hasIncrement(original):
		case byteCount <= maxIncrementRequestBytes && len(original.Payload) <= maxIncrementPayloadBytes:
			prepared[index].Payload, err = records.AttachBases(original.Payload, state, readEntry)
			byteCount += len(prepared[index].Payload) - len(original.Payload)
		case query.HasArchive():
			err = errBasesTooLarge
		}
	}
	return prepared, err
}

// Submit starts a request. It returns a refusal, or calls done exactly once: with the final response, with a pending
// one after timeout, or with a refusal. done may run on the apply goroutine, so it must not block or call the
// service. Submit copies what it keeps, and never waits for the archive.
func (s *Service) Submit(request Request, timeout time.Duration, done func(Response, error)) error {
	err := s.resolveAndSubmit(localContext, request, time.Now().Add(timeout), done)
	if !errors.Is(err, chain.ErrNeedsArchive) {
		return convertSizeError(err, &request)
	}
	if request.MaySplit {
		indexes := s.listArchiveReaders(request.Transactions)
		if len(indexes) > 0 && len(indexes) < len(request.Transactions) {
			return &SplitError{Indexes: indexes}
		}
	}
	return s.submitInBackground(request, timeout, done)
}

// SplitError refuses a request with MaySplit, so that its other transactions need not wait for the archive.
type SplitError struct {
	// Indexes are those of the transactions that need it.
	Indexes []int
}

func (e *SplitError) Error() string {
	return fmt.Sprintf("%d of the transactions must wait for the archive; send them as another request", len(e.Indexes))
}

// convertSizeError asks for a request to be halved, if it may be, when its attachments are too large.
func convertSizeError(err error, request *Request) error {
	count := len(request.Transactions)
	if !request.MaySplit || count == 1 || !errors.Is(err, errBasesTooLarge) && !errors.Is(err, errColdRowsTooLarge) {
		return err
	}
	split := &SplitError{}
	for index := count / 2; index < count; index++ {
		split.Indexes = append(split.Indexes, index)
	}
	return split
}

func (s *Service) listArchiveReaders(transactions []ledger.Transaction) (indexes []int) {
	for index := range transactions {
		one := transactions[index : index+1]
		keys := s.replica.ListColdKeys("", one)
		if keys.IsEmpty() && !hasIncrement(one[0]) {
			continue
		}
		err := s.replica.Query(localContext, func(query *replica.Query) error {
			_, _, rowErr := query.ReadColdRows(keys)
			_, baseErr := attachBases(query, one)
			return errors.Join(rowErr, baseErr)
		})
		if errors.Is(err, chain.ErrNeedsArchive) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (s *Service) submitInBackground(request Request, timeout time.Duration, done func(Response, error)) error {
	byteCount := int64(max(countPayloadBytes(request.Transactions), minArchiveWaitBytes))
	if s.archiveWaitBytes.Add(byteCount) > maxArchiveWaitBytes {
		s.archiveWaitBytes.Add(-byteCount)
		return fmt.Errorf("%w: too many requests wait for the archive", ErrUnavailable)
	}
	request.Transactions = CloneTransactions(request.Transactions)
	request.Prepared = CloneTransactions(request.Prepared)
	deadline := time.Now().Add(timeout)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), max(timeout, minArchiveTimeout))
		defer cancel()
		err := s.resolveAndSubmit(ctx, request, deadline, done)
		s.archiveWaitBytes.Add(-byteCount)
		if err != nil {
			done(Response{}, convertSizeError(err, &request))
		}
	}()
	return nil
}

// CloneTransactions returns a copy of transactions that shares no memory with them.
func CloneTransactions(transactions []ledger.Transaction) []ledger.Transaction {
	cloned := slices.Clone(transactions)
	for index := range cloned {
		cloned[index].Payload = bytes.Clone(cloned[index].Payload)
	}
	return cloned
}
