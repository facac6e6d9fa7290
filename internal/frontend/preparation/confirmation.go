package preparation

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
)

// leaseRenewalAge is the age from which a request renews the lease in the background.
const leaseRenewalAge = groupkey.KeyLease / 3

// epochConfirmations lets concurrent requests share the empty batches that show the consortium's current state.
type epochConfirmations struct {
	mutex sync.Mutex
	// next is the confirmation whose batch has not been sent yet, and last the one sent last unless it failed. Either
	// may be nil.
	next, last *confirmation
	// sendMutex is held while a batch is in flight.
	sendMutex sync.Mutex
	// leaseStart is the sendTime of the last confirmation that showed no imminent change of readers or keys.
	leaseStart atomic.Pointer[time.Time]
	// clockLead is nil until the shared time has stayed behind this node's clock.
	clockLead atomic.Pointer[clockLead]
}

type confirmation struct {
	sendTime time.Time
	// done is closed once err is set.
	done chan struct{}
	err  error
}

// ConfirmState returns once the node has applied a batch that it sent after since, and so every entry that the
// consortium had committed by then, and every request that the node had submitted.
func (p *Preparer) ConfirmState(ctx context.Context, since time.Time) error {
	joined := p.joinConfirmation(since)
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *Preparer) joinConfirmation(since time.Time) *confirmation {
	c := &p.confirmations
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.last != nil && c.last.sendTime.After(since) {
		return c.last
	}
	if c.next == nil {
		c.next = &confirmation{done: make(chan struct{})}
		go p.sendConfirmation(c.next)
	}
	return c.next
}

func (p *Preparer) sendConfirmation(sent *confirmation) {
	c := &p.confirmations
	c.sendMutex.Lock()
	defer c.sendMutex.Unlock()
	defer close(sent.done)
	c.mutex.Lock()
	c.next, c.last, sent.sendTime = nil, sent, time.Now()
	c.mutex.Unlock()
	// One id serves all attempts, so an outage queues one batch.
	request := p.Service.NewEmptyRequest()
	for response := (service.Response{IsPending: true}); response.IsPending && sent.err == nil; {
		if sent.err = p.Lifetime.Err(); sent.err == nil {
			response, sent.err = p.Service.SubmitAndWait(p.Lifetime, request, service.CertificateTimeout)
		}
		if errors.Is(sent.err, service.ErrRequestExpired) { // A client would take that error for its own id's.
			request, response.IsPending, sent.err = p.Service.NewEmptyRequest(), true, nil
		}
	}
	if sent.err != nil {
		c.mutex.Lock()
		c.last = nil
		c.mutex.Unlock()
	} else if p.hasStableReaders() {
		c.leaseStart.Store(&sent.sendTime)
	}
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
func (p *Preparer) useLease(now time.Time) bool {
	start := p.confirmations.leaseStart.Load()
	if start == nil || now.Sub(*start) >= groupkey.KeyLease {
		return false
	}
	if now.Sub(*start) > leaseRenewalAge {
		p.joinConfirmation(now.Add(-leaseRenewalAge))
	}
	return true
}
