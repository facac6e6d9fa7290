package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/codec"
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

// Report counts what an audit has checked.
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
	state           *state.Store
	executor        *execution.Executor
	keyring         *consortium.Keyring

	// privateVersions holds the custom private contracts that an entry has activated.
	privateVersions map[string]int
	// markedSize is the shared size in the last weave marker.
	markedSize       uint64
	slot             uint64
	sharedTime       int64
	lastBatchNumbers ledger.BatchNumbers
	// openedAnchors holds the anchors of the company's batches still to come, by number.
	openedAnchors map[uint64][]openedAnchor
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
		lastBatchNumbers:   ledger.BatchNumbers{},
		openedAnchors:      map[uint64][]openedAnchor{},
		anchoredGeneration: 1,
	}
	a.summary, err = decodeSummary(encoded)
	if err != nil {
		return report, err
	}
	a.state, err = state.Open(options.FS, options.Directory, state.Options{})
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, a.state.Close()) }()
	if err := sharedlane.LoadContainerTable(a.state, options.Contracts); err != nil {
		return report, err
	}
	a.executor = execution.NewExecutor(options.Contracts, a.state, options.CheckEngine)
	a.executor.SetPrivateEntries(func(index uint64) ([]byte, error) {
		page, err := options.Source.ReadPage(ctx, storage.PrivateChain, index)
		reader := codec.NewReader(page)
		reader.ReadVersion("audit page", formatVersion)
		data := reader.ReadBytes()
		a.readErr = cmp.Or(a.readErr, err, reader.Err())
		return data, a.readErr
	})
	a.private = newCursor(options.Source, storage.PrivateChain, a.summary.PrivateSize)
	a.shared = newCursor(options.Source, storage.SharedChain, a.summary.SharedSize)
	a.report = Report{Company: a.summary.Company, PrivateSize: a.summary.PrivateSize, SharedSize: a.summary.SharedSize}
	a.certificates = a.summary.Certificates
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
	if stateErr := cmp.Or(a.state.Err(), a.readErr); stateErr != nil {
		err = stateErr // A failed local read would explain any violation.
	}
	return a.report, err
}

// checkTransaction executes the cursor's transaction in the context that
// expected holds, and requires the same entry to result.
func (a *auditor) checkTransaction(scope contract.Scope, at *cursor, expected *ledger.Entry) error {
	a.executor.Execute(scope, at.index, []byte(at.entry.Transaction.Contract), at.entry.Transaction.Payload, expected)
	a.encoded = ledger.AppendEntry(a.encoded[:0], expected)
	if !bytes.Equal(a.encoded, at.data) {
		return at.fail("executing its transaction again gives another entry")
	}
	a.report.TransactionCount++
	if a.OnProgress != nil && a.report.TransactionCount%progressEntryCount == 0 {
		a.OnProgress(a.private.tree.GetSize()+a.shared.tree.GetSize(), a.private.size+a.shared.size)
	}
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
