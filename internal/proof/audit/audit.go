package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// flushDirtyBytes bounds the memory of the rebuilt state.
	flushDirtyBytes = 128 << 20
	// progressEntryCount is the number of entries between calls of OnProgress.
	progressEntryCount = 100_000

	replayMismatchMessage = "executing its transaction again gives another entry"
)

// Options configures Run.
type Options struct {
	Source Source
	// Genesis is the trusted genesis configuration. If it is nil, the ledger's own
	// is used, and the caller should compare Report.Consortium with the known ID.
	Genesis     *consortium.Config
	Contracts   execution.Registry
	CheckEngine func(*consortium.Config) error
	// FS and Directory name an empty directory for the rebuilt state.
	FS        vfs.FS
	Directory string
	// OnProgress, if set, is called now and then with the entries checked so far.
	OnProgress func(checkedCount, totalCount uint64)
}

// Report counts what an audit has checked. Generation is the number of restores in the private chain, plus 1.
type Report struct {
	Consortium          string `json:"consortium"`
	Company             string `json:"company"`
	PrivateSize         uint64 `json:"private_size"`
	SharedSize          uint64 `json:"shared_size"`
	CertifiedSize       uint64 `json:"certified_size"`
	Epoch               uint64 `json:"epoch"`
	Generation          uint64 `json:"generation"`
	TransactionCount    uint64 `json:"transaction_count"`
	BatchSignatureCount uint64 `json:"batch_signature_count"`
	WeaveCount          uint64 `json:"weave_count"`
	AnchorCount         uint64 `json:"anchor_count"`
	// UnopenedAnchorCount counts the company's batches from a generation that was
	// lost, whose private entries are not in this ledger.
	UnopenedAnchorCount uint64 `json:"unopened_anchor_count"`
	StateRowCount       uint64 `json:"state_row_count"`
	// AbandonedWeaveCount counts the markers of shared entries that an offline recovery has abandoned. Their roots and
	// the rows that private transactions have read from them cannot be checked.
	AbandonedWeaveCount uint64 `json:"abandoned_weave_count,omitempty"`
	// UncheckedTransactionCount counts the private transactions that ran on an abandoned snapshot. The audit takes their
	// result from the private state that the restore has recorded.
	UncheckedTransactionCount uint64 `json:"unchecked_transaction_count,omitempty"`
}

// Violation is a fault of the ledger, as opposed to a failure to read it. It
// quotes no private contents.
type Violation struct{ message string }

func (v *Violation) Error() string { return v.message }

type openedAnchor struct {
	anchor     ledger.Hash
	generation uint64
}

// auditor replays a company ledger in the order in which its nodes applied it.
type auditor struct {
	Options
	// readErr is the first failure to read an earlier entry for a transaction.
	readErr         error
	summary         *Summary
	report          Report
	private, shared *cursor
	pageWorkers     sync.WaitGroup
	signatures      *signatureChecker
	state           *state.Store
	executor        *execution.Executor
	sharedReplay    execution.SharedReplay
	keyring         *consortium.Keyring

	lineages ledger.Lineages
	// privateVersions holds the custom private contracts that an entry has activated.
	privateVersions map[string]int
	abandoned       execution.AbandonedStates
	rewindCount     int
	// markedSize is the shared size in the last weave marker or rewind.
	markedSize       uint64
	slot             uint64
	sharedTime       int64
	lastBatchNumbers map[string]uint64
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
	encoded                []byte
}

