package preparation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/internal/proof/prover"
)

// pass completes the items of a request that arrived at now, in one query. Each sees the effects of the earlier ones.
type pass struct {
	*Preparer
	query    *replica.Query
	source   *custodyquery.Source
	forecast *custody.Forecast
	now      time.Time
	items    []item
	// unflaggedDepartures caches ListUnflaggedDepartures by the container's HolderIndex.
	unflaggedDepartures map[uint64][]uint64
	// unreadable, unless nil, is the result of the pass, whatever completeItems returns.
	unreadable *service.UnavailableTransactionsError
	// skipsArchive makes each read of an archived entry fail at once.
	skipsArchive, hasArchiveTimedOut bool
}

func (p *pass) completeItems(ctx context.Context) error {
	config, items := p.forecast.Clock.Config, p.items
	// readEnds holds, for each container, the index after its last item that needs the state. Agreements have none.
	readEnds := map[string]int{}
	// The readers of one operation of an atomic request depend on the outcomes of all.
	predictsAll := false
	for index := range items {
		operation := &items[index].operation
		if dependsOnCustody(operation, config) || mayBeStale(operation, p.now) ||
			p.mayAcceptVersion1Offer(operation) || p.mayConfirmAcrossUpgrade(operation) {
			readEnds[operation.Container], readEnds[""] = index+1, index+1
		}
		predictsAll = predictsAll || (operation.Atomic.IsValid() && readersDependOnOutcome(operation, config))
	}
	proofBytes, keyBytes := 0, 0
	for index := range items {
		next := &items[index]
		if end := readEnds[next.operation.Container]; index < end || predictsAll {
			err := cmp.Or(p.completeItem(ctx, next, index+1 < end || predictsAll), ctx.Err())
			if errors.Is(err, custody.ErrHistoryTooLong) {
				return fmt.Errorf("%w: transaction %d: %w", errEarlyRefusal, next.offset, err)
			}
			if isUnreadable(err) && ctx.Err() == nil {
				p.addUnreadableItem(next, err)
			} else if err != nil {
				return err
			}
		}
		if proofBytes += len(next.operation.Proof); proofBytes > service.MaxSharedRequestBytes {
			return fmt.Errorf("%w: transaction %d: the proofs of the request exceed its limit of %d bytes; split it",
				errEarlyRefusal, next.offset, service.MaxSharedRequestBytes)
		}
		if keyBytes += custody.WrappedKeyBytes * len(next.operation.DisclosedKeys); keyBytes > maxEncryptedRequestBytes {
			return newEncryptedSizeError(next)
		}
	}
	if predictsAll {
		pinAbort(items)
	}
	for index := range items {
		if next := &items[index]; next.isPublicByDefault && next.isRejectionExpected {
			next.operation.Visibility = custody.VisibilityInvolved
		}
	}
	return nil
}

// completeItem completes next. hasDependent means that another item depends on its effects or its outcome.
func (p *pass) completeItem(ctx context.Context, next *item, hasDependent bool) (err error) {
	operation, config := &next.operation, p.forecast.Clock.Config
	needsOutcome := readersDependOnOutcome(operation, config)
	p.forecast.SkipTo(next.offset)
	var container custody.Container
	if operation.Container != "" {
		p.query.GroupReads(func() { container, err = p.forecast.GetContainer(operation.Container) })
		next.operator = p.forecast.GetOperator(&container)
	}
	switch {
	case err != nil:
	case operation.HasLostReference(config): // The entry at its index must supply neither a reader nor a key.
	case operation.Kind == custody.KindDisclose:
		err = p.prepareDisclosure(next, &container)
	case container.Holder != "":
		err = p.readHistory(ctx, next, &container)
	}
	if err != nil || (!hasDependent && !needsOutcome) {
		return err
	}
	predicted := *operation
	prediction, err := p.forecast.Predict(p.Opener.Company, &predicted)
	if next.predictedCode = prediction.Code; err == nil && needsOutcome {
		err = p.followPrediction(next, &container, prediction)
	}
	if err != nil || !hasDependent || operation.IsRejectionExpected {
		return err
	}
	if prediction.IsCommitted() && needsSealing(operation) {
		// A later correction finds the readers of next in the forecast's entry.
		predicted.Readers = listReaders(nil, p.Opener.Company, config, next)
		if err := groupkey.CheckReaderCount(len(predicted.Readers)); err != nil {
			return fmt.Errorf("%w: transaction %d: %w", errEarlyRefusal, next.offset, err)
		}
		prediction, err = p.forecast.Predict(p.Opener.Company, &predicted)
	}
	p.forecast.Apply(&prediction)
	return err
}

