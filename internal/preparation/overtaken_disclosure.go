package preparation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

// An acceptance can overtake the disclosure of its offer, and under rule version 4 a disclosure and a default
// correction could overtake each other. The sender of the later one discloses the missed entry to the recipient before
// it answers its client, also when that repeats the request.

// mayMissRecipient reports whether operation is a disclosure, or a correction for the readers of its event.
func mayMissRecipient(operation *custody.Operation) bool {
	return (operation.Kind == custody.KindDisclose && operation.ReaderRole == 0 && len(operation.DisclosedKeys) == 0) ||
		(operation.Kind == custody.KindCorrect && needsSealing(operation) && !operation.Reverse &&
			operation.Visibility == custody.VisibilityInvolved)
}

// addMissedDisclosures returns a function that calls done once the request with id, which has items, needs no further
// disclosure, or at deadline. It keeps following a request that is answered as pending.
func (p *Preparer) addMissedDisclosures(
	id string, items []item, deadline time.Time, done func(service.Response, error),
) func(service.Response, error) {
	var offsets []int
	for index := range items {
		if mayMissRecipient(&items[index].operation) {
			offsets = append(offsets, items[index].offset)
		}
	}
	if len(offsets) == 0 || !p.mayWriteCustody() {
		return done
	}
	return func(response service.Response, err error) {
		client := &responder{done: done}
		answer := func() { client.answer(response, err) }
		if err != nil || response.IsPending {
			answer()
		}
		if err != nil {
			return
		}
		go func() {
			defer answer()
			defer time.AfterFunc(time.Until(deadline), answer).Stop()
			if final, isFinal := p.waitForOutcome(id, response); isFinal {
				p.sendMissedDisclosures(final, offsets)
			}
		}()
	}
}

// waitForOutcome returns response or, if that is pending, the later outcome of the request with id. It gives up if the
// request is refused, or if another attempt waits for it already.
func (p *Preparer) waitForOutcome(id string, response service.Response) (_ service.Response, isFinal bool) {
	if !response.IsPending {
		return response, true
	}
	if _, isAwaited := p.awaitedRequests.LoadOrStore(id, true); isAwaited {
		return response, false
	}
	defer p.awaitedRequests.Delete(id)
	// A batch that is sent after the request has left the node follows it, however long an outage lasts.
	for p.IsPreparing(id) {
		if !timing.Sleep(p.Lifetime, retryInterval) {
			return response, false
		}
	}
	leaveTime := time.Now()
	return pollUntilFinal(p.Lifetime, func() (service.Response, error) {
		if err := p.ConfirmState(p.Lifetime, leaveTime); err != nil {
			return service.Response{}, err
		}
		return p.Service.GetRequest(p.Lifetime, id, service.Consistency{})
	})
}

// pollUntilFinal calls getResponse while the request is pending, as it is until its certificate, or the node is
// unavailable. It gives up after any other error, and when ctx ends.
func pollUntilFinal(
	ctx context.Context, getResponse func() (service.Response, error),
) (response service.Response, isFinal bool) {
	_ = retryTransientFailures(ctx, func() (err error) {
		response, err = getResponse()
		if isFinal = err == nil && !response.IsPending; !isFinal && (err == nil || errors.Is(err, service.ErrUnavailable)) {
			return errNoOutcome
		}
		return nil
	})
	return response, isFinal
}

// sendMissedDisclosures sends the disclosures that the transactions at offsets of the final response have missed. Other
// disclosures can overtake those too, so it goes on until it adds no reader.
func (p *Preparer) sendMissedDisclosures(response service.Response, offsets []int) {
	for hasCommit := true; hasCommit; {
		hasCommit = p.runDisclosureRound(response, offsets)
	}
}

// runDisclosureRound sends the disclosures that are missing now, and reports whether one has committed.
func (p *Preparer) runDisclosureRound(response service.Response, offsets []int) (hasCommit bool) {
	err := retryTransientFailures(p.Lifetime, func() error {
		transactions, err := p.listMissedDisclosures(p.Lifetime, response, offsets)
		if hasCommit = false; err == nil && len(transactions) > 0 {
			hasCommit, err = p.submitMissedDisclosures(transactions)
		}
		return err
	})
	return hasCommit && err == nil
}

// retryTransientFailures calls attempt until it succeeds or fails permanently, or until ctx ends. Nothing else would
// send a missed disclosure, so there is no time limit.
func retryTransientFailures(ctx context.Context, attempt func() error) error {
	for interval := retryInterval; ; interval = min(2*interval, disclosureRetryInterval) {
		err := attempt()
		isPermanent := errors.Is(err, service.ErrInvalid) || errors.Is(err, custody.ErrForecastTooLong) ||
			errors.Is(err, custody.ErrHistoryTooLong)
		if err == nil || isPermanent || !timing.Sleep(ctx, interval) {
			return err
		}
	}
}

