package audit

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/ledger"
)

func (a *auditor) checkGenesis(ctx context.Context) error {
	if err := a.shared.readKind(ctx, ledger.KindConfiguration); err != nil {
		return err
	}
	genesis, err := consortium.ParseConfig(a.shared.entry.Config)
	if err != nil {
		return a.shared.fail("%v", err)
	}
	id := genesis.ComputeID()
	if a.Genesis != nil && id != a.Genesis.ComputeID() {
		return a.shared.fail("it founds consortium %s, expected %s", id, a.Genesis.ComputeID())
	}
	a.report.Consortium, a.report.CertifiedSize = id.String(), 1
	return a.startEpoch(id, genesis)
}

func (a *auditor) startEpoch(id consortium.ID, config *consortium.Config) (err error) {
	a.keyring, err = consortium.NewKeyring(id, config)
	if err != nil {
		return a.shared.fail("%v", err)
	}
	a.executor.StartEpoch(a.keyring)
	a.report.Epoch = config.Epoch
	a.sharedTime = config.GetEpochStartTime(a.sharedTime)
	return a.Contracts.CheckSharedSupport(config)
}

func (a *auditor) checkSlot(ctx context.Context) error {
	if next := a.certificates; len(next) > 0 && next[0].IsRecovery && next[0].Size == a.shared.tree.GetSize()+1 {
		return a.checkRecovery(ctx)
	}
	if err := a.shared.readKind(ctx, ledger.KindSlotHeader); err != nil {
		return err
	}
	header, epoch := a.shared.entry, a.keyring.Config.Epoch
	if a.hasUncertifiedEpochEnd {
		return a.shared.fail("epoch %d starts without a certificate for the end of the previous one", epoch)
	}
	if header.Epoch != epoch || header.Slot != a.slot+1 || header.Time < a.sharedTime {
		return a.shared.fail(
			"it heads slot %d of epoch %d at time %d, expected slot %d of epoch %d at time %d or later", header.Slot,
			header.Epoch, header.Time, a.slot+1, epoch, a.sharedTime)
	}
	a.slot, a.sharedTime = header.Slot, header.Time
	a.executor.BeginSlot(&header)
	for _, batchHeader := range header.Batches {
		if err := a.checkBatch(ctx, ledger.Batch{BatchHeader: batchHeader}); err != nil {
			return err
		}
	}
	next := a.executor.GetNextConfig()
	if next != nil {
		if err := a.shared.readKind(ctx, ledger.KindConfiguration); err != nil {
			return err
		}
		if !bytes.Equal(a.shared.entry.Config, next.Encode()) {
			return a.shared.fail("it is not the configuration that governance approved")
		}
	}
	if _, err := a.executor.EndSlot(a.shared.tree.GetSize()); err != nil {
		return err
	}
	return a.finishSlot(next)
}

// checkRecovery checks the slot of an offline recovery, whose certificate is the next one.
func (a *auditor) checkRecovery(ctx context.Context) error {
	if err := a.shared.readKind(ctx, ledger.KindConfiguration); err != nil {
		return err
	}
	a.slot++
	next, err := sharedlane.ExecuteRecovery(a.executor, a.keyring.Config, a.shared.entry.Config, a.slot, a.shared.index)
	if err != nil {
		return a.shared.fail("%v", err)
	}
	return a.finishSlot(next)
}

// finishSlot checks the slot's certificates, and starts the epoch of next unless that is nil.
func (a *auditor) finishSlot(next *consortium.Config) error {
	isCertified, err := a.checkCertificates()
	if err != nil || next == nil {
		return err
	}
	a.hasUncertifiedEpochEnd = !isCertified
	return a.startEpoch(a.keyring.ID, next)
}

// checkCertificates verifies those of the slot that has just ended.
func (a *auditor) checkCertificates() (isCertified bool, err error) {
	for ; len(a.certificates) > 0 && a.certificates[0].Slot == a.slot; a.certificates = a.certificates[1:] {
		certificate := a.certificates[0]
		if err := certificate.Verify(a.keyring); err != nil {
			return false, a.shared.fail("slot %d: %v", a.slot, err)
		}
		if certificate.Size != a.shared.tree.GetSize() || certificate.Root != a.shared.getRoot() {
			return false, a.shared.fail("the chain up to here differs from the certificate of slot %d", a.slot)
		}
		a.report.CertifiedSize, isCertified = certificate.Size, true
	}
	return isCertified, nil
}

func (a *auditor) checkBatch(ctx context.Context, batch ledger.Batch) error {
	if expected := a.lastBatchNumbers.GetNext(a.keyring.Config, &batch.BatchHeader); batch.Number != expected {
		return a.shared.fail("slot %d takes batch %d of %q, expected batch %d", a.slot, batch.Number, batch.Origin,
			expected)
	}
	a.lastBatchNumbers.SetLast(&batch.BatchHeader)
	for range batch.TransactionCount {
		if err := a.shared.readKind(ctx, ledger.KindShared); err != nil {
			return err
		}
		batch.Body = ledger.AppendTransaction(batch.Body, a.shared.entry.Transaction)
		expected := &ledger.Entry{Kind: ledger.KindShared, Origin: batch.Origin, Time: a.sharedTime}
		if err := a.checkTransaction(contract.Shared, a.shared, expected); err != nil {
			return err
		}
	}
	if !batch.Verify(a.keyring) {
		return a.shared.fail("batch %d of %q in slot %d does not match its signature", batch.Number, batch.Origin,
			a.slot)
	}
	a.report.BatchSignatureCount++
	if batch.Origin != a.summary.Company {
		return nil
	}
	candidates := a.openedAnchors[batch.Number]
	isMatch := func(opened openedAnchor) bool { return opened.anchor == batch.Anchor }
	switch position := slices.IndexFunc(candidates, isMatch); {
	case position >= 0:
		a.report.AnchorCount++
		a.anchoredGeneration = max(a.anchoredGeneration, candidates[position].generation)
	case a.anchoredGeneration < a.report.Generation:
		a.report.UnopenedAnchorCount++
	default:
		a.report.UnopenedAnchorCount++
		a.anchorViolation = cmp.Or(a.anchorViolation,
			a.shared.fail("the anchor of the company's batch %d does not match its private chain", batch.Number))
	}
	delete(a.openedAnchors, batch.Number)
	return nil
}
