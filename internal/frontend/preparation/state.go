package preparation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/proof/prover"
)

// The reads for a request take its own timeout, within these bounds.
const (
	minReadTimeout = 500 * time.Millisecond
	maxReadTimeout = 10 * time.Second
)

func isCorrection(operation *custody.Operation) bool {
	return operation.Kind == custody.KindCorrect || operation.Kind == custody.KindRetract
}

// needsState reports whether the preparation of operation, which arrived at now, depends on its container.
func (p *Preparer) needsState(operation *custody.Operation, now time.Time) bool {
	namesItsParties := operation.Company != "" || operation.Kind == custody.KindRegister
	mayBeLate := operation.Kind == custody.KindMovement && !operation.Event.Time.IsZero()
	return isCorrection(operation) || (!namesItsParties && needsSealing(operation)) || mayBeLate ||
		p.mayPredateRow(operation, now)
}

// mayPredateRow reports whether operation is a late move that only the history may show to be stale: after
// rule version 1, or after a correction of the shared time.
func (p *Preparer) mayPredateRow(operation *custody.Operation, now time.Time) bool {
	switch eventTime := operation.Event.Time; operation.Kind {
	case custody.KindHandoff, custody.KindReceive, custody.KindAccept, custody.KindMovement:
		return !eventTime.IsZero() && eventTime.UnixMilli < now.Add(-custody.MaxClockSkew).UnixMilli() &&
			(p.HasVersion1History || len(p.Service.GetProgress().Keyring.Config.TimeCorrections) > 0)
	default:
		return false
	}
}

