package service

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/google/uuid"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	statementRetryInterval = time.Second
	statementTimeout       = time.Minute
)

// SubmitStatement submits a transaction that the company owes the shared chain without an operator's command. It uses
// one request id until the transaction has an outcome or ctx ends, so that a stalled consortium does not make copies of
// it pile up. A rejection is an error.
func (s *Service) SubmitStatement(ctx context.Context, contractName string, payload []byte) error {
	id, err := uuid.NewV7()
	if err != nil {
		return err
	}
	request := Request{
		ID: id.String(), Transactions: []ledger.Transaction{{Contract: contractName, Payload: payload}},
		IsStateClaim: contractName == commitment.Name,
	}
	for {
		response, err := s.SubmitAndWait(ctx, request, statementTimeout)
		switch {
		case err != nil && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrOverloaded):
			return err
		case err == nil && !response.IsPending:
			if outcome := response.Outcomes[0]; !outcome.IsCommitted() {
				return fmt.Errorf("rejected as %s: %s", outcome.Code, outcome.Reason)
			}
			return nil
		case !timing.Sleep(ctx, statementRetryInterval):
			return ctx.Err()
		}
	}
}
