package preparation

import (
	"context"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

// maxVoterWindowLength limits the requests that one background task of a voter has in flight. A participant has one,
// since its quota has few batches.
const maxVoterWindowLength = 8

// requestWindow holds the results of a background task's requests that are in flight, oldest first.
type requestWindow []chan error

// waitForRequests returns once at most maxLength requests are in flight, or with the first failure. If ctx ends, it
// keeps the remaining requests.
func (w *requestWindow) waitForRequests(ctx context.Context, maxLength int) error {
	for len(*w) > maxLength {
		select {
		case err := <-(*w)[0]:
			if *w = (*w)[1:]; err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (p *Preparer) isParticipant() bool {
	progress := p.Service.GetProgress()
	return replica.NeedsRelay(progress.Keyring.Config, progress.Company)
}

// submitInWindow submits transactions, which need no preparation, and adds the request to window. It returns once that
// has room for another request. group may be nil.
func (p *Preparer) submitInWindow(
	window *requestWindow, transactions []ledger.Transaction, group *service.RequestGroup,
) error {
	result := make(chan error, 1)
	done := func(response service.Response, err error) {
		if response.IsPending {
			err = errNoOutcome
		}
		result <- err
	}
	// A disclosure without a key is the same in every attempt, but the id is new.
	request := service.Request{ID: p.Service.NewRequestID(), Transactions: transactions, Group: group}
	done = p.addLeaseRenewal(0, transactions[0].Payload, done)
	if err := p.Service.Submit(request, minDeliveryTimeout, done); err != nil {
		return err
	}
	if *window = append(*window, result); p.isParticipant() {
		return window.waitForRequests(p.Lifetime, 0)
	}
	return window.waitForRequests(p.Lifetime, maxVoterWindowLength-1)
}
