package preparation

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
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

// addLeaseRenewal returns done, for a request whose transaction at offset has the newly encrypted payload.
// If that payload commits, its batch was created after now, and so confirms the keys as an empty batch would. Another
// attempt of the request may have committed at any earlier time.
func (p *Preparer) addLeaseRenewal(
	offset int, payload []byte, done func(service.Response, error),
) func(service.Response, error) {
	sendTime := time.Now()
	if !p.confirmations.selectRenewal(sendTime) {
		return done
	}
	payload = bytes.Clone(payload)
	return func(response service.Response, err error) {
		if err == nil && !response.IsPending && response.First.IsShared() {
			go p.renewLease(sendTime, response.First.Index+uint64(offset), payload)
		}
		done(response, err)
	}
}

// renewLease starts the lease at sendTime if the shared entry at index has payload.
func (p *Preparer) renewLease(sendTime time.Time, index uint64, payload []byte) {
	var entry ledger.Entry
	err := p.Service.Query(p.Lifetime, service.Consistency{}, func(query *replica.Query) (err error) {
		entry, err = query.GetEntry(contract.Shared, index)
		return err
	})
	if err == nil && bytes.Equal(entry.Transaction.Payload, payload) && p.hasStableReaders() {
		p.confirmations.extendLease(sendTime)
	}
}
