package server

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// baseReadTimeout bounds each read, so that a hung archive counts as one that is down.
	baseReadTimeout = time.Second
	// baseCopyCount is how often a base is in memory at once: by itself, in its payload and in the request's record.
	baseCopyCount = 3
)

func parseIncrement(increment *nerovav1.Increment) records.Increment {
	parsed := records.Increment{
		Key: increment.Key, Field: increment.Field, By: increment.By, Min: math.MinInt64, Max: math.MaxInt64,
	}
	if increment.Min != nil {
		parsed.Min = *increment.Min
	}
	if increment.Max != nil {
		parsed.Max = *increment.Max
	}
	return parsed
}

func describeIncrement(increment records.Increment) *nerovav1.Increment {
	described := &nerovav1.Increment{Key: increment.Key, Field: increment.Field, By: increment.By}
	if increment.Min != math.MinInt64 {
		described.Min = &increment.Min
	}
	if increment.Max != math.MaxInt64 {
		described.Max = &increment.Max
	}
	return described
}

func hasIncrement(transaction ledger.Transaction) bool {
	return transaction.Contract == records.Name && records.HasIncrement(transaction.Payload)
}

// submitWithBases submits request, after attachBases if it has an increment. It never waits for the archive, because a
// client takes a stream that is blocked for a failed node.
func (a *ledgerAPI) submitWithBases(
	ctx context.Context, request service.Request, timeout time.Duration, memory *admission.Reservation,
	done func(service.Response, error),
) error {
	if !slices.ContainsFunc(request.Transactions, hasIncrement) {
		return a.preparer.Submit(request, timeout, done)
	}
	getCall(ctx).releaseGateSlot() // Other clients must not wait for the disk.
	attachAndSubmit := func(ctx context.Context, request service.Request) error {
		if err := a.attachBases(ctx, &request, timeout, memory); err != nil {
			return err
		}
		return a.preparer.Submit(request, timeout, done)
	}
	requestBytes := memory.GetBytes()
	if err := attachAndSubmit(cold.ForbidRequests(ctx), request); !errors.Is(err, cold.ErrNeedsArchive) {
		return err
	}
	if err := memory.Resize(requestBytes); err != nil {
		return err
	}
	request.Transactions = service.CloneTransactions(request.Transactions)
	go func() {
		if err := attachAndSubmit(context.Background(), request); err != nil {
			a.service.AnswerRefused(request, err, timeout, done)
		}
	}()
	return nil
}

// attachBases makes the increments of request carry the values of earlier puts, so that apply waits for neither the
// archive nor a repair. It adds their size to memory.
func (a *ledgerAPI) attachBases(
	ctx context.Context, request *service.Request, timeout time.Duration, memory *admission.Reservation,
) error {
	ctx, cancel := context.WithTimeout(ctx, max(timeout, baseReadTimeout))
	defer cancel()
	requestBytes := memory.GetBytes()
	var archived invalidTransactionsError
	err := a.service.Query(ctx, service.Consistency{}, func(query *replica.Query) (err error) {
		request.HasBases = true
		request.Prepared, err = records.AttachBases(request.Transactions, records.BaseSource{
			State: query.GetState(records.Name), IsEntryLocal: query.IsPrivateEntryLocal,
			ReadEntry: func(index uint64) (ledger.Entry, error) {
				if isLocal, _ := query.IsPrivateEntryLocal(index); !isLocal && cold.ForbidsRequests(ctx) {
					return ledger.Entry{}, cold.ErrNeedsArchive
				}
				return query.ReadPrivateEntryWithin(baseReadTimeout, index)
			},
			ReserveBytes: func(byteCount int) error { return memory.Resize(requestBytes + baseCopyCount*byteCount) },
		})
		if err != nil && !errors.Is(err, cold.ErrUnavailable) {
			archived = listArchivedIncrements(query, request.Transactions)
		}
		return err
	})
	switch {
	case err == nil || errors.Is(err, service.ErrOverloaded) || errors.Is(err, cold.ErrNeedsArchive):
		return err
	case errors.Is(err, records.ErrIncrementsRefused):
		return fmt.Errorf("%w: %w", service.ErrInvalid, err)
	case errors.Is(err, cold.ErrUnavailable):
		return a.service.ListArchiveReaders(request, fmt.Errorf("%w: %w", service.ErrUnavailable, err))
	case len(archived) > 0:
		for _, invalid := range archived {
			invalid.Message = fmt.Sprintf("%v: it cannot read a record to increment: %.200s", service.ErrUnavailable, err)
		}
		return recodedError{archived, codes.Unavailable}
	}
	return fmt.Errorf("%w: it cannot read a record to increment: %s", service.ErrUnavailable, err.Error())
}

// listArchivedIncrements names the transactions that need a value from the archive, so that a client can send the rest
// of an automatic batch without them. It reads no entry.
func listArchivedIncrements(
	query *replica.Query, transactions []ledger.Transaction,
) (archived invalidTransactionsError) {
	for index := range transactions {
		// AttachBases asks for the oldest entry first, and stops at the error.
		checkEntry := func(entryIndex uint64) (ledger.Entry, error) {
			if isLocal, err := query.IsPrivateEntryLocal(entryIndex); err == nil && !isLocal {
				archived = append(archived, &nerovav1.InvalidTransaction{Index: uint32(index)})
			}
			return ledger.Entry{}, context.Canceled
		}
		_, _ = records.AttachBases(transactions[index:index+1],
			records.BaseSource{State: query.GetState(records.Name), ReadEntry: checkEntry})
	}
	return archived
}
