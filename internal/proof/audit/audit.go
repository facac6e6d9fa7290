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
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

const (
	// flushDirtyBytes bounds the memory of each lane's rebuilt state.
	flushDirtyBytes = 96 << 20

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
	// KeepsCheckpoint leaves the state of a passed audit in Directory, and starts from the one that is there.
	KeepsCheckpoint bool
	// FirstRecordIndex leaves the records that were last written before it out of a full audit's comparison of states.
	FirstRecordIndex uint64
	// OnProgress, if set, is called for each page with the entries checked so far. Calls do not overlap.
	OnProgress func(checkedCount, totalCount uint64)
}

// Report counts what an audit has checked. Generation is the number of restores in the private chain, plus 1. The
// counts include those of the audits before a checkpoint, except for StateRowCount.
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
	// PrivateStart and SharedStart are the sizes of the chains at the checkpoint from which the audit has started.
	PrivateStart uint64 `json:"private_start,omitempty"`
	SharedStart  uint64 `json:"shared_start,omitempty"`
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

// auditor holds what the two lanes have in common. Each lane writes its own fields of report.
type auditor struct {
	Options
	summary     *Summary
	report      Report
	pageWorkers sync.WaitGroup
	// startTrees holds the entries of each chain that an earlier audit has checked.
	startTrees            [len(storage.ChainIDs)]*chain.Tree
	isCheckpointCommitted bool

	progressMutex sync.Mutex
	checkedCount  uint64
}

// Run audits the ledger of a source up to its size at the start. The error is a
// *Violation if the ledger fails a check.
func Run(ctx context.Context, options Options) (_ Report, err error) {
	a := &auditor{Options: options}
	directory, finish, err := a.openStateDirectory()
	if err != nil {
		return Report{}, err
	}
	defer func() { err = errors.Join(err, finish(err == nil)) }()
	stores, err := state.OpenLanes(options.FS, directory, state.Options{}, len(storage.ChainIDs))
	if err != nil {
		return Report{}, err
	}
	defer func() { err = errors.Join(err, stores[0].Close()) }()
	start, err := readCheckpoint(stores[storage.PrivateChain])
	if err == nil {
		err = a.readSummary(ctx, start)
	}
	if err == nil {
		err = sharedlane.LoadContainerTable(stores[storage.SharedChain], options.Contracts)
	}
	if err == nil {
		err = a.checkLedger(ctx, stores, start)
	}
	return a.report, err
}

// readSummary prepares an audit from start, which may be nil.
func (a *auditor) readSummary(ctx context.Context, start *checkpoint) error {
	startIndex := a.FirstRecordIndex
	if start != nil {
		startIndex, a.report = start.Private.Tree.Size, start.Report
	}
	encoded, err := a.Source.ReadSummary(ctx, startIndex)
	if err == nil {
		a.summary, err = decodeSummary(encoded, startIndex)
	}
	if err != nil {
		return err
	}
	a.report.Company = a.summary.Company
	a.report.PrivateSize, a.report.SharedSize = a.summary.PrivateSize, a.summary.SharedSize
	if a.startTrees = [...]*chain.Tree{chain.NewTree(nil), chain.NewTree(nil)}; start == nil {
		return nil
	}
	a.report.PrivateStart, a.report.SharedStart = startIndex, start.Shared.Tree.Size
	for id, stored := range [...]treeCheckpoint{start.Private.Tree, start.Shared.Tree} {
		if a.startTrees[id], err = chain.ResumeTree(stored.Size, stored.Root, stored.Frontier); err != nil {
			return err
		}
	}
	return start.checkIsContinuedBy(a.summary, a.Genesis)
}

