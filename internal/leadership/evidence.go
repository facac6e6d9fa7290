package leadership

import (
	"context"
	"errors"
	"time"

	"github.com/google/uuid"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	evidenceTimeout       = time.Minute
	evidenceRetryInterval = time.Second
)

// SubmitEvidence commits proof to the shared chain, unless the chain holds
// evidence against that key already. It retries until ctx ends.
func SubmitEvidence(ctx context.Context, target *service.Service, proof consortium.Evidence) {
	request := service.Request{
		ID:           uuid.NewString(),
		Transactions: []ledger.Transaction{{Contract: evidence.Name, Payload: proof.Encode()}},
	}
	for {
		isSettled := false
		err := target.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
			isSettled = evidence.IsRecorded(query.GetState(evidence.Name), query.GetProgress().Keyring.Config, proof.Company)
			return nil
		})
		if err == nil && !isSettled {
			var response service.Response
			response, err = target.SubmitAndWait(ctx, request, evidenceTimeout)
			isSettled = err == nil && !response.IsPending
		}
		if isSettled || errors.Is(err, service.ErrInvalid) {
			return
		}
		if !timing.Sleep(ctx, evidenceRetryInterval) {
			return
		}
	}
}
