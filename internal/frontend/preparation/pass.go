package preparation

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/proof/prover"
)

// pass completes the items of a request that arrived at now, in one query.
type pass struct {
	*Preparer
	source *custodyquery.Source
	items  []item
	now    time.Time
	// isLocal means that source may lack what other nodes of the company have.
	isLocal bool
	// hasPresentState means that source has all that the consortium had committed at now. needsPresentState is set if
	// the readers of an item depend on that.
	hasPresentState, needsPresentState bool
}

func (p *pass) readState(ctx context.Context) error {
	needsForecast := map[string]bool{}
	for index := range p.items {
		if operation := &p.items[index].operation; hasUnnamedReaders(operation) {
			needsForecast[operation.Container] = true
		}
	}
	forecast := p.source.NewForecast()
	for index := range p.items {
		var err error
		if next := &p.items[index]; needsForecast[next.operation.Container] {
			err = p.forecastItem(ctx, next, forecast)
		} else if next.needsState || next.needsCheck {
			err = p.readHistory(ctx, next, 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// forecastItem completes next, and runs it after the request's earlier items to find its parties.
func (p *pass) forecastItem(ctx context.Context, next *item, forecast *custody.Forecast) error {
	operation := &next.operation
	needsReaders := hasUnnamedReaders(operation)
	container, err := forecast.GetContainer(operation.Container)
	if err == nil && (next.needsState || next.needsCheck) {
		err = p.readHistory(ctx, next, container.TransferIndex)
	}
	if err != nil {
		return err
	}
	output, err := forecast.Apply(p.Opener.Company, operation)
	if err == nil && needsReaders {
		p.chooseReaders(next, &container, &output)
	}
	return err
}

// readHistory adds to next what only the container's entries show. transferIndex is the latest transfer after the
// request's earlier items, if the readers of next depend on it.
func (p *pass) readHistory(ctx context.Context, next *item, transferIndex uint64) error {
	operation := &next.operation
	container, _, err := p.source.GetContainer(operation.Container)
	if err != nil || container.LastIndex == 0 {
		if next.needsCheck && operation.Reference == 0 {
			next.setHistoryCheck(custody.HistoryCheck{})
		}
		return err
	}
	// The readers are those of the latest transfer that the node knows, so the correction must not apply to a later one.
	if operation.Kind == custody.KindCorrect && needsSealing(operation) && transferIndex == container.TransferIndex {
		operation.Reference = cmp.Or(operation.Reference, transferIndex)
	}
	if operation.Reverse || (p.mayPredateRow(operation, p.now) && !container.HasEarliestTime(p.source.Clock)) {
		operation.EarliestTime, err = p.source.FindEarliestTime(&container, operation.Reverse)
	}
	if err == nil && operation.IsDatedReport() {
		err = p.placeReport(ctx, next, &container)
	}
	// A long history must not stop the container from moving.
	if err != nil && !errors.Is(err, custody.ErrHistoryTooLong) {
		return err
	}
	if operation.Reference == 0 || (!isCorrection(operation) && operation.Kind != custody.KindDeclineCorrection) {
		return nil
	}
	return p.readTarget(ctx, next, &container)
}

// readTarget adds the readers and the proof of the entry that next corrects.
func (p *pass) readTarget(ctx context.Context, next *item, container *custody.Container) error {
	operation, index := &next.operation, next.operation.Reference
	stored, err := p.source.Query.GetEntry(contract.Shared, index)
	if errors.Is(err, replica.ErrNoEntry) {
		return nil // The contract rejects the operation.
	}
	if err != nil {
		return err
	}
	target, _ := custody.DecodeHistoryEntry(index, &stored)
	if target.Operation.Container != container.Number {
		return nil // The contract rejects the operation.
	}
	if needsSealing(operation) {
		next.readers, err = listCorrectionReaders(p.source, operation, container, &target)
	}
	if err == nil && isCorrection(operation) && container.NeedsProof(index) {
		operation.Proof, err = prover.ProveToContract(ctx, p.source.Query, index)
	}
	return err
}

// placeReport compares a dated report with the history, and makes it a late one if it belongs to an ended custody.
func (p *pass) placeReport(ctx context.Context, next *item, container *custody.Container) error {
	operation, company := &next.operation, p.Opener.Company
	hasVersion3 := p.source.Clock.Config.HasRuleVersion(consortium.RuleVersion3)
	if next.needsCheck {
		check, err := p.source.CheckReport(container, company, operation)
		if operation.Reference == 0 {
			next.setHistoryCheck(check)
		}
		if check.Finding == custody.FindingRepeated || err != nil {
			return err
		}
	}
	if operation.Kind != custody.KindMovement && (!hasVersion3 || !mayBeLateTransfer(operation, p.now)) {
		return nil
	}
	ended, err := p.source.FindEndedCustody(container, company, operation)
	if ended.TransferIndex == 0 || cmp.Or(operation.Reference, ended.TransferIndex) != ended.TransferIndex {
		return err
	}
	if operation.Kind == custody.KindReceive {
		operation.Company = ended.Holder
	}
	if operation.Kind == custody.KindMovement && operation.Visibility == custody.VisibilityInvolved {
		next.readers = []string{ended.Giver}
	}
	operation.Reference, operation.HistoryCheck = ended.TransferIndex, custody.HistoryCheck{}
	operation.Proof, err = prover.ProveToContract(ctx, p.source.Query, ended.TransferIndex)
	return err
}