func (a *auditor) checkLedger(ctx context.Context, stores []*state.Store, start *checkpoint) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer a.pageWorkers.Wait()
	defer cancel()
	shared := a.newSharedLane(ctx, stores[storage.SharedChain])
	private := a.newPrivateLane(ctx, stores[storage.PrivateChain], shared)
	if start == nil {
		err = shared.checkGenesis(ctx)
	} else {
		private.recentRecords, err = state.Open(a.FS, a.FS.PathJoin(a.Directory, workName, recentName), state.Options{})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, private.recentRecords.Close()) }()
		err = cmp.Or(shared.resume(&start.Shared), private.resume(&start.Private))
	}
	if err == nil {
		err = private.checkChains(ctx)
	}
	if err == nil {
		err = a.checkEnd(private, shared)
	}
	a.report.TransactionCount = private.transactionCount + shared.transactionCount
	// A failed local read would explain any violation.
	return cmp.Or(stores[0].Err(), private.recentRecords.Err(), private.getReadError(),
		shared.signatures.waitForViolation(), err)
}

// addProgress counts a page whose entries are checked.
func (a *auditor) addProgress(entryCount int) {
	if a.OnProgress == nil {
		return
	}
	a.progressMutex.Lock()
	defer a.progressMutex.Unlock()
	a.checkedCount += uint64(entryCount)
	a.OnProgress(a.checkedCount, a.summary.PrivateSize+a.summary.SharedSize-a.report.PrivateStart-a.report.SharedStart)
}

func (a *auditor) flushStateIfDue(store *state.Store) error {
	if store.GetDirtyBytes() >= flushDirtyBytes && !a.isCheckpointCommitted {
		return store.BeginFlush(nil).Commit()
	}
	return nil
}

// hashState hashes the rows of both lanes in key order, and then the resident ones.
func (l *privateLane) hashState() (*stateHasher, error) {
	hasher := newStateHasher()
	hashRange := func(store *state.Store, start, end []byte, firstIndex uint64) error {
		rows := store.NewIterator(start, end)
		for rows.Next() {
			if firstIndex == 0 || records.GetRowIndex(rows.Value()) >= firstIndex {
				hasher.addRow(rows.Key(), rows.Value())
			}
		}
		return rows.Close()
	}
	start, end := []byte{execution.PrivateKeyPrefix}, []byte{execution.PrivateKeyPrefix + 1}
	recordEnd, shared := bytes.Clone(l.recordPrefix), l.shared.state
	recordEnd[len(recordEnd)-1]++
	view := shared.NewView()
	defer view.Close()
	return hasher, cmp.Or(
		hashRange(shared, nil, start, 0), hashRange(l.state, start, l.recordPrefix, 0),
		hashRange(l.recentRecords, l.recordPrefix, recordEnd, l.summary.FirstRecordIndex),
		hashRange(l.state, recordEnd, end, 0), hashRange(shared, end, nil, 0), view.VisitResidentRows(hasher.addRow))
}

func (a *auditor) checkEnd(private *privateLane, shared *sharedLane) error {
	hasher, err := private.hashState()
	if err != nil {
		return err
	}
	a.report.StateRowCount = hasher.rowCount
	switch {
	case shared.anchorViolation != nil:
		return shared.anchorViolation
	case private.rewindCount != len(a.summary.Rewinds):
		return &Violation{"the node reports abandoned shared entries that no restore has removed"}
	case a.report.CertifiedSize > private.markedSize:
		return &Violation{fmt.Sprintf("no weave marker places the entries from shared:%d", private.markedSize)}
	case len(shared.certificates) > 0:
		return &Violation{
			fmt.Sprintf("the certificate of slot %d matches no slot of the shared chain", shared.certificates[0].Slot),
		}
	case private.cursor.getRoot() != a.summary.PrivateRoot:
		return &Violation{"the private chain's entries do not match its stored root"}
	case hasher.computeDigest() != a.summary.StateDigest:
		return &Violation{"the node's state differs from the state that its ledger produces"}
	}
	// Unlike a certificate, a removal proof can precede the marker of its slot.
	a.report.CertifiedSize = max(a.report.CertifiedSize, shared.provedSize)
	return nil
}
