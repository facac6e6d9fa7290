package audit

import (
	"bytes"
	"cmp"
	"context"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	"github.com/nerova-freight/ledger/ledger"
)

type openedAnchor struct {
	anchor     ledger.Hash
	generation uint64
}

// sharedLane replays the shared chain, as far as the private chain's markers direct it.
type sharedLane struct {
	*auditor
	cursor     *cursor
	signatures *signatureChecker
	state      *state.Store
	executor   *execution.Executor
	replay     execution.SharedReplay
	views      *viewlog.Logs
	// keyring is that of the next slot, and slotKeyring that of the last one.
	keyring, slotKeyring *consortium.Keyring
	transactionCount     uint64

	slot             uint64
	sharedTime       int64
	lastBatchNumbers ledger.LastBatchNumbers
	// generation is Report.Generation at the lane's position in the private chain.
	generation uint64
	// openedAnchors holds the anchors of the company's batches still to come, by number.
	openedAnchors map[uint64][]openedAnchor
	// displacedAnchors holds the generation of each opened anchor whose number another batch has taken.
	displacedAnchors map[ledger.Hash]uint64
	// anchoredGeneration is the generation of the last anchor found in the shared
	// chain. Once it is the current one, no lost generation's batch can follow.
	anchoredGeneration uint64
	// anchorViolation describes an anchor that did not match. A later generation excuses it: a company whose
	// disks were rolled back weaves its lost batches first, and is restored afterwards.
	anchorViolation error
	// certificates holds those still to come.
	certificates []ledger.Certificate
	// hasUncertifiedEpochEnd is set once an epoch has ended with no certificate,
	// after which no slot may follow.
	hasUncertifiedEpochEnd bool
	// provedSize is the size of the summary's removal proof, once that is verified.
	provedSize uint64
}

func (a *auditor) newSharedLane(ctx context.Context, store *state.Store) *sharedLane {
	executor := execution.NewExecutor(a.Contracts, store, a.CheckEngine)
	return &sharedLane{
		auditor: a, cursor: a.newCursor(ctx, storage.SharedChain, a.summary.SharedSize, executor, store),
		signatures: newSignatureChecker(), state: store, executor: executor,
		replay: execution.SharedReplay{Executor: executor}, lastBatchNumbers: ledger.LastBatchNumbers{},
		openedAnchors: map[uint64][]openedAnchor{}, displacedAnchors: map[ledger.Hash]uint64{}, anchoredGeneration: 1,
		certificates: a.summary.Certificates,
		views:        viewlog.New(store, viewlog.Options{ListPublicRanges: executor.ListPublicRanges}),
	}
}

// startGeneration follows a restore, which excuses the anchors of lost batches.
func (l *sharedLane) startGeneration() error {
	l.anchorViolation = nil
	l.generation++
	return nil
}

func (l *sharedLane) addOpenedAnchor(batchNumber uint64, anchor ledger.Hash) error {
	l.openedAnchors[batchNumber] = append(l.openedAnchors[batchNumber], openedAnchor{anchor, l.generation})
	return nil
}

// checkSlotsUntil checks slots until at least size entries are read.
func (l *sharedLane) checkSlotsUntil(ctx context.Context, size uint64) (err error) {
	for err == nil && l.cursor.readCount < size {
		err = l.checkSlot(ctx)
	}
	return err
}

// checkMarker checks the slots of the weave marker at index of the private chain, which has size and root.
func (l *sharedLane) checkMarker(ctx context.Context, index, size uint64, root ledger.Hash) error {
	keptSize := l.summary.Rewinds.GetKeptSize(index, size)
	if err := l.checkSlotsUntil(ctx, keptSize); err != nil {
		return err
	}
	if keptSize < size {
		l.report.AbandonedWeaveCount++
	} else if l.cursor.readCount != size || l.cursor.getRoot() != root {
		return newEntryViolation(storage.PrivateChain, index,
			"its size %d and root do not match the end of a slot of the shared chain", size)
	}
	l.report.WeaveCount++
	return nil
}

func (l *sharedLane) checkGenesis(ctx context.Context) error {
	if err := l.cursor.readKind(ctx, ledger.KindConfiguration); err != nil {
		return err
	}
	genesis, err := consortium.ParseConfig(l.cursor.entry.Config)
	if err != nil {
		return l.cursor.fail("%v", err)
	}
	id := genesis.ComputeID()
	if l.Genesis != nil && id != l.Genesis.ComputeID() {
		return l.cursor.fail("it founds consortium %s, expected %s", id, l.Genesis.ComputeID())
	}
	l.report.Consortium, l.report.CertifiedSize = id.String(), 1
	err = l.startEpoch(id, genesis)
	l.slotKeyring = l.keyring
	return err
}

