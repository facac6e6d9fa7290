package server

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// baseReadTimeout bounds how long a slow archive delays the later requests of the same stream.
	baseReadTimeout = time.Second
	// maxBaseBytes bounds what the bases add to one request. Without a base, each node reads the entry itself.
	maxBaseBytes = 1 << 20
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

// attachBases returns a service.Request.Prepared in which increments carry the values of earlier puts, so that apply
// does not wait for the archive. It returns nil if transactions have no increment.
func (a *ledgerAPI) attachBases(ctx context.Context, transactions []ledger.Transaction) ([]ledger.Transaction, error) {
	if !slices.ContainsFunc(transactions, hasIncrement) {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, baseReadTimeout)
	defer cancel()
	prepared := slices.Clone(transactions)
	err := a.service.Query(ctx, service.Consistency{}, func(query *replica.Query) (err error) {
		state, readEntry := query.GetState(records.Name), query.GetEntryFunc(contract.Private)
		for index, addedBytes := 0, 0; index < len(prepared) && addedBytes < maxBaseBytes && err == nil; index++ {
			if original := transactions[index]; hasIncrement(original) {
				prepared[index].Payload, err = records.AttachBases(original.Payload, state, readEntry)
				addedBytes += len(prepared[index].Payload) - len(original.Payload)
			}
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%w: it cannot read a record to increment: %s", service.ErrUnavailable, err.Error())
	}
	return prepared, nil
}