// Run audits the ledger of a source up to its size at the start. The error is a
// *Violation if the ledger fails a check.
func Run(ctx context.Context, options Options) (report Report, err error) {
	encoded, err := options.Source.ReadSummary(ctx)
	if err != nil {
		return report, err
	}
	a := &auditor{
		Options:            options,
		lastBatchNumbers:   map[string]uint64{},
		openedAnchors:      map[uint64][]openedAnchor{},
		displacedAnchors:   map[ledger.Hash]uint64{},
		anchoredGeneration: 1,
		signatures:         newSignatureChecker(),
	}
	if a.summary, err = decodeSummary(encoded); err != nil {
		return report, err
	}
	if a.state, err = state.Open(options.FS, options.Directory, state.Options{}); err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, a.state.Close()) }()
	if err := sharedlane.LoadContainerTable(a.state, options.Contracts); err != nil {
		return report, err
	}
	a.executor = execution.NewExecutor(options.Contracts, a.state, options.CheckEngine)
	a.sharedReplay.Executor = a.executor
	a.executor.SetPrivateEntries(func(index uint64) ([]byte, error) {
		data, err := a.private.readEarlierEntry(ctx, index)
		a.readErr = cmp.Or(a.readErr, err)
		return data, a.readErr
	})
	ctx, cancel := context.WithCancel(ctx)
	defer a.pageWorkers.Wait()
	defer cancel()
	a.private = a.newCursor(ctx, storage.PrivateChain, a.summary.PrivateSize)
	a.shared = a.newCursor(ctx, storage.SharedChain, a.summary.SharedSize)
	a.report = Report{Company: a.summary.Company, PrivateSize: a.summary.PrivateSize, SharedSize: a.summary.SharedSize}
	a.certificates = a.summary.Certificates
	a.abandoned = execution.AbandonedStates{Rewinds: a.summary.Rewinds, ReadEntry: func(index uint64) ([]byte, error) {
		return a.private.fetchEntry(ctx, index)
	}}
	a.privateVersions = map[string]int{}

	err = a.checkGenesis(ctx)
	for err == nil && !a.private.isAtEnd() {
		err = a.checkPrivateEntry(ctx)
	}
	// The node may have executed slots whose marker is not committed yet.
	for err == nil && !a.shared.isAtEnd() {
		err = a.checkSlot(ctx)
	}
	if err == nil {
		err = a.checkEnd()
	}
	err = cmp.Or(a.signatures.waitForViolation(), err)
	if stateErr := cmp.Or(a.state.Err(), a.readErr); stateErr != nil {
		err = stateErr // A failed local read would explain any violation.
	}
	return a.report, err
}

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
	if a.keyring, err = consortium.NewKeyring(id, config); err != nil {
		return a.shared.fail("%v", err)
	}
	a.executor.StartEpoch(a.keyring)
	a.report.Epoch = config.Epoch
	a.sharedTime = config.GetEpochStartTime(a.sharedTime)
	return a.Contracts.CheckSharedSupport(config)
}

func (a *auditor) checkPrivateEntry(ctx context.Context) error {
	if err := a.private.readEntry(ctx); err != nil {
		return err
	}
	entry := a.private.entry
	for _, rewind := range a.summary.Rewinds {
		if rewind.Start == a.private.index && (entry.IsRestore || entry.Kind == ledger.KindOpening) {
			a.markedSize = min(a.markedSize, rewind.SharedSize)
			a.rewindCount++
		}
	}
	switch {
	case entry.Kind == ledger.KindOpening || entry.Kind == ledger.KindLineage && a.report.Generation > 0:
		if err := a.checkOpening(entry); err != nil {
			return err
		}
	case a.report.Generation == 0:
		return a.private.fail("it is not an opening entry")
	case entry.Kind == ledger.KindWeave:
		return a.checkWeave(ctx)
	case entry.Kind == ledger.KindAbandonedState:
		if err := a.abandoned.LoadCheckpointRows(a.state, a.private.index, entry); err != nil {
			return err
		}
		if err := a.flushStateIfDue(); err != nil {
			return err
		}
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
			expected.Generation, expected.LinkedIndex = a.lineages.GetLast().Generation, entry.LinkedIndex
		}
		a.report.UncheckedTransactionCount++
		check := func() error {
			a.report.UncheckedTransactionCount--
			return a.checkPrivateTransaction(expected)
		}
		if err := a.abandoned.RunTransaction(a.executor, a.private.index, entry, check); err != nil {
			return err
		}
	default:
		return a.private.fail("it has kind %d, which only the shared chain holds", entry.Kind)
	}
	if entry.SharedSize != a.markedSize {
		return a.private.fail("it records shared size %d, expected %d", entry.SharedSize, a.markedSize)
	}
	return nil
}

