package preparation

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

// The pending disclosures are rows of the shared state, and every node of the company can derive their keys from the
// chain. The task therefore stores nothing itself, and the contract rejects what a former leader has sent already.

const (
	// maxDisclosureCount limits the pending disclosures of one request.
	maxDisclosureCount = 1000
	// disclosureScanInterval is the minimum time between two scans that find nothing.
	disclosureScanInterval = 50 * time.Millisecond
	// A request delays the next scan for at most disclosureOverlapDelay. Otherwise a disclosure would take two rounds.
	disclosureOverlapDelay = 250 * time.Millisecond
	// Up to maxHeldDisclosureCount disclosures wait for up to maxDisclosureHoldTime, which is well within the wait of
	// their recipients' reads.
	maxHeldDisclosureCount = 20
	maxDisclosureHoldTime  = time.Second
	// disclosureRetryInterval separates the attempts for an entry that the node could not decrypt.
	disclosureRetryInterval = 10 * time.Second
)

// RunDisclosures sends the company's pending disclosures, and those of removed companies, while this node leads, until
// Lifetime ends.
func (p *Preparer) RunDisclosures(logger *slog.Logger) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { p.runOrphanedDisclosures(logger) })
	group.Go(func() { p.runKeyPruning(logger) })
	for timing.Sleep(p.Lifetime, retryInterval) {
		if !p.maySendDisclosures() {
			continue
		}
		if err := p.sendDisclosuresAsLeader(logger); errors.Is(err, service.ErrInvalid) {
			logger.Warn("the node refuses its request of pending disclosures", "error", err)
			timing.Sleep(p.Lifetime, disclosureRetryInterval)
		} else if err != nil {
			logger.Debug("the pending disclosures are delayed", "error", err)
		}
	}
}

func (p *Preparer) maySendDisclosures() bool {
	return p.Service.CheckAvailable() == nil && p.Service.IsLeader() && p.mayWriteCustody()
}

// sendDisclosuresAsLeader returns after a failure, or once the node may send no disclosures.
func (p *Preparer) sendDisclosuresAsLeader(logger *slog.Logger) error {
	// The outbox can hold the disclosures of a former leader, or of a request that has timed out.
	if err := p.Service.WaitForQueuedBatches(p.Lifetime); err != nil {
		return err
	}
	// cursor skips the rows that have failed since cursorResetTime.
	cursor, cursorResetTime := "", time.Now()
	// scannedIndex is the last queued disclosure at a scan that found none after cursor.
	var scannedIndex uint64
	var window requestWindow
	for p.maySendDisclosures() && p.Lifetime.Err() == nil {
		scannedSize := p.Service.GetProgress().Applied.Size
		var pending []custody.PendingDisclosure
		err := p.Service.Query(p.Lifetime, service.Consistency{}, func(query *replica.Query) (err error) {
			// A scan sorts the unflushed rows of all shared contracts, which is too costly for each iteration.
			queuedIndex := custody.GetLastQueuedDisclosure(query.GetState(custody.Name), p.Opener.Company)
			if queuedIndex == scannedIndex {
				return nil
			}
			pending, cursor, err = custody.ListPendingDisclosures(
				query.GetScan(custody.Name), p.Opener.Company, cursor, maxDisclosureCount)
			if len(pending) == 0 {
				scannedIndex = queuedIndex
			}
			return err
		})
		if err == nil && len(pending) > 0 {
			err = p.sendDisclosures(pending, p.encodePendingDisclosure, &window, logger)
		}
		if err == nil && len(pending) < maxDisclosureCount {
			err = p.waitForDisclosures(&window)
		}
		if err != nil {
			return err
		}
		if len(pending) == 0 && len(window) == 0 {
			p.waitForSharedEntries(scannedSize)
		}
		if len(pending) < maxDisclosureCount && time.Since(cursorResetTime) >= disclosureRetryInterval {
			// The next scan must not find the rows of a request in flight.
			if err := window.waitForRequests(p.Lifetime, 0); err != nil {
				return err
			}
			cursor, cursorResetTime, scannedIndex = "", time.Now(), 0
		}
	}
	return nil
}

// waitForDisclosures waits for the requests of window, for at most disclosureOverlapDelay.
func (p *Preparer) waitForDisclosures(window *requestWindow) error {
	ctx, cancel := context.WithTimeout(p.Lifetime, disclosureOverlapDelay)
	defer cancel()
	if err := window.waitForRequests(ctx, 0); !errors.Is(err, ctx.Err()) {
		return err
	}
	return nil
}

