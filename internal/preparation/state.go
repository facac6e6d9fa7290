package preparation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/proof/prover"
)

const (
	// The reads for a request take its own timeout, within these bounds.
	minReadTimeout = 500 * time.Millisecond
	maxReadTimeout = 10 * time.Second
	// liveEventAge is the age below which a transfer is taken to be reported as it happens. It needs no read, which
	// keeps the ordinary handoff independent of the shared lane. The contract recognizes the repetition of such a
	// report if its public fields suffice.
	liveEventAge = 3 * time.Second
)

// requirements say what a request must wait for.
type requirements struct {
	// needsPresentKeys and needsPresentState ask for a confirmation after the request's arrival. The latter also
	// asks for the effects of the node's earlier requests.
	needsPresentKeys, needsPresentState bool
	// needsLease counts as needsPresentKeys unless a confirmation that is already in flight starts a lease.
	needsLease bool
	// needsKnownState asks only for a read of the state that the node has.
	needsKnownState bool
	// hasHolderMoves counts as needsPresentState unless checkExclusiveCustody succeeds.
	hasHolderMoves bool
}

// findRequirements returns those of a request that arrived at now.
func (p *Preparer) findRequirements(items []item, now time.Time) (found requirements) {
	config, hasDetails := p.Service.GetProgress().Keyring.Config, false
	presentTime := advanceTime(now, p.Service.GetProgress().GetPresentSharedTime())
	for index := range items {
		operation := &items[index].operation
		needsState := mayBeStale(operation, presentTime) || dependsOnCustody(operation, config)
		isHolderMove := needsState && mayBeHolderMove(operation)
		items[index].isHolderMove, found.hasHolderMoves = isHolderMove, found.hasHolderMoves || isHolderMove
		found.needsPresentState = found.needsPresentState || (needsState && !isHolderMove) ||
			p.mayConfirmAcrossUpgrade(operation)
		found.needsKnownState = found.needsKnownState || p.mayAcceptVersion1Offer(operation)
		if needsSealing(operation) {
			hasDetails = true
			found.needsPresentKeys = found.needsPresentKeys || namesInactiveCompany(operation, config)
		}
	}
	found.needsLease = hasDetails && !found.needsPresentState && !found.needsPresentKeys &&
		!p.confirmations.hasLease(now)
	if found.hasHolderMoves && !hasDetails {
		p.confirmations.useLease(now, p)
	}
	return found
}

// advanceTime returns now, or sharedTime if that is later, as it is on a node whose clock is behind.
func advanceTime(now time.Time, sharedTime int64) time.Time {
	return time.UnixMilli(max(now.UnixMilli(), sharedTime))
}

func isCorrection(operation *custody.Operation) bool {
	return operation.Kind == custody.KindCorrect || operation.Kind == custody.KindRetract
}

// dependsOnCustody reports whether the readers, the reference, the proof or the keys of operation depend on its
// container.
func dependsOnCustody(operation *custody.Operation, config *consortium.Config) bool {
	mayBeLate := operation.Kind == custody.KindMovement && !operation.Event.Time.IsZero()
	return isCorrection(operation) || readersDependOnOutcome(operation, config) || mayBeLate ||
		operation.Kind == custody.KindDisclose
}

// mayAcceptVersion1Offer reports whether operation can need the proof of its offer; see custody.Offer.NeedsProof.
func (p *Preparer) mayAcceptVersion1Offer(operation *custody.Operation) bool {
	return p.HasVersion1History && (operation.Kind == custody.KindAccept || operation.Kind == custody.KindReceive)
}

// mayConfirmAcrossUpgrade reports whether operation can confirm a correction whose proposal or custody precedes rule
// version 3; see custody.HistoryReader.MayConfirmDeparture.
func (p *Preparer) mayConfirmAcrossUpgrade(operation *custody.Operation) bool {
	return p.HasHistoryBeforeVersion3 && operation.Kind == custody.KindConfirmCorrection
}

