// Package attest makes the statements that a company owes the shared chain without an operator's command: that it is
// ready for an approved change of the configuration, and what digest its shared state has.
package attest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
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
	return submitWithID(ctx, target, id, contractName, payload)
}

// submitClaim uses a request id that every node derives from claim, so that a new leader does not repeat the claim
// that its predecessor has queued. If that id has expired or was rejected, it uses a new one.
func submitClaim(ctx context.Context, target *service.Service, claim commitment.Claim) error {
	err := submitWithID(ctx, target, deriveClaimID(claim), commitment.Name, claim.Encode())
	if err == nil || ctx.Err() != nil {
		return err
	}
	return submitTransaction(ctx, target, commitment.Name, claim.Encode())
}

// deriveClaimID returns a UUIDv7 with the time of claim, because any other id of a shared request never expires.
func deriveClaimID(claim commitment.Claim) (id uuid.UUID) {
	const version, variant = 7 << 12, 1 << 63
	digest := sha256.Sum256(claim.Encode())
	binary.BigEndian.PutUint64(id[:], uint64(claim.Time)<<16|version)
	binary.BigEndian.PutUint64(id[8:], binary.BigEndian.Uint64(digest[:])>>2|variant)
	return id
}

func submitWithID(
	ctx context.Context, target *service.Service, id uuid.UUID, contractName string, payload []byte,
) error {
	request := service.Request{
		ID: id.String(), Transactions: []ledger.Transaction{{Contract: contractName, Payload: payload}},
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
