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
	"github.com/nerova-freight/ledger/ledger"
)

// The reads for a request take its own timeout, within these bounds.
const (
	minReadTimeout = 500 * time.Millisecond
	maxReadTimeout = 10 * time.Second
)

func isCorrection(operation *custody.Operation) bool {
	return operation.Kind == custody.KindCorrect || operation.Kind == custody.KindRetract
}

// markItems completes what it can of a request that arrived at now, and reports whether the rest must wait for a read.
func (p *Preparer) markItems(transactions []ledger.Transaction, items []item, now time.Time) bool {
	hasVersion3 := p.Service.GetProgress().Keyring.Config.HasRuleVersion(consortium.RuleVersion3)
	needsCheck := false
	for index := range items {
		next, operation := &items[index], &items[index].operation
		mayBeLate := operation.IsLateTransfer() ||
			(operation.Kind == custody.KindMovement && !operation.Event.Time.IsZero())
		next.needsCheck = hasVersion3 && isUnconditionalReport(operation)
		next.needsState = isCorrection(operation) || hasUnnamedReaders(operation) || mayBeLate ||
			(!next.needsCheck && p.mayPredateRow(operation, now))
		needsCheck = needsCheck || next.needsCheck
	}
	if needsCheck {
		countPrecedingReports(transactions, items)
		p.checkRows(items, now)
	}
	return slices.ContainsFunc(items, func(next item) bool { return next.needsCheck || next.needsState })
}

// mayPredateRow reports whether operation is a late move that only the history may show to be stale: after
// rule version 1, or after a correction of the shared time.
func (p *Preparer) mayPredateRow(operation *custody.Operation, now time.Time) bool {
	switch operation.Kind {
	case custody.KindHandoff, custody.KindReceive, custody.KindAccept, custody.KindMovement:
		return isOld(operation, now) &&
			(p.HasVersion1History || len(p.Service.GetProgress().Keyring.Config.TimeCorrections) > 0)
	default:
		return false
	}
}

// completeItems completes the items that need the state. If their readers depend on entries that the node may lack, it
// first obtains all entries that the consortium has committed.
func (p *Preparer) completeItems(ctx context.Context, items []item, now time.Time) error {
	if p.checkLocally(ctx, items, now) {
		return nil
	}
	finished, err := p.runPass(ctx, pass{items: items, now: now})
	if err != nil && leaveChecksToContract(items, now) {
		return nil
	}
	if err == nil && finished.needsPresentState && p.confirmState(ctx, now) {
		finished, err = p.runPass(ctx, pass{items: items, now: now, hasPresentState: true})
	}
	if err == nil {
		copy(items, finished.items)
	}
	return err
}

// runPass completes a copy of the items of template. If a proof lacks a certificate, it obtains one and starts
// again.
func (p *Preparer) runPass(ctx context.Context, template pass) (*pass, error) {
	for {
		started := template
		started.Preparer, started.items = p, slices.Clone(template.items)
		var requiredSize uint64
		err := p.Service.Query(ctx, service.Consistency{IsLinearizable: !started.isLocal}, func(query *replica.Query) error {
			started.source = custodyquery.NewSource(query, p.Opener)
			err := started.readState(ctx)
			requiredSize = query.GetProgress().Applied.Size
			return err
		})
		switch {
		case errors.Is(err, prover.ErrNotCertified):
			err = p.waitForCertificate(ctx, requiredSize)
		case errors.Is(err, custody.ErrInconsistentRead):
			err = ctx.Err()
		default:
			return &started, err
		}
		if err != nil {
			return nil, err
		}
	}
}

// convertTimeout reports a timeout as a refusal, because the request was not submitted.
func convertTimeout(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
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
