package audit

import (
	"context"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
)

func (a *auditor) checkPrivateEntry(ctx context.Context) error {
	if err := a.private.readEntry(ctx); err != nil {
		return err
	}
	entry, wovenSize := &a.private.entry, a.shared.tree.GetSize()
	if a.report.WeaveCount == 0 {
		wovenSize = 0 // The first marker places the genesis entry.
	}
	switch {
	case entry.Kind == ledger.KindOpening:
		a.anchorViolation = nil
		a.report.Generation++
		if entry.Origin != a.summary.Company || entry.Generation != a.report.Generation {
			return a.private.fail("it opens generation %d of %q, expected %d of %q", entry.Generation, entry.Origin,
				a.report.Generation, a.summary.Company)
		}
	case a.report.Generation == 0:
		return a.private.fail("it is not an opening entry")
	case entry.Kind == ledger.KindWeave:
		return a.checkWeave(ctx, wovenSize)
	case entry.Kind == ledger.KindAnchor:
		a.openedAnchors[entry.BatchNumber] = append(a.openedAnchors[entry.BatchNumber],
			openedAnchor{a.private.anchor, a.report.Generation})
	case entry.Kind == ledger.KindActivation:
		a.privateVersions[entry.Transaction.Contract] = entry.ContractVersion
		a.executor.SetPrivateVersions(a.privateVersions, 1)
		if err := a.Contracts.CheckPrivateSupport(a.privateVersions); err != nil {
			return err
		}
	case entry.Kind == ledger.KindPrivate:
		a.selectSharedReads(entry)
		expected := &ledger.Entry{
			Kind:       ledger.KindPrivate,
			Origin:     a.summary.Company,
			Time:       entry.Time,
			SharedSize: entry.SharedSize,
		}
		if entry.RuleVersion != 0 {
			expected.RuleVersion, expected.Credential = entry.RuleVersion, entry.Credential
			expected.Generation, expected.LinkedIndex = a.report.Generation, entry.LinkedIndex
		}
		if err := a.checkTransaction(contract.Private, a.private, expected); err != nil {
			return err
		}
	default:
		return a.private.fail("it has kind %d, which only the shared chain holds", entry.Kind)
	}
	if entry.SharedSize != wovenSize {
		return a.private.fail("it records shared size %d, expected %d", entry.SharedSize, wovenSize)
	}
	return nil
}

// selectSharedReads lets the transaction of entry read the shared state at its position. That checks the rows
// which the leader logged with it. A rejection for an undeclared read depends on the whole request,
// which the chain does not delimit, so it only has to attempt a shared read.
func (a *auditor) selectSharedReads(entry *ledger.Entry) {
	var reads execution.SharedReads
	if entry.Outcome.Code == contract.CodeUndeclaredRead {
		reads = execution.SharedReads{}
	}
	a.executor.SetSharedReads(reads)
}

func (a *auditor) checkWeave(ctx context.Context, wovenSize uint64) error {
	marker := &a.private.entry
	if marker.SharedStart != wovenSize {
		return a.private.fail("it weaves from shared:%d, expected shared:%d", marker.SharedStart, wovenSize)
	}
	for a.shared.tree.GetSize() < marker.SharedSize {
		if err := a.checkSlot(ctx); err != nil {
			return err
		}
	}
	if a.shared.tree.GetSize() != marker.SharedSize || a.shared.getRoot() != marker.SharedRoot {
		return a.private.fail("its size %d and root do not match the end of a slot of the shared chain",
			marker.SharedSize)
	}
	a.report.WeaveCount++
	a.markedSize = marker.SharedSize
	return nil
}
