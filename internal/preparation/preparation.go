// Package preparation completes a client's custody operations on the node that receives them. It encrypts their
// details, and attaches what the contract cannot read itself: the proof of a corrected entry, and times from the
// history. A request's digest stays that of the client's own transactions, so any node can take a retry.
package preparation

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// sealingBytes is about what encryption adds to a payload.
	sealingBytes = 48
	// maxEncryptedRequestBytes ends the preparation of a request that the service would refuse. Each wrapped key takes an
	// HPKE encryption, so the node must not compute all of them first.
	maxEncryptedRequestBytes = service.MaxSharedRequestBytes + ledger.MaxEncryptionBytes
)

func newEncryptedSizeError(next *item) error {
	return fmt.Errorf("%w: transaction %d: with its encryption, the request exceeds its limit of %d bytes; split it",
		errEarlyRefusal, next.offset, maxEncryptedRequestBytes)
}

// Preparer submits requests through one node. It is safe for concurrent use once its exported fields are set.
type Preparer struct {
	// Lifetime ends the preparation of the requests that still wait.
	Lifetime context.Context
	Service  *service.Service
	Opener   *groupkey.Opener
	Queue    admission.ProcessorQueue
	// HasVersion1History means that the ledger began under rule version 1.
	HasVersion1History bool
	// HasHistoryBeforeVersion3 means that the ledger began under rule version 1 or 2.
	HasHistoryBeforeVersion3 bool

	sealer        groupkey.Sealer
	queue         requestQueue
	lists         waitLists
	workers       workerPool
	confirmations epochConfirmations
	adoption      adoption
	submitted     submittedContainers
	eventTimes    custody.EventTimeCache
	earliestTimes custody.EarliestTimeCache
	ownProposals  atomic.Pointer[custody.OwnProposals]

	reportAgreements atomic.Pointer[custody.ReportAgreementCache]

	// awaitedRequests holds the ids for which waitForOutcome runs.
	awaitedRequests   sync.Map
	disclosureBacklog atomic.Pointer[DisclosureBacklog]
	// heldDisclosures, unless nil, waits to share the batch of the next request.
	heldDisclosures atomic.Pointer[service.RequestGroup]
}

// item is one custody operation of a request.
type item struct {
	// offset is its index among the request's transactions.
	offset    int
	operation custody.Operation
	// namedCompany is operation.Company as the client has set it. The node can fill that field in as a condition.
	namedCompany string
	// readers are those that the state or the history adds.
	readers []string
	// audience holds the companies that have the event which the operation edits or discloses.
	audience []string
	// operator is the container's operator, or "" if the node has not read the container.
	operator string
	// omitsOperator means that the operation corrects an event from before that operator's time.
	omitsOperator bool
	// predictedCode is that of the rejection that the node has predicted, or empty.
	predictedCode string
	// isRejectionExpected means that the operation cannot commit, and so has only the readers that it names.
	isRejectionExpected bool
	// isPublicByDefault means that the node has made the correction public, because its event is.
	isPublicByDefault bool
	// isHolderMove means that the operation needs a confirmation unless the company has exclusive custody.
	isHolderMove bool
}

// Submit is service.Service.Submit for a request whose custody operations still have their details in plain text. It
// never waits. A request that needs the shared state is prepared in the background, and may then pass a refusal to
// done. Requests for one container keep their order.
func (p *Preparer) Submit(request service.Request, timeout time.Duration, done func(service.Response, error)) error {
	items := listItems(request.Transactions)
	mayWrite := p.Service.GetProgress().Keyring.Config.HasRuleVersion(findRequiredVersion(items))
	if len(items) == 0 && (mayWrite || !hasCustodyTransaction(request.Transactions)) {
		return p.Service.Submit(request, timeout, done)
	}
	now := time.Now()
	done = p.addMissedDisclosures(request.ID, items, now.Add(timeout), done)
	required := p.findRequirements(items, now)
	newBackgroundRequest := func() *backgroundRequest {
		request.Transactions = cloneTransactions(request.Transactions)
		r := &backgroundRequest{
			requirements: required, request: request, items: items, arrivalTime: now, timeout: timeout,
			responder: &responder{done: done},
		}
		if mayWrite && len(request.Transactions) > 1 && !request.HasLinkedWrites && !items[0].operation.Atomic.IsValid() {
			r.limitCheck = newLimitCheck()
		}
		r.deferral.checkTime = now.Add(min(r.getReadTimeout()/2, maxDeferralDelay))
		return r
	}
	p.adoptNewRequests()
	if p.queue.hasTurn(request.ID) {
		if r := newBackgroundRequest(); p.queue.addRepetition(r) {
			r.timers.startTimer(0, func() { p.lookUpRequest(r, func(bool) { p.startAnswerTimer(r, minReadTimeout) }) })
			return nil
		}
	}
	if !mayWrite {
		r := newBackgroundRequest()
		go p.lookUpRequest(r, func(isFinal bool) {
			if !isFinal {
				p.submitIfUpgraded(r)
			}
		})
		return nil
	}
	if (required.needsPresentKeys || required.needsPresentState || required.needsLease) && p.checkReaders(items) != nil {
		go p.submitIfReadersExist(newBackgroundRequest())
		return nil
	}
	entered, err := p.queue.enter(items, required != requirements{}, p.checkDelay, newBackgroundRequest)
	if err != nil {
		return err
	}
	if entered == nil {
		return p.sealAndSubmit(request, items, timeout, done)
	}
	p.startTurn(entered)
	return nil
}