func (l *sharedLane) startEpoch(id consortium.ID, config *consortium.Config) (err error) {
	if l.keyring, err = consortium.NewKeyring(id, config); err != nil {
		return l.cursor.fail("%v", err)
	}
	l.executor.StartEpoch(l.keyring)
	l.report.Epoch = config.Epoch
	l.sharedTime = config.GetEpochStartTime(l.sharedTime)
	return l.Contracts.CheckSharedSupport(config)
}

func (l *sharedLane) checkSlot(ctx context.Context) error {
	if next := l.certificates; len(next) > 0 && next[0].IsRecovery && next[0].Size == l.cursor.readCount+1 {
		return l.checkRecovery(ctx)
	}
	if err := l.cursor.readKind(ctx, ledger.KindSlotHeader); err != nil {
		return err
	}
	header, epoch := l.cursor.entry, l.keyring.Config.Epoch
	if l.hasUncertifiedEpochEnd {
		return l.cursor.fail("epoch %d starts without a certificate for the end of the previous one", epoch)
	}
	if header.Epoch != epoch || header.Slot != l.slot+1 || header.Time < l.sharedTime {
		return l.cursor.fail(
			"it heads slot %d of epoch %d at time %d, expected slot %d of epoch %d at time %d or later", header.Slot,
			header.Epoch, header.Time, l.slot+1, epoch, l.sharedTime)
	}
	if header.ClockLag != 0 && !l.keyring.Config.HasRuleVersion(consortium.RuleVersion3) {
		return l.cursor.fail("it has a clock lag, which needs rule version 3")
	}
	l.slot, l.sharedTime = header.Slot, header.Time
	l.executor.BeginSlot(header)
	l.views.BeginSlot(l.cursor.index, header, l.keyring.Config.Participants)
	for _, batchHeader := range header.Batches {
		if err := l.checkBatch(ctx, ledger.Batch{BatchHeader: batchHeader}); err != nil {
			return err
		}
	}
	if err := l.checkViewLogs(ctx); err != nil {
		return err
	}
	next := l.executor.GetNextConfig()
	if next != nil {
		if err := l.cursor.readKind(ctx, ledger.KindConfiguration); err != nil {
			return err
		}
		if !bytes.Equal(l.cursor.entry.Config, next.Encode()) {
			return l.cursor.fail("it is not the configuration that governance approved")
		}
	}
	if _, err := l.executor.EndSlot(l.cursor.readCount); err != nil {
		return err
	}
	l.keyring = l.executor.GetKeyring()
	return l.finishSlot(next)
}

// checkViewLogs checks the entries that follow the slot's transactions.
func (l *sharedLane) checkViewLogs(ctx context.Context) error {
	entries, err := sharedlane.EndViewSlot(l.views, l.executor, l.slot, l.sharedTime, l.cursor.readCount)
	for index := 0; index < len(entries) && err == nil; index++ {
		if err = l.cursor.readEntry(ctx); err == nil && !bytes.Equal(l.cursor.data, entries[index]) {
			err = l.cursor.fail("it does not match the view logs that follow from slot %d", l.slot)
		}
	}
	return err
}

// checkRecovery checks the slot of an offline recovery, whose certificate is the next one.
func (l *sharedLane) checkRecovery(ctx context.Context) error {
	if err := l.cursor.readKind(ctx, ledger.KindConfiguration); err != nil {
		return err
	}
	l.slot++
	next, err := sharedlane.ExecuteRecovery(l.executor, l.keyring.Config, l.cursor.entry.Config, l.slot, l.cursor.index)
	if err != nil {
		return l.cursor.fail("%v", err)
	}
	l.views.AddRecovery(l.slot, l.cursor.index, next)
	return l.finishSlot(next)
}

// finishSlot checks the slot's certificates, and starts the epoch of next unless that is nil.
func (l *sharedLane) finishSlot(next *consortium.Config) error {
	l.slotKeyring = l.keyring
	if err := l.checkRemovalProof(); err != nil {
		return err
	}
	isCertified, err := l.checkCertificates()
	if err != nil || next == nil {
		return err
	}
	l.hasUncertifiedEpochEnd = !isCertified
	return l.startEpoch(l.keyring.ID, next)
}

