package preparation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
)

// ConfirmState returns once the node has applied a batch that it sent after since, and so every entry that the
// consortium had committed by then, and every request that the node had submitted.
func (p *Preparer) ConfirmState(ctx context.Context, since time.Time) error {
	joined := p.confirmations.joinConfirmation(since, p)
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// sendConfirmation implements confirmationSender.
func (p *Preparer) sendConfirmation() (hasStableReaders bool, err error) {
	// One id serves all attempts, so they queue one batch.
	request := p.Service.NewEmptyRequest()
	for response := (service.Response{IsPending: true}); response.IsPending && err == nil; {
		if err = p.Lifetime.Err(); err == nil {
			response, err = p.Service.SubmitAndWait(p.Lifetime, request, service.CertificateTimeout)
		}
		if errors.Is(err, service.ErrRequestExpired) { // A client would take that error for its own id's.
			request, response.IsPending, err = p.Service.NewEmptyRequest(), true, nil
		}
	}
	return err == nil && p.hasStableReaders(), err
}

// hasStableReaders reports whether no proposal that is near its enactment changes an encryption key or a prefix.
func (p *Preparer) hasStableReaders() (isStable bool) {
	err := p.Service.Query(p.Lifetime, service.Consistency{}, func(query *replica.Query) (err error) {
		config := p.Service.GetProgress().Keyring.Config
		var proposals []governance.Proposal
		if governance.HasOpenProposals(query.GetState(governance.Name), config) {
			proposals, err = governance.ListProposals(query.GetScan(governance.Name), config.Epoch)
		}
		// No f companies can thus slow down the others' writes.
		isImminent := func(proposal governance.Proposal) bool {
			return len(proposal.Approvers) > config.FaultCount && proposal.Change.ChangesReaders(config)
		}
		isStable = !slices.ContainsFunc(proposals, isImminent) && query.GetProgress().Keyring.Config == config
		return err
	})
	return isStable && err == nil
}

// useLease reports whether the node's encryption keys are current at now without a further confirmation.
func (p *Preparer) useLease(now time.Time) bool { return p.confirmations.useLease(now, p) }