// readState completes the items that need it. If a proof lacks a certificate, it obtains one and starts again.
func (p *Preparer) readState(ctx context.Context, items []item, now time.Time) error {
	for {
		var requiredSize uint64
		err := p.Service.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
			err := p.completeItems(ctx, query, items, now)
			requiredSize = query.GetProgress().Applied.Size
			return err
		})
		if !errors.Is(err, prover.ErrNotCertified) {
			return err
		}
		if err := p.waitForCertificate(ctx, requiredSize); err != nil {
			return err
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

func (p *Preparer) completeItems(ctx context.Context, query *replica.Query, items []item, now time.Time) error {
	source := custodyquery.NewSource(query, p.Opener)
	// receivers holds the companies to which earlier items hand their containers.
	receivers := map[string]string{}
	for index := range items {
		next := &items[index]
		operation := &next.operation
		if p.needsState(operation, now) {
			container, _, err := source.GetContainer(operation.Container)
			if err != nil {
				return err
			}
			receiver := receivers[operation.Container]
			next.readers = []string{p.findOtherReader(operation, &container, receiver)}
			// The readers are those of the latest transfer that the node knows, so the correction must not apply to a
			// later one.
			isParty := container.Holder == p.Opener.Company || container.GetGiver() == p.Opener.Company
			if operation.Kind == custody.KindCorrect && needsSealing(operation) && isParty && receiver == "" {
				operation.Reference = cmp.Or(operation.Reference, container.TransferIndex)
			}
			if err := p.readHistory(ctx, source, next, &container, now); err != nil {
				return err
			}
		}
		if operation.Kind == custody.KindHandoff {
			receivers[operation.Container] = operation.Company
		}
	}
	return nil
}

// findOtherReader returns the default reader of an operation that names no other party, or "". receiver, unless
// empty, is the company to which the same request hands the container before.
func (p *Preparer) findOtherReader(operation *custody.Operation, container *custody.Container, receiver string) string {
	switch kind := operation.Kind; {
	case operation.Company != "" || (operation.Reference != 0 && kind != custody.KindRelease):
		return ""
	case kind == custody.KindMovement && operation.Visibility != custody.VisibilityInvolved:
		return ""
	case receiver != "":
		return receiver
	case container.Holder != p.Opener.Company:
		return container.Holder
	case kind == custody.KindCancel:
		return container.Offer.Receiver
	case (kind == custody.KindMovement || kind == custody.KindRemark) &&
		operation.Visibility == custody.VisibilityInvolved:
		return container.GetGiver()
	}
	return ""
}

// readHistory adds to next what only the container's entries show.
func (p *Preparer) readHistory(
	ctx context.Context, source *custodyquery.Source, next *item, container *custody.Container, now time.Time,
) (err error) {
	operation := &next.operation
	if container.Holder == "" {
		return nil
	}
	if operation.Reverse || (p.mayPredateRow(operation, now) && !container.HasEarliestTime(source.Clock)) {
		operation.EarliestTime, err = source.FindEarliestTime(container, operation.Reverse)
		// A long history must not stop the container from moving.
		if err != nil && !errors.Is(err, custody.ErrHistoryTooLong) {
			return err
		}
	}
	if operation.Kind == custody.KindMovement {
		return p.prepareLateMovement(ctx, source, next, container)
	}
	index := operation.Reference
	if index == 0 || (!isCorrection(operation) && operation.Kind != custody.KindDeclineCorrection) {
		return nil
	}
	stored, err := source.Query.GetEntry(contract.Shared, index)
	if errors.Is(err, replica.ErrNoEntry) {
		return nil // The contract rejects the operation.
	}
	if err != nil {
		return err
	}
	target, err := custody.DecodeHistoryEntry(index, &stored)
	if err == nil && target.Operation.Container == container.Number && needsSealing(operation) {
		if next.readers, err = listCorrectionReaders(source, operation, container, &target); err != nil {
			return err
		}
	}
	if isCorrection(operation) && container.NeedsProof(index) && target.Index != 0 {
		operation.Proof, err = prover.ProveToContract(ctx, source.Query, index)
		return err
	}
	return nil
}

// prepareLateMovement makes next a late movement if it is a new event in an ended custody of the company.
func (p *Preparer) prepareLateMovement(
	ctx context.Context, source *custodyquery.Source, next *item, container *custody.Container,
) error {
	operation := &next.operation
	ended, err := source.FindEndedCustody(container, p.Opener.Company, operation)
	if err != nil && !errors.Is(err, custody.ErrHistoryTooLong) {
		return err
	}
	// The readers of a rejected entry can decrypt it too, so the present holder must not be among them.
	if container.Holder != p.Opener.Company && (ended.IsRepeated || err != nil) {
		next.readers = nil
	}
	if ended.TransferIndex == 0 || cmp.Or(operation.Reference, ended.TransferIndex) != ended.TransferIndex {
		return nil
	}
	// The readers are those of a timely report, which do not include the present holder.
	next.readers = nil
	if operation.Visibility == custody.VisibilityInvolved {
		next.readers = []string{ended.Giver}
	}
	operation.Reference = ended.TransferIndex
	operation.Proof, err = prover.ProveToContract(ctx, source.Query, ended.TransferIndex)
	return err
}

// listCorrectionReaders returns the parties of target, and by default also those who could read it.
func listCorrectionReaders(
	source *custodyquery.Source, operation *custody.Operation, container *custody.Container,
	target *custody.HistoryEntry,
) ([]string, error) {
	readers := []string{target.Origin, target.GetOtherParty()}
	if operation.Visibility != custody.VisibilityInvolved {
		return readers, nil
	}
	indexes := []uint64{target.Index}
	switch action := target.Output.Action; {
	case action == custody.ActionAccepted:
		indexes = append(indexes, target.Output.Reference)
	case target.Operation.IsLateMovement():
	case action == custody.ActionMoved && target.Access == custody.AccessPublic && target.Index > container.HolderIndex:
		readers = append(readers, container.GetGiver())
	}
	for _, index := range indexes {
		opened, err := source.GetEntry(container.Number, index)
		if err != nil {
			return nil, err
		}
		readers = append(readers, opened.Operation.Readers...)
	}
	return readers, nil
}