// submitMissedDisclosures submits transactions, in requests that a participant can send too. It reports whether one has
// committed, once queries see that. It waits for the outcomes, however long an outage lasts.
func (p *Preparer) submitMissedDisclosures(transactions []ledger.Transaction) (bool, error) {
	var committedSize uint64
	for chunk := range slices.Chunk(transactions, p.getDisclosureChunkLength(transactions)) {
		request := service.Request{ID: p.Service.NewRequestID(), Transactions: chunk}
		var response service.Response
		result := make(chan error, 1)
		err := p.Submit(request, minDeliveryTimeout, func(answer service.Response, err error) {
			response = answer
			result <- err
		})
		if err == nil {
			err = <-result
		}
		if err != nil {
			return false, err
		}
		response, isFinal := p.waitForOutcome(request.ID, response)
		if isFinal && slices.ContainsFunc(response.Outcomes, contract.Outcome.IsCommitted) {
			committedSize = response.First.Index + uint64(len(chunk))
		}
	}
	return committedSize > 0, p.Service.WaitForCertifiedSize(p.Lifetime, committedSize)
}

func (p *Preparer) listMissedDisclosures(
	ctx context.Context, response service.Response, offsets []int,
) (transactions []ledger.Transaction, err error) {
	if err := p.Service.WaitForCertifiedSize(ctx, response.First.Index+uint64(offsets[len(offsets)-1])+1); err != nil {
		return nil, err
	}
	held := p.acquireSlot()
	defer held.Unlock()
	err = p.Service.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
		query.ReleaseDuringWaits(held)
		source := custodyquery.NewSource(query, p.Opener)
		reader := &pass{Preparer: p, query: query, source: source, forecast: source.NewForecast()}
		for _, offset := range offsets {
			if !response.Outcomes[offset].IsCommitted() {
				continue
			}
			missed, err := reader.findMissedDisclosures(response.First.Index + uint64(offset))
			if err != nil {
				return err
			}
			for _, disclosure := range missed {
				payload, err := disclosure.Encode()
				if err != nil {
					return err
				}
				transactions = append(transactions, ledger.Transaction{Contract: custody.Name, Payload: payload})
			}
		}
		return nil
	})
	return transactions, err
}

// findMissedDisclosures returns the disclosures that the company's committed correction or disclosure at index lacks,
// because of the entries before it, and those that its recipients have lacked in turn.
func (p *pass) findMissedDisclosures(index uint64) (missed []custody.Operation, _ error) {
	stored, err := p.forecast.ReadEntry(index)
	if err != nil {
		return nil, err
	}
	own, err := custody.DecodeHistoryEntry(index, &stored)
	if err != nil {
		return nil, err
	}
	container, _, err := p.source.GetContainer(own.Operation.Container)
	if err != nil {
		return nil, err
	}
	entries, recipients, err := p.listExpectedReaders(container, &own)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if entry.Access != custody.AccessDecrypted {
			continue
		}
		superseded, err := p.forecast.ReadSupersessions(&container, []uint64{entry.Index})
		if err != nil {
			return nil, err
		}
		if len(superseded) > 0 {
			continue // Only a client can ask for superseded details.
		}
		readers, err := p.listEntryReaders(&container, &entry)
		if err != nil {
			return nil, err
		}
		allRecipients, err := p.appendChainedRecipients(recipients, container, &entry, own.Index)
		if err != nil {
			return nil, err
		}
		for _, recipient := range allRecipients {
			if slices.Contains(readers, recipient) {
				continue
			}
			next := item{operation: custody.Operation{
				Kind: custody.KindDisclose, Container: container.Number, Company: recipient,
			}}
			next.operation.SetDefaultReference(p.forecast.Clock.Config, entry.Index)
			// Without keys, prepareDisclosure would add those of the corrections that have followed own.
			if next.operation.DisclosedKeys, err = p.wrapEntryKeys(&next, []custody.HistoryEntry{entry}); err != nil {
				return nil, err
			}
			missed = append(missed, next.operation)
		}
	}
	return missed, nil
}

// listExpectedReaders returns entries that each of readers must be able to read after the correction or disclosure own.
// The result depends only on the entries before own, so it is the same for every repetition of the request.
func (p *pass) listExpectedReaders(
	container custody.Container, own *custody.HistoryEntry,
) (entries []custody.HistoryEntry, readers []string, _ error) {
	container.LastIndex = own.Output.PreviousIndex
	if own.Operation.Kind == custody.KindDisclose {
		entries, err := p.listDisclosableEntries(&container, own)
		return entries, []string{own.Operation.Company}, err
	}
	target, err := p.forecast.GetEntry(container.Number, own.Output.Reference)
	if err != nil {
		return nil, nil, err
	}
	sources, err := p.forecast.ReadCorrectedSources(&container, &target, &own.Operation)
	if err != nil {
		return nil, nil, err
	}
	if readers, _, err = p.listEventReaders(&container, sources.Entries); err != nil {
		return nil, nil, err
	}
	correction, err := p.forecast.GetEntry(container.Number, own.Index)
	return []custody.HistoryEntry{correction}, readers, err
}

// listDisclosableEntries returns the sources of the event of disclosure that its sender reads in the state container.
func (p *pass) listDisclosableEntries(
	container *custody.Container, disclosure *custody.HistoryEntry,
) (entries []custody.HistoryEntry, _ error) {
	sources, err := p.forecast.ReadEventSources(container, disclosure.Operation.Reference)
	if err != nil {
		return nil, err
	}
	for _, source := range sources.Entries {
		if source.Access != custody.AccessDecrypted {
			continue
		}
		readers, err := p.listEntryReaders(container, &source)
		if err != nil {
			return nil, err
		}
		if slices.Contains(readers, disclosure.Origin) {
			entries = append(entries, source)
		}
	}
	return entries, nil
}