// ignoreLongHistory returns nil for custody.ErrHistoryTooLong, which must not stop a container from moving.
func ignoreLongHistory(err error) error {
	if errors.Is(err, custody.ErrHistoryTooLong) {
		return nil
	}
	return err
}

// readHistory adds to next what only the container's entries show.
func (p *pass) readHistory(ctx context.Context, next *item, container *custody.Container) error {
	operation := &next.operation
	if err := p.setEarliestTime(next, container); err != nil {
		return err
	}
	switch {
	case operation.Kind == custody.KindMovement:
		return p.prepareLateMovement(ctx, next, container)
	case concernsEntry(operation) && !custody.IsForecastIndex(operation.Reference):
		return p.prepareCorrection(ctx, next, container)
	case p.mayConfirmAcrossUpgrade(operation):
		return ignoreLongHistory(p.prepareConfirmation(operation, container))
	case p.mayAcceptVersion1Offer(operation) && container.Offer.NeedsProof() &&
		container.Offer.Receiver == p.Opener.Company && container.Offer.IsOpen(p.forecast.Clock):
		// A hold can commit before the acceptance, so the proof does not depend on one.
		var err error
		operation.Proof, err = prover.ProveToContract(ctx, p.query, container.Offer.Index)
		return err
	}
	return nil
}

// setEarliestTime sets the bound on the event time of next where the container's row lacks it.
func (p *pass) setEarliestTime(next *item, container *custody.Container) (err error) {
	operation := &next.operation
	clock, eventTime := p.forecast.Clock, operation.Event.Time
	// The contract drops the bound after a correction, which a container that has only been registered cannot need.
	isDropped := container.HasMoved(clock.Config)
	mayLackBound := isDropped || p.HasVersion1History || len(clock.Config.TimeCorrections) > 0
	isMove := mayBeStale(operation, p.now) &&
		(operation.Kind != custody.KindMovement || container.Holder == p.Opener.Company)
	isNewTime := isDropped && operation.Kind == custody.KindCorrect && !eventTime.IsZero()
	if operation.Reverse || ((isMove || isNewTime) && mayLackBound && !container.HasEarliestTime(clock)) {
		operation.EarliestTime, err = p.forecast.FindEarliestTime(container, operation.Reverse)
		err = ignoreLongHistory(err)
	}
	if err == nil && isMove {
		var bound int64
		bound, err = p.forecast.FindStaleBound(container, p.Opener.Company, operation)
		operation.EarliestTime = max(operation.EarliestTime, bound)
	}
	return err
}

// prepareLateMovement makes next a late movement if it is a new event in an ended custody of the company.
func (p *pass) prepareLateMovement(ctx context.Context, next *item, container *custody.Container) error {
	operation := &next.operation
	ended, err := p.forecast.FindEndedCustody(container, p.Opener.Company, operation)
	if ended.TransferIndex == 0 || cmp.Or(operation.Reference, ended.TransferIndex) != ended.TransferIndex {
		return ignoreLongHistory(err)
	}
	if custody.IsForecastIndex(ended.TransferIndex) {
		operation.TransferDistance = p.forecast.GetDistance(ended.TransferIndex)
	} else {
		operation.SetDefaultReference(p.forecast.Clock.Config, ended.TransferIndex)
		operation.Proof, err = prover.ProveToContract(ctx, p.query, ended.TransferIndex)
	}
	// The readers are those of a timely report, which do not include the present holder, nor its giver.
	if operation.Visibility == custody.VisibilityInvolved {
		movement := custody.HistoryEntry{Operation: *operation, Output: custody.Output{Reference: ended.TransferIndex}}
		next.readers = []string{p.forecast.SelectReadingGiver(container, ended.Giver, &movement)}
	}
	return err
}