// checkOpening starts the lineage of entry. Only a restore excuses the anchors of lost batches.
func (a *auditor) checkOpening(entry *ledger.Entry) error {
	index, last := a.private.index, a.lineages.GetLast()
	if entry.Kind == ledger.KindOpening || entry.IsRestore {
		a.anchorViolation = nil
		a.report.Generation++
	}
	minGeneration := last.Generation + ledger.MaxNumberedGeneration
	switch {
	case entry.Kind == ledger.KindLineage || !last.IsNumbered():
		if entry.Generation < minGeneration || entry.FirstVersion < last.GetVersion(index) {
			return a.private.fail("it opens generation %d at version %d, expected at least %d and %d", entry.Generation,
				entry.FirstVersion, minGeneration, last.GetVersion(index))
		}
	case entry.Origin != a.summary.Company || entry.Generation != a.report.Generation:
		return a.private.fail("it opens generation %d of %q, expected %d of %q", entry.Generation, entry.Origin,
			a.report.Generation, a.summary.Company)
	}
	a.lineages = a.lineages.AppendOpening(index, entry)
	a.executor.SetLineages(a.lineages)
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

func (a *auditor) checkWeave(ctx context.Context) error {
	marker := a.private.entry
	if marker.SharedStart != a.markedSize {
		return a.private.fail("it weaves from shared:%d, expected shared:%d", marker.SharedStart, a.markedSize)
	}
	keptSize := a.summary.Rewinds.GetKeptSize(a.private.index, marker.SharedSize)
	for a.shared.readCount < keptSize {
		if err := a.checkSlot(ctx); err != nil {
			return err
		}
	}
	if keptSize < marker.SharedSize {
		a.report.AbandonedWeaveCount++
	} else if a.shared.readCount != marker.SharedSize || a.shared.getRoot() != marker.SharedRoot {
		return a.private.fail("its size %d and root do not match the end of a slot of the shared chain",
			marker.SharedSize)
	}
	a.report.WeaveCount++
	a.markedSize = marker.SharedSize
	return nil
}

func (a *auditor) checkSlot(ctx context.Context) error {
	if next := a.certificates; len(next) > 0 && next[0].IsRecovery && next[0].Size == a.shared.readCount+1 {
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
	if header.ClockLag != 0 && !a.keyring.Config.HasRuleVersion(consortium.RuleVersion3) {
		return a.shared.fail("it has a clock lag, which needs rule version 3")
	}
	a.slot, a.sharedTime = header.Slot, header.Time
	a.executor.BeginSlot(header)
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
	if _, err := a.executor.EndSlot(a.shared.readCount); err != nil {
		return err
	}
	a.keyring = a.executor.GetKeyring()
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
		if certificate.Size != a.shared.readCount || certificate.Root != a.shared.getRoot() {
			return false, a.shared.fail("the chain up to here differs from the certificate of slot %d", a.slot)
		}
		a.report.CertifiedSize, isCertified = certificate.Size, true
	}
	return isCertified, nil
}

func (a *auditor) checkBatch(ctx context.Context, batch ledger.Batch) error {
	if a.lastBatchNumbers[batch.Origin]++; batch.Number != a.lastBatchNumbers[batch.Origin] {
		return a.shared.fail("slot %d takes batch %d of %q, expected batch %d", a.slot, batch.Number, batch.Origin,
			a.lastBatchNumbers[batch.Origin])
	}
	var requestList []byte
	for offset := range batch.TransactionCount {
		if err := a.shared.readKind(ctx, ledger.KindShared); err != nil {
			return err
		}
		batch.Body = ledger.AppendTransaction(batch.Body, a.shared.entry.Transaction)
		expected := &ledger.Entry{Kind: ledger.KindShared, Origin: batch.Origin, Time: a.sharedTime}
		expected.Transaction, expected.RequestListPart = a.shared.entry.Transaction, a.shared.entry.RequestListPart
		// The batch's signature covers only the concatenation of the parts.
		if !ledger.IsRequestListPartAt(expected.RequestListPart, offset, len(requestList)) {
			return a.shared.fail("batch %d of %q has a part of its request list in the wrong entry", batch.Number, batch.Origin)
		}
		requestList = append(requestList, expected.RequestListPart...)
		a.executor.ChargeTransaction(a.shared.entry)
		endsBatch := offset+1 == batch.TransactionCount
		if mismatch := a.sharedReplay.AddEntry(a.shared.index, expected, a.shared.data, endsBatch); mismatch != nil {
			return newEntryViolation(storage.SharedChain, mismatch.Index, replayMismatchMessage)
		}
		if err := a.countTransaction(); err != nil {
			return err
		}
	}
	batch.RequestList = string(requestList)
	if err := batch.CheckRuleVersion(a.keyring.Config); err != nil {
		return a.shared.fail("%v", err)
	}
	a.signatures.addBatch(signedBatch{batch, a.keyring, a.slot, a.shared.index})
	a.report.BatchSignatureCount++
	if batch.Origin != a.summary.Company {
		return nil
	}
	for _, opened := range a.openedAnchors[batch.Number] {
		a.displacedAnchors[opened.anchor] = opened.generation
	}
	switch generation, isOpened := a.displacedAnchors[batch.Anchor]; {
	case isOpened:
		a.report.AnchorCount++
		a.anchoredGeneration = max(a.anchoredGeneration, generation)
		delete(a.displacedAnchors, batch.Anchor)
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

// checkPrivateTransaction executes the private cursor's transaction in the context that
// expected holds, and requires the same entry to result.
func (a *auditor) checkPrivateTransaction(expected *ledger.Entry) error {
	stored := a.private.entry.Transaction
	a.executor.Execute(contract.Private, a.private.index, []byte(stored.Contract), stored.Payload, expected)
	if a.encoded = ledger.AppendEntry(a.encoded[:0], expected); !bytes.Equal(a.encoded, a.private.data) {
		return a.private.fail(replayMismatchMessage)
	}
	return a.countTransaction()
}

// countTransaction reports the progress, and flushes the state if that is due.
func (a *auditor) countTransaction() error {
	if a.report.TransactionCount++; a.OnProgress != nil && a.report.TransactionCount%progressEntryCount == 0 {
		a.OnProgress(a.private.readCount+a.shared.readCount, a.private.size+a.shared.size)
	}
	return a.flushStateIfDue()
}

func (a *auditor) flushStateIfDue() error {
	if a.state.GetDirtyBytes() >= flushDirtyBytes {
		return a.state.BeginFlush(nil).Commit()
	}
	return nil
}

func (a *auditor) checkEnd() error {
	hasher, rows := newStateHasher(), a.state.NewIterator(nil, nil)
	for rows.Next() {
		hasher.addRow(rows.Key(), rows.Value())
	}
	if err := rows.Close(); err != nil {
		return err
	}
	view := a.state.NewView()
	defer view.Close()
	if err := view.VisitResidentRows(hasher.addRow); err != nil {
		return err
	}
	a.report.StateRowCount = hasher.rowCount
	switch {
	case a.anchorViolation != nil:
		return a.anchorViolation
	case a.rewindCount != len(a.summary.Rewinds):
		return &Violation{"the node reports abandoned shared entries that no restore has removed"}
	case a.report.CertifiedSize > a.markedSize:
		return &Violation{fmt.Sprintf("no weave marker places the entries from shared:%d", a.markedSize)}
	case len(a.certificates) > 0:
		return &Violation{
			fmt.Sprintf("the certificate of slot %d matches no slot of the shared chain", a.certificates[0].Slot),
		}
	case a.private.getRoot() != a.summary.PrivateRoot:
		return &Violation{"the private chain's entries do not match its stored root"}
	case hasher.computeDigest() != a.summary.StateDigest:
		return &Violation{"the node's state differs from the state that its ledger produces"}
	}
	return nil
}
