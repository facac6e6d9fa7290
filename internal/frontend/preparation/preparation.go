// Package preparation completes a client's custody operations on the node that receives them. It encrypts their
// details, and attaches what the contract cannot read itself: the proof of a corrected entry, and times from the
// history. A request's digest stays that of the client's own transactions, so any node can take a retry.
package preparation

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/ledger"
)

// sealingBytes is about what encryption adds to a payload.
const sealingBytes = 48

// Preparer submits requests through one node. It is safe for concurrent use once its exported fields are set.
type Preparer struct {
	Service *service.Service
	Opener  *groupkey.Opener
	// HasVersion1History means that the ledger began under rule version 1.
	HasVersion1History bool

	sealer   groupkey.Sealer
	deferred deferredRequests
}

// item is one custody operation of a request.
type item struct {
	// offset is its index among the request's transactions.
	offset    int
	operation custody.Operation
	// readers are those that the state or the history adds.
	readers []string
}

// Submit is service.Service.Submit for a request whose custody operations still have their details in plain text. It
// never waits. A request that needs the shared state is prepared in the background, and may then pass a refusal to
// done. Requests for one container keep their order.
func (p *Preparer) Submit(request service.Request, timeout time.Duration, done func(service.Response, error)) error {
	items, err := listItems(p.Service.GetProgress().Keyring.Config, request.Transactions)
	if err != nil {
		return fmt.Errorf("%w: %w", service.ErrInvalid, err)
	}
	if len(items) == 0 {
		return p.Service.Submit(request, timeout, done)
	}
	now := time.Now()
	needsState := slices.ContainsFunc(items, func(next item) bool { return p.needsState(&next.operation, now) })
	turn, err := p.deferred.enter(items, request.Transactions, needsState)
	if err != nil {
		return err
	}
	if turn == nil {
		return p.sealAndSubmit(request, items, timeout, done)
	}
	request.Transactions = cloneTransactions(request.Transactions)
	go func() {
		defer p.deferred.leave(turn)
		turn.waitForPredecessors()
		err := p.readState(items, now, timeout)
		if err == nil {
			err = p.sealAndSubmit(request, items, timeout-time.Since(now), done)
		}
		if err != nil {
			done(service.Response{}, err)
		}
	}()
	return nil
}

// listItems decodes the operations that need preparation. It leaves malformed payloads for the contract to reject.
func listItems(config *consortium.Config, transactions []ledger.Transaction) (items []item, err error) {
	for offset, transaction := range transactions {
		if transaction.Contract != custody.Name {
			continue
		}
		if !config.HasRuleVersion(consortium.RuleVersion2) {
			if custody.NeedsRuleVersion2(transaction.Payload) {
				return nil, fmt.Errorf("transaction %d has an operation or a field of rule version 2, but epoch %d "+
					"runs rule version 1", offset, config.Epoch)
			}
			continue
		}
		operation, err := custody.DecodeOperation(transaction.Payload)
		if err != nil || operation.Envelope.IsPresent() {
			continue
		}
		for _, reader := range operation.Readers {
			if config.GetAnyMember(reader) == nil {
				return nil, fmt.Errorf("transaction %d: reader %.40q is not a member of the consortium", offset, reader)
			}
		}
		items = append(slices.Grow(items, len(transactions)-offset), item{offset: offset, operation: operation})
	}
	return items, nil
}

func cloneTransactions(transactions []ledger.Transaction) []ledger.Transaction {
	cloned := slices.Clone(transactions)
	for index := range cloned {
		cloned[index].Payload = bytes.Clone(cloned[index].Payload)
	}
	return cloned
}

func needsSealing(operation *custody.Operation) bool {
	return operation.Event.HasDetails() && operation.Visibility != custody.VisibilityPublic
}

// listReaders appends the members that can read the details of next to readers.
func listReaders(readers []string, progress *replica.Progress, next *item) []string {
	operation, config := &next.operation, progress.Keyring.Config
	readers = append(append(readers, progress.Company, operation.Company), next.readers...)
	if operation.Visibility == custody.VisibilityInvolved {
		readers = append(readers, custody.FindPrefixOwner(config, operation.Container))
	}
	readers = append(readers, operation.Readers...)
	return slices.DeleteFunc(readers, func(name string) bool { return config.GetAnyMember(name) == nil })
}

func (p *Preparer) sealAndSubmit(
	request service.Request, items []item, timeout time.Duration, done func(service.Response, error),
) error {
	progress := p.Service.GetProgress()
	sealing := p.sealer.StartRequest(progress.Keyring, progress.Company, progress.Applied.Size)
	request.Prepared = slices.Clone(request.Transactions)
	buffer := make([]byte, 0, countPayloadBytes(request.Transactions)+sealingBytes*len(items))
	var readers []string
	for index := range items {
		next, start := &items[index], len(buffer)
		var err error
		if needsSealing(&next.operation) {
			readers = listReaders(readers[:0], progress, next)
			buffer, err = sealing.AppendSealed(buffer, next.offset, &next.operation, readers)
		} else {
			next.operation.Readers, next.operation.Visibility = nil, custody.VisibilityInvolved
			buffer, err = next.operation.Append(buffer)
		}
		if err != nil {
			return fmt.Errorf("%w: transaction %d: %w", service.ErrInvalid, next.offset, err)
		}
		request.Prepared[next.offset].Payload = buffer[start:]
	}
	if !sealing.CarriesGrants() {
		return p.Service.Submit(request, timeout, done)
	}
	return p.Service.Submit(request, timeout, func(response service.Response, err error) {
		if err == nil && !response.IsPending {
			go p.confirmGrants(sealing, response.First.Index)
		}
		done(response, err)
	})
}

func (p *Preparer) confirmGrants(sealing *groupkey.Request, firstIndex uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), service.CertificateTimeout)
	defer cancel()
	// After a failure, the next request carries the grants again.
	_ = p.Service.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
		sealing.ConfirmGrants(query.GetEntryFunc(contract.Shared), firstIndex)
		return nil
	})
}