// mayBeStale reports whether operation, which arrived at now, is a move that only the history may show to be stale.
func mayBeStale(operation *custody.Operation, now time.Time) bool {
	switch eventTime := operation.Event.Time; operation.Kind {
	case custody.KindHandoff, custody.KindReceive, custody.KindAccept, custody.KindMovement:
		// An event beyond the clock skew can be old, if both the node's clock and its state are behind.
		age := now.Sub(eventTime.ToTime())
		return !eventTime.IsZero() && (age > liveEventAge || age < -custody.MaxClockSkew)
	default:
		return false
	}
}

// passInput is what a pass needs of one request, or of a group.
type passInput struct {
	items       []item
	arrivalTime time.Time
	// isConfirmed means that a confirmation of the state precedes the pass.
	isConfirmed  bool
	skipsArchive bool
}

func (r *backgroundRequest) getPassInput() passInput {
	return passInput{items: r.items, arrivalTime: r.arrivalTime, isConfirmed: r.needsPresentState}
}

// runPass completes a copy of the items of input. If a proof lacks a certificate, it obtains one and starts again.
func (p *Preparer) runPass(ctx context.Context, input passInput, held *slot) ([]item, error) {
	for {
		items, requiredSize, err := p.runPassOnce(ctx, input, held)
		switch {
		case errors.Is(err, prover.ErrNotCertified):
			if err = p.waitForCertificate(ctx, requiredSize); err != nil {
				err = fmt.Errorf("%w: %w", err, prover.ErrNotCertified)
			}
		case errors.Is(err, custody.ErrInconsistentRead):
			err = ctx.Err()
		default:
			return items, err
		}
		if err != nil {
			return nil, err
		}
	}
}

// runPassOnce completes a copy of the items in the node's present state, whose shared chain has chainSize entries.
func (p *Preparer) runPassOnce(
	ctx context.Context, input passInput, held *slot,
) (items []item, chainSize uint64, err error) {
	items = slices.Clone(input.items)
	hasArchiveTimedOut := false
	err = p.Service.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
		query.ReleaseDuringWaits(held)
		source := custodyquery.NewSource(query, p.Opener)
		forecast := source.NewForecast()
		forecast.EarliestTimes = &p.earliestTimes
		if !p.HasVersion1History {
			forecast.EventTimes = &p.eventTimes
		}
		if input.isConfirmed {
			// The confirmation has just shown the shared time, which the node's own clock may miss.
			forecast.Clock.Time = new(query.GetProgress()).GetPresentSharedTime()
		}
		now := advanceTime(input.arrivalTime, p.Service.GetProgress().GetPresentSharedTime())
		started := &pass{
			Preparer: p, query: query, source: source, forecast: forecast, now: now, items: items,
			unflaggedDepartures: map[uint64][]uint64{}, skipsArchive: input.skipsArchive,
		}
		started.guardArchiveReads(ctx)
		err := started.completeItems(ctx)
		hasArchiveTimedOut = started.hasArchiveTimedOut
		if chainSize = query.GetProgress().Applied.Size; started.unreadable != nil {
			return started.unreadable
		}
		return err
	})
	if err != nil && hasArchiveTimedOut {
		err = p.listArchiveReaders(input, held, err)
	}
	if errors.Is(err, custody.ErrForecastTooLong) {
		err = fmt.Errorf("%w: %w; split the request", errEarlyRefusal, err)
	}
	return items, chainSize, err
}

// convertTimeout reports a timeout or a shutdown as a refusal, because the request was not submitted.
func convertTimeout(err error) error {
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return fmt.Errorf("%w: the state, entries or certificate that the request needs did not arrive in time",
			service.ErrUnavailable)
	}
	return err
}

// waitForCertificate returns once a certificate of the current epoch covers size entries.
func (p *Preparer) waitForCertificate(ctx context.Context, size uint64) error {
	if progress := p.Service.GetProgress(); progress.Applied.Epoch != progress.Keyring.Config.Epoch {
		if err := p.Service.SendEmptyBatch(ctx); err != nil {
			return err
		}
		size++
	}
	return cmp.Or(p.Service.WaitForCertifiedSize(ctx, size), ctx.Err())
}