// checkDelay refuses a request that would wait behind waitingBytes of others, if those are an overload.
func (p *Preparer) checkDelay(waitingBytes int) error {
	return cmp.Or(p.workers.checkDelay(), p.Service.CheckSharedDelay(waitingBytes))
}

// IsPreparing reports whether the request with id waits on this node to be submitted.
func (p *Preparer) IsPreparing(id string) bool { return p.queue.hasTurn(id) }

// listItems decodes the operations that need preparation. It leaves malformed payloads for the contract to reject.
func listItems(transactions []ledger.Transaction) (items []item) {
	for offset, transaction := range transactions {
		if transaction.Contract != custody.Name {
			continue
		}
		operation, err := custody.DecodeOperation(transaction.Payload)
		if err == nil && !operation.Envelope.IsPresent() {
			next := item{offset: offset, operation: operation, namedCompany: operation.Company}
			items = append(slices.Grow(items, len(transactions)-offset), next)
		}
	}
	return items
}

// checkReaders refuses a reader that the node's configuration lacks.
func (p *Preparer) checkReaders(items []item) error {
	config := p.Service.GetProgress().Keyring.Config
	for index := range items {
		for _, reader := range items[index].operation.Readers {
			if config.GetAnyMember(reader) == nil {
				return fmt.Errorf("%w: transaction %d: reader %.40q is not a member of the consortium",
					service.ErrInvalid, items[index].offset, reader)
			}
		}
	}
	return nil
}

func cloneTransactions(transactions []ledger.Transaction) []ledger.Transaction {
	cloned := slices.Clone(transactions)
	for index := range cloned {
		cloned[index].Payload = bytes.Clone(cloned[index].Payload)
	}
	return cloned
}

// sealRequest sets request.Prepared to the encodings of items, which it modifies.
func (p *Preparer) sealRequest(request *service.Request, items []item, isDryRun bool) (*groupkey.Request, error) {
	progress := p.Service.GetProgress()
	sealing := p.sealer.StartRequest(progress.Keyring, progress.Company, progress.Applied.Size)
	sealing.IsDryRun, request.Prepared = isDryRun, slices.Clone(request.Transactions)
	buffer := make([]byte, 0, ledger.CountPayloadBytes(request.Transactions)+sealingBytes*len(items))
	config := progress.Keyring.Config
	var readers []string
	for index := range items {
		next, start := &items[index], len(buffer)
		var err error
		if needsSealing(&next.operation) {
			readers = listReaders(readers[:0], progress.Company, config, next)
			p.requestDisclosures(next, config, readers)
			setReaderIDs(next, config, progress.Company, readers)
			if err = checkReaderCount(next, config, readers); err == nil {
				buffer, err = sealing.AppendSealed(buffer, next.offset, &next.operation, readers)
			}
		} else {
			setReaderIDs(next, config, progress.Company, next.operation.Readers)
			next.operation.Readers, next.operation.Visibility = nil, custody.VisibilityInvolved
			buffer, err = next.operation.Append(buffer)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: transaction %d: %w", service.ErrInvalid, next.offset, err)
		}
		if len(buffer) > maxEncryptedRequestBytes {
			return nil, newEncryptedSizeError(next)
		}
		request.Prepared[next.offset].Payload = buffer[start:]
	}
	return sealing, nil
}

func (p *Preparer) sealAndSubmit(
	request service.Request, items []item, timeout time.Duration, done func(service.Response, error),
) error {
	if err := p.checkReaders(items); err != nil {
		return err
	}
	sealedIndex := slices.IndexFunc(items, func(next item) bool { return needsSealing(&next.operation) })
	sealing, err := p.sealRequest(&request, items, false)
	if err != nil {
		return err
	}
	if sealedIndex >= 0 {
		offset := items[sealedIndex].offset
		done = p.addLeaseRenewal(offset, request.Prepared[offset].Payload, done)
	}
	if held := p.heldDisclosures.Swap(nil); held != nil {
		request.Group = cmp.Or(request.Group, held)
		defer p.Service.ReleaseGroup(held)
	}
	if !sealing.CarriesGrants() {
		return p.submitAndTrack(request, items, timeout, done)
	}
	return p.submitAndTrack(request, items, timeout, func(response service.Response, err error) {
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
