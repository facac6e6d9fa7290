package preparation

import (
	"context"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/ledger"
)

// isUnconditionalReport reports whether operation is a dated report that no expected version keeps from repeating.
func isUnconditionalReport(operation *custody.Operation) bool {
	return operation.IsDatedReport() && operation.ExpectedVersion == 0
}

// mayBeLateTransfer reports whether a handoff or a receive that arrived at now can belong to an ended custody. A recent
// or a conditional one is meant to move the container now, so it fails if another came first.
func mayBeLateTransfer(operation *custody.Operation, now time.Time) bool {
	return operation.IsLateTransfer() ||
		(operation.ExpectedVersion == 0 && !operation.IsImmediate && isOld(operation, now))
}

// isOld reports whether operation is dated before now, whatever the clocks' skew.
func isOld(operation *custody.Operation, now time.Time) bool {
	eventTime := operation.Event.Time
	return !eventTime.IsZero() && eventTime.UnixMilli < now.Add(-custody.MaxClockSkew).UnixMilli()
}

// countPrecedingReports sets item.precedingCount. A copy of an earlier item gets that item's count, so that the
// contract takes it for a repeat.
func countPrecedingReports(transactions []ledger.Transaction, items []item) {
	if len(items) == 1 {
		return
	}
	containerCounts, payloadCounts := map[string]uint64{}, map[string]uint64{}
	for index := range items {
		next := &items[index]
		if !next.operation.IsDatedReport() {
			continue
		}
		payload := string(transactions[next.offset].Payload)
		if _, isCopy := payloadCounts[payload]; !isCopy {
			payloadCounts[payload] = containerCounts[next.operation.Container]
			containerCounts[next.operation.Container]++
		}
		next.precedingCount = payloadCounts[payload]
	}
}

// setHistoryCheck attaches check, and extends it to the request's earlier reports.
func (i *item) setHistoryCheck(check custody.HistoryCheck) {
	check.Version = max(check.Version, 1) + i.precedingCount
	if i.precedingCount > 0 && check.Finding == custody.FindingOtherHolder {
		check.Finding = custody.FindingNew
	}
	i.operation.HistoryCheck = check
}

// checkRows completes the unconditional reports that their rows show to be new, if the rows can be read at once.
func (p *Preparer) checkRows(items []item, now time.Time) {
	clock := custodyquery.GetClock(p.Service.GetProgress())
	p.Service.PeekSharedState(custody.Name, func(state contract.Reader) {
		for index := range items {
			next := &items[index]
			if !next.needsCheck || !p.canCheckLocally(next, now) {
				continue
			}
			mayPredateRow := p.mayPredateRow(&next.operation, now)
			check := custody.CheckRow(state, clock, p.Opener.Company, &next.operation, mayPredateRow)
			if check.Version != 0 {
				next.setHistoryCheck(check)
				next.needsCheck = false
			}
		}
	})
}

// canCheckLocally reports whether next needs no linearizable read. The contract checks what the node has not seen,
// but it cannot make a report a late transfer.
func (p *Preparer) canCheckLocally(next *item, now time.Time) bool {
	return !next.needsState && (!next.needsCheck || !mayBeLateTransfer(&next.operation, now) ||
		now.Sub(time.UnixMilli(p.Service.GetProgress().GetPresentSharedTime())) < maxSharedTimeAge)
}

// checkLocally tries to complete items from the node's own state, and reports whether it did.
func (p *Preparer) checkLocally(ctx context.Context, items []item, now time.Time) bool {
	if slices.ContainsFunc(items, func(next item) bool { return !p.canCheckLocally(&next, now) }) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, minReadTimeout/2)
	defer cancel()
	pass, err := p.runPass(ctx, pass{items: items, now: now, isLocal: true})
	if err != nil || slices.ContainsFunc(pass.items, func(next item) bool {
		return next.operation.HistoryCheck.Finding != custody.FindingNew
	}) {
		return false
	}
	copy(items, pass.items)
	return true
}

// leaveChecksToContract completes items without the state if they are only timely transfers, and reports whether it
// did. They thus still queue while the node cannot read the shared state.
func leaveChecksToContract(items []item, now time.Time) bool {
	if slices.ContainsFunc(items, func(next item) bool {
		return next.needsState || (next.needsCheck && isOld(&next.operation, now))
	}) {
		return false
	}
	for index := range items {
		if items[index].needsCheck {
			items[index].setHistoryCheck(custody.HistoryCheck{Finding: custody.FindingOtherHolder})
		}
	}
	return true
}