// checkCertificates verifies those of the slot that has just ended.
func (l *sharedLane) checkCertificates() (isCertified bool, err error) {
	for ; len(l.certificates) > 0 && l.certificates[0].Slot == l.slot; l.certificates = l.certificates[1:] {
		certificate := l.certificates[0]
		if err := certificate.Verify(l.keyring); err != nil {
			return false, l.cursor.fail("slot %d: %v", l.slot, err)
		}
		if certificate.Size != l.cursor.readCount || certificate.Root != l.cursor.getRoot() {
			return false, l.cursor.fail("the chain up to here differs from the certificate of slot %d", l.slot)
		}
		l.report.CertifiedSize, isCertified = certificate.Size, true
	}
	return isCertified, nil
}

// checkRemovalProof verifies the summary's, if it is for the slot that has just ended.
func (l *sharedLane) checkRemovalProof() error {
	proof := l.summary.RemovalProof
	if proof == nil || proof.Size != l.cursor.readCount {
		return nil
	}
	certificate := &proof.Certificate
	if err := cmp.Or(certificate.Verify(l.keyring), chain.VerifyRange(
		l.cursor.index, [][]byte{l.cursor.data}, proof.Hashes, certificate.Size, certificate.Root)); err != nil {
		return l.cursor.fail("the removal proof under the certificate of slot %d: %v", certificate.Slot, err)
	}
	tree := chain.NewTreeBeforeRange(l.cursor.index, proof.Hashes)
	if tree.Append(l.cursor.data); tree.GetRoot() != l.cursor.getRoot() {
		return l.cursor.fail("the chain up to here differs from the certificate of slot %d", certificate.Slot)
	}
	l.provedSize = proof.Size
	return nil
}

func (l *sharedLane) checkBatch(ctx context.Context, batch ledger.Batch) error {
	if expected := l.lastBatchNumbers.GetNumber(batch.Origin, batch.GetSequence()) + 1; batch.Number != expected {
		return l.cursor.fail("slot %d takes batch %d of %q, expected batch %d", l.slot, batch.Number, batch.Origin, expected)
	}
	l.lastBatchNumbers.AddBatch(&batch.BatchHeader)
	var requestList []byte
	for offset := range batch.TransactionCount {
		if err := l.cursor.readKind(ctx, ledger.KindShared); err != nil {
			return err
		}
		batch.Body = ledger.AppendTransaction(batch.Body, l.cursor.entry.Transaction)
		expected := &ledger.Entry{Kind: ledger.KindShared, Origin: batch.Origin, Time: l.sharedTime}
		expected.Transaction, expected.RequestListPart = l.cursor.entry.Transaction, l.cursor.entry.RequestListPart
		// The batch's signature covers only the concatenation of the parts.
		if !ledger.IsRequestListPartAt(expected.RequestListPart, offset, len(requestList)) {
			return l.cursor.fail("batch %d of %q has a part of its request list in the wrong entry", batch.Number, batch.Origin)
		}
		requestList = append(requestList, expected.RequestListPart...)
		l.executor.ChargeTransaction(l.cursor.entry)
		l.views.AddTransaction(l.cursor.index, l.cursor.entry.ViewPart, l.cursor.data)
		endsBatch := offset+1 == batch.TransactionCount
		if mismatch := l.replay.AddEntry(l.cursor.index, expected, l.cursor.data, endsBatch); mismatch != nil {
			return newEntryViolation(storage.SharedChain, mismatch.Index, replayMismatchMessage)
		}
		l.transactionCount++
		if err := l.flushStateIfDue(l.state); err != nil {
			return err
		}
	}
	batch.RequestList = string(requestList)
	if err := batch.CheckRuleVersion(l.keyring.Config); err != nil {
		return l.cursor.fail("%v", err)
	}
	if !batch.IsDiscarded() || !l.keyring.Config.HasRuleVersion(consortium.RuleVersion5) {
		l.signatures.addBatch(signedBatch{batch, l.keyring, l.slot, l.cursor.index})
		l.report.BatchSignatureCount++
	}
	if batch.Origin != l.summary.Company {
		return nil
	}
	for _, opened := range l.openedAnchors[batch.Number] {
		l.displacedAnchors[opened.anchor] = opened.generation
	}
	switch generation, isOpened := l.displacedAnchors[batch.Anchor]; {
	case isOpened:
		l.report.AnchorCount++
		l.anchoredGeneration = max(l.anchoredGeneration, generation)
		delete(l.displacedAnchors, batch.Anchor)
	case l.anchoredGeneration < l.generation:
		l.report.UnopenedAnchorCount++
	default:
		l.report.UnopenedAnchorCount++
		l.anchorViolation = cmp.Or(l.anchorViolation,
			l.cursor.fail("the anchor of the company's batch %d does not match its private chain", batch.Number))
	}
	delete(l.openedAnchors, batch.Number)
	return nil
}
