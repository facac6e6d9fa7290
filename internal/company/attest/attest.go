// Package attest makes the statements that a company owes the shared chain without an operator's command: that it is
// ready for an approved change of the configuration, and what digest its shared state has.
package attest

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/google/uuid"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// pollInterval separates two reads of the contracts' state.
	pollInterval = 100 * time.Millisecond
	// retryInterval separates two attempts at the same statement.
	retryInterval = time.Second
	submitTimeout = time.Minute
)

// submitTransaction submits one transaction under one request id until it has an outcome or ctx ends, so that a
// stalled consortium does not make copies of it pile up. A rejection is an error.
func submitTransaction(ctx context.Context, target *service.Service, contractName string, payload []byte) error {
	id, err := uuid.NewV7()
	if err != nil {
		return err
	}
	request := service.Request{
		ID: id.String(), Transactions: []ledger.Transaction{{Contract: contractName, Payload: payload}},
		IsStateClaim: contractName == commitment.Name,
	}
	for {
		response, err := target.SubmitAndWait(ctx, request, submitTimeout)
		switch {
		case err != nil && !errors.Is(err, service.ErrUnavailable) && !errors.Is(err, service.ErrOverloaded):
			return err
		case err == nil && !response.IsPending:
			if outcome := response.Outcomes[0]; !outcome.IsCommitted() {
				return fmt.Errorf("rejected as %s: %s", outcome.Code, outcome.Reason)
			}
			return nil
		case !timing.Sleep(ctx, retryInterval):
			return ctx.Err()
		}
	}
}