// prepareCorrection adds the readers and the proof of the entry that next concerns.
func (p *pass) prepareCorrection(ctx context.Context, next *item, container *custody.Container) error {
	operation := &next.operation
	index := cmp.Or(operation.Reference, container.TransferIndex)
	needsReaders := needsSealing(operation) || mayAddReaders(operation)
	needsAudience := isCorrection(operation) && mayHaveViewMembers(p.forecast.Clock.Config)
	if index == 0 || (operation.Reference == 0 && !needsReaders && !needsAudience && operation.Event.Time.IsZero()) {
		return nil
	}
	stored, err := p.forecast.ReadEntry(index)
	if errors.Is(err, replica.ErrNoEntry) {
		return nil // The contract rejects the operation.
	}
	if err != nil {
		return err
	}
	target, _ := custody.DecodeHistoryEntry(index, &stored)
	isParty := (target.Origin == p.Opener.Company || target.GetOtherParty() == p.Opener.Company) &&
		target.Operation.Container == container.Number
	if isParty && mayAddReaders(operation) {
		if err := p.checkCorrectionReaders(next, container, &target); err != nil {
			return err
		}
	}
	if isParty {
		operation.MayRestoreDeparture, err = p.mayRestoreDeparture(operation, container, &target)
		if err = ignoreLongHistory(err); err != nil {
			return err
		}
	}
	if isParty && needsAudience {
		if next.audience, err = p.listEventAudience(container, &target); ignoreLongHistory(err) != nil {
			return err
		}
	}
	if isParty && needsSealing(operation) {
		// The readers are those of this entry, so the correction must not apply to a later transfer.
		// One of the same request has no index yet, and can still be rejected.
		if custody.IsForecastIndex(index) {
			// A receive that names no company can take the container from another holder.
			operation.TransferDistance = p.forecast.GetDistance(index)
			operation.Company = cmp.Or(operation.Company, target.GetOtherParty())
		} else {
			operation.SetDefaultReference(p.forecast.Clock.Config, index)
		}
		if err := p.chooseCorrectionReaders(next, container, &target); err != nil {
			return err
		}
	}
	if !isCorrection(operation) || !container.NeedsProof(index) || target.Index == 0 {
		return nil
	}
	if operation.Proof, err = prover.ProveToContract(ctx, p.query, index); err != nil {
		return err
	}
	isForbidden, err := p.isForbiddenCorrection(operation, container)
	if isForbidden && !operation.Reverse {
		operation.MayRestoreDeparture = true
	} else if isForbidden {
		operation.Proof = nil // The contract then rejects it.
	}
	return ignoreLongHistory(err)
}

// prepareConfirmation sets MayRestoreDeparture of operation, which confirms a correction.
func (p *pass) prepareConfirmation(operation *custody.Operation, container *custody.Container) error {
	stored, err := p.forecast.ReadEntry(operation.Reference)
	if errors.Is(err, replica.ErrNoEntry) {
		return nil // The contract rejects the operation.
	}
	if err != nil {
		return err
	}
	proposal, _ := custody.DecodeHistoryEntry(operation.Reference, &stored)
	operation.MayRestoreDeparture, err = p.forecast.MayConfirmDeparture(container, &proposal)
	operation.IsDepartureChecked = err == nil
	return err
}

// mayRestoreDeparture returns custody.Operation.MayRestoreDeparture for operation, which concerns target. It is
// independent of the open holds and of the current move, because a hold or another edit can overtake operation.
func (p *pass) mayRestoreDeparture(
	operation *custody.Operation, container *custody.Container, target *custody.HistoryEntry,
) (bool, error) {
	isNewTime := operation.Kind == custody.KindCorrect && !operation.Event.Time.IsZero()
	if target.Output.Action != custody.ActionMoved {
		if !isNewTime {
			return false, nil
		}
		return p.forecast.AcceptsSeparateRequest(container.Number, target)
	}
	if target.Index < container.HolderIndex || (!isNewTime && operation.Kind != custody.KindRetract) {
		return false, nil
	}
	departures, isCached := p.unflaggedDepartures[container.HolderIndex]
	var err error
	if !isCached {
		departures, err = p.forecast.ListUnflaggedDepartures(container)
		p.unflaggedDepartures[container.HolderIndex] = departures
	}
	return len(departures) > 0 && (isNewTime || !slices.Contains(departures, target.Index)), err
}

// isForbiddenCorrection reports whether operation breaks a rule that the contract cannot check: it reverses a transfer
// that is not the latest one standing, or it makes an earlier departure the current move under a hold.
func (p *pass) isForbiddenCorrection(operation *custody.Operation, container *custody.Container) (bool, error) {
	if operation.Reverse {
		latest, err := p.forecast.FindHolderChange(container, container.HolderIndex+1)
		return latest.Index != operation.Reference, err
	}
	if container.Holder != p.Opener.Company || !container.IsHeld(p.forecast.Clock.Config) {
		return false, nil
	}
	prediction, err := p.forecast.Predict(p.Opener.Company, operation)
	if err != nil || !prediction.IsCommitted() {
		return false, err
	}
	return p.forecast.RestoresDeparture(container, operation)
}