// waitForSharedEntries waits until the shared chain's size differs from size, for at most disclosureRetryInterval.
func (p *Preparer) waitForSharedEntries(size uint64) {
	ctx, cancel := context.WithTimeout(p.Lifetime, disclosureRetryInterval)
	defer cancel()
	timing.Sleep(ctx, disclosureScanInterval)
	// After a failure, the caller finds the node unavailable.
	_, _ = p.Service.WaitForProgress(ctx, func(progress *replica.Progress) bool { return progress.Applied.Size != size })
}

// sendDisclosures submits pending, in requests that a participant can send too, and adds those to window. It skips
// one for which encode returns no payload.
func (p *Preparer) sendDisclosures(
	pending []custody.PendingDisclosure, encode func(*custodyquery.Source, custody.PendingDisclosure) ([]byte, error),
	window *requestWindow, logger *slog.Logger,
) error {
	if now := time.Now(); !p.confirmations.hasLease(now) {
		if err := p.ConfirmState(p.Lifetime, now); err != nil {
			return err
		}
	}
	var transactions []ledger.Transaction
	var lastFailure error
	failureCount := 0
	err := p.Service.Query(p.Lifetime, service.Consistency{}, func(query *replica.Query) error {
		source := custodyquery.NewSource(query, p.Opener)
		for _, next := range pending {
			if payload, err := encode(source, next); err != nil {
				lastFailure, failureCount = err, failureCount+1
			} else if payload != nil {
				transactions = append(transactions, ledger.Transaction{Contract: custody.Name, Payload: payload})
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if lastFailure != nil {
		logger.Warn("the node cannot prepare some pending disclosures", "count", failureCount, "error", lastFailure)
	}
	for chunk := range slices.Chunk(transactions, p.getDisclosureChunkLength(transactions)) {
		var group *service.RequestGroup
		if len(transactions) <= maxHeldDisclosureCount {
			group = p.holdDisclosures()
		}
		if err := p.submitInWindow(window, chunk, group); err != nil {
			return err
		}
	}
	return nil
}

// holdDisclosures returns the group in which a participant's disclosures wait for its next request, or nil. Each
// batch of a participant costs every voter as much as twenty handoffs.
func (p *Preparer) holdDisclosures() *service.RequestGroup {
	group := &service.RequestGroup{}
	if !p.isParticipant() || !p.heldDisclosures.CompareAndSwap(nil, group) {
		return nil
	}
	time.AfterFunc(maxDisclosureHoldTime, func() {
		if p.heldDisclosures.CompareAndSwap(group, nil) {
			p.Service.ReleaseGroup(group)
		}
	})
	return group
}

// getDisclosureChunkLength returns how many of transactions fit into the request of a participant.
func (p *Preparer) getDisclosureChunkLength(transactions []ledger.Transaction) int {
	model, maxPayloadBytes, maxCost := p.Service.GetContracts().NewCostModel(), 0, int64(1)
	for index := range transactions {
		maxPayloadBytes = max(maxPayloadBytes, len(transactions[index].Payload))
		maxCost = max(maxCost, model.ComputeTransactionCost(transactions[index:index+1]).Ordinary)
	}
	costLimit := p.Service.GetProgress().Keyring.Config.GetParticipantCostLimit()
	return min(replica.MaxParticipantRequestBytes/(len(custody.Name)+maxPayloadBytes+binary.MaxVarintLen32),
		int(max(costLimit/maxCost, 1)))
}

func (p *Preparer) encodePendingDisclosure(
	source *custodyquery.Source, pending custody.PendingDisclosure,
) ([]byte, error) {
	recipient, err := source.FindRecipient(pending)
	if err != nil {
		return nil, err
	}
	keyring := source.Query.GetProgress().Keyring
	operation := custody.Operation{
		Kind: custody.KindDisclose, Container: pending.Container, Company: cmp.Or(recipient, p.Opener.Company),
		Reference: pending.Index, RecoveryID: keyring.Config.GetRecoveryID(pending.Index), ReaderRole: pending.Role,
	}
	if keyring.Config.GetAnyMember(recipient) == nil {
		return operation.Encode()
	}
	entry, err := source.GetEntry(pending.Container, pending.Index)
	if err != nil {
		return nil, err
	}
	key, err := source.OpenDetails(&entry)
	if key == nil {
		return nil, fmt.Errorf("%s: %w", ledger.GetSharedPosition(keyring.Config, pending.Index),
			cmp.Or(err, custody.ErrUndecryptable))
	}
	wrapped, err := groupkey.WrapEntryKey(keyring, p.Opener.Company, recipient, pending.Index, key)
	if err != nil {
		return nil, err
	}
	operation.DisclosedKeys = []custody.DisclosedKey{wrapped}
	return operation.Encode()
}
