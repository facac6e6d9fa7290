package preparation

import (
	"context"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
)

// maxSharedTimeAge is how old the last slot of a node can be while it counts as connected to the consortium.
const maxSharedTimeAge = 2 * time.Second

// hasUnnamedReaders reports whether the container determines some readers of operation.
func hasUnnamedReaders(operation *custody.Operation) bool {
	return needsSealing(operation) &&
		(isCorrection(operation) || (operation.Company == "" && operation.Kind != custody.KindRegister))
}

// confirmState reports whether the node has the consortium's state of arrivalTime. It takes at most half of the time
// of ctx, so that a request still queues while the consortium cannot be reached.
func (p *Preparer) confirmState(ctx context.Context, arrivalTime time.Time) bool {
	deadline, _ := ctx.Deadline()
	ctx, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	if p.confirmations.confirmEpoch(ctx, p.Service) == nil {
		return true
	}
	// The confirmation can also be slow because it follows the company's own backlog.
	sharedTime := time.UnixMilli(p.Service.GetProgress().GetPresentSharedTime())
	return sharedTime.After(arrivalTime) && time.Since(sharedTime).Abs() < maxSharedTimeAge
}

// chooseReaders limits the readers of next to the parties of its forecast output, since they can decrypt a rejected
// entry too. container is the forecast state before it.
func (p *pass) chooseReaders(next *item, container *custody.Container, output *custody.Output) {
	operation := &next.operation
	switch kind := operation.Kind; {
	case output.Action == 0:
		p.needsPresentState = true
		next.readers, next.isRejected = nil, p.hasPresentState
	case kind == custody.KindReceive && operation.Company == "" && operation.ExpectedVersion == 0:
		// The report must not take the container from a later holder, which could not read it.
		p.needsPresentState = true
		operation.Company = output.Counterparty
	case output.Counterparty != "":
		next.readers = append(next.readers, output.Counterparty)
	case operation.Reference != 0 && kind != custody.KindRelease:
	case container.Holder != p.Opener.Company:
		// A hold, a release, a remark or an annulment commits whoever the holder is by then.
		p.needsPresentState = true
		if p.hasPresentState {
			next.readers = append(next.readers, container.Holder)
		}
	case (kind == custody.KindMovement || kind == custody.KindRemark) &&
		operation.Visibility == custody.VisibilityInvolved:
		next.readers = append(next.readers, container.GetGiver())
	}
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
	case action.IsLateTransfer() && target.Operation.Kind == custody.KindConfirmCorrection:
		indexes = append(indexes, target.Operation.Reference)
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
