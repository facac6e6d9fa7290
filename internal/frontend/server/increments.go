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
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// baseReadTimeout bounds each read, so that a hung archive does not delay the later requests of the same stream.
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

// attachBases makes the increments of request carry the values of earlier puts, so that apply waits for neither the
// archive nor a repair. It adds their size to memory.
func (a *ledgerAPI) attachBases(
	ctx context.Context, request *service.Request, timeout time.Duration, memory *admission.Reservation,
) error {
	if !slices.ContainsFunc(request.Transactions, hasIncrement) {
		return nil
	}
	getCall(ctx).releaseGateSlot() // Other clients must not wait for the archive.
	ctx, cancel := context.WithTimeout(ctx, max(timeout, baseReadTimeout))
	defer cancel()
	requestBytes := memory.GetBytes()
	var archived invalidTransactionsError
	err := a.service.Query(ctx, service.Consistency{}, func(query *replica.Query) (err error) {
		request.HasBases = true
		request.Prepared, err = records.AttachBases(request.Transactions, records.BaseSource{
			State: query.GetState(records.Name), IsEntryLocal: query.IsPrivateEntryLocal,
			ReadEntry: func(index uint64) (ledger.Entry, error) {
				return query.ReadPrivateEntryWithin(baseReadTimeout, index)
			},
			ReserveBytes: func(byteCount int) error { return memory.Resize(requestBytes + baseCopyCount*byteCount) },
		})
		if err != nil {
			archived = listArchivedIncrements(query, request.Transactions)
		}
		return err
	})
	switch {
	case err == nil || errors.Is(err, service.ErrOverloaded):
		return err
	case errors.Is(err, records.ErrIncrementsRefused):
		return fmt.Errorf("%w: %w", service.ErrInvalid, err)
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
