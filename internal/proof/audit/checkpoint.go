package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

const checkpointVersion = 1

// ErrOtherLedger is wrapped by the error of an audit whose checkpoint the node's ledger does not continue.
var ErrOtherLedger = errors.New("the node's ledger does not continue that of the last audit")

// checkpoint is the state of a passed audit at the end of the private chain, beside the rows of the contracts. It is
// the auditor's own, so the next audit trusts the node no more than a full one does. It is stored as JSON.
type checkpoint struct {
	Version int
	// Report has the counts so far, and the sizes of the two chains.
	Report  Report
	Rewinds ledger.Rewinds
	Private privateCheckpoint
	Shared  sharedCheckpoint
}

type treeCheckpoint struct {
	Size     uint64
	Root     chain.Hash
	Frontier []chain.Hash
}

type privateCheckpoint struct {
	Tree             treeCheckpoint
	TransactionCount uint64
	Lineages         ledger.Lineages
	Versions         map[string]int
	RewindCount      int
	MarkedSize       uint64
}

type sharedCheckpoint struct {
	Tree             treeCheckpoint
	TransactionCount uint64
	Consortium       consortium.ID
	// Config is that of the next slot, and SlotConfig that of the last one, which may still lack its certificate.
	Config, SlotConfig             []byte
	Slot                           uint64
	Time                           int64
	LastBatchNumbers               ledger.LastBatchNumbers
	Generation, AnchoredGeneration uint64
	// Anchors holds the opened ones, and the displaced ones with batch number 0.
	Anchors                []anchorCheckpoint
	HasUncertifiedEpochEnd bool
	ProvedSize             uint64
}

type anchorCheckpoint struct {
	BatchNumber, Generation uint64
	Anchor                  ledger.Hash
}

// readCheckpoint returns nil for an empty store.
func readCheckpoint(private *state.Store) (*checkpoint, error) {
	var stored *checkpoint
	if len(private.GetMetadata()) == 0 {
		return stored, nil
	}
	if err := json.Unmarshal(private.GetMetadata(), &stored); err != nil || stored.Version != checkpointVersion {
		return nil, errors.Join(fmt.Errorf("the checkpoint is not of version %d; delete it", checkpointVersion), err)
	}
	return stored, nil
}

// checkIsContinuedBy compares what the node claims. The replay then proves it, since it ends with the node's roots.
func (c *checkpoint) checkIsContinuedBy(summary *Summary, genesis *consortium.Config) error {
	var cause string
	switch {
	case genesis != nil && genesis.ComputeID() != c.Shared.Consortium || summary.Company != c.Report.Company:
		cause = fmt.Sprintf("that was of company %s in consortium %s", c.Report.Company, c.Shared.Consortium)
	case summary.PrivateSize < c.Private.Tree.Size:
		cause = fmt.Sprintf("it has %d private entries, expected at least %d; the node lags, or a restore has lost some",
			summary.PrivateSize, c.Private.Tree.Size)
	case summary.StartRoot != c.Private.Tree.Root:
		cause = fmt.Sprintf("its first %d private entries differ, as after a restore that has lost some", c.Private.Tree.Size)
	case !slices.Equal(summary.Rewinds, c.Rewinds):
		cause = "an offline recovery has abandoned shared entries"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s", ErrOtherLedger, cause)
}

func (c *cursor) captureTree() treeCheckpoint {
	root := c.getRoot()
	return treeCheckpoint{c.readCount, root, c.tree.ListFrontier()}
}

// commitCheckpoint commits both states, after which the audit must not flush them again. The shared lane must be idle.
func (l *privateLane) commitCheckpoint() error {
	shared := l.shared
	next := checkpoint{Version: checkpointVersion, Report: l.report, Rewinds: l.summary.Rewinds}
	next.Private = privateCheckpoint{
		l.cursor.captureTree(), l.transactionCount, l.lineages, l.privateVersions, l.rewindCount, l.markedSize,
	}
	next.Shared = sharedCheckpoint{
		Tree: shared.cursor.captureTree(), TransactionCount: shared.transactionCount, Consortium: shared.keyring.ID,
		Config: shared.keyring.Config.EncodeWithParticipants(), SlotConfig: shared.slotKeyring.Config.Encode(),
		Slot: shared.slot, Time: shared.sharedTime, LastBatchNumbers: shared.lastBatchNumbers,
		Generation: shared.generation, AnchoredGeneration: shared.anchoredGeneration,
		HasUncertifiedEpochEnd: shared.hasUncertifiedEpochEnd, ProvedSize: shared.provedSize,
	}
	for number, anchors := range shared.openedAnchors {
		for _, opened := range anchors {
			next.Shared.Anchors = append(next.Shared.Anchors, anchorCheckpoint{number, opened.generation, opened.anchor})
		}
	}
	for anchor, generation := range shared.displacedAnchors {
		next.Shared.Anchors = append(next.Shared.Anchors, anchorCheckpoint{0, generation, anchor})
	}
	metadata, err := json.Marshal(next)
	if err != nil {
		return err
	}
	l.isCheckpointCommitted = true
	return state.CommitFlushes(l.state.BeginFlush(metadata), shared.state.BeginFlush(nil))
}

func (l *privateLane) resume(stored *privateCheckpoint) error {
	l.transactionCount, l.lineages, l.privateVersions = stored.TransactionCount, stored.Lineages, stored.Versions
	l.rewindCount, l.markedSize = stored.RewindCount, stored.MarkedSize
	if l.executor.SetLineages(l.lineages); len(l.privateVersions) > 0 {
		l.executor.SetPrivateVersions(l.privateVersions, 1)
	}
	return l.Contracts.CheckPrivateSupport(l.privateVersions)
}

// resume also verifies the certificates of the last checked slot, which may have arrived since.
func (l *sharedLane) resume(stored *sharedCheckpoint) error {
	l.transactionCount, l.slot, l.lastBatchNumbers = stored.TransactionCount, stored.Slot, stored.LastBatchNumbers
	l.generation, l.anchoredGeneration, l.provedSize = stored.Generation, stored.AnchoredGeneration, stored.ProvedSize
	for _, listed := range stored.Anchors {
		if listed.BatchNumber == 0 {
			l.displacedAnchors[listed.Anchor] = listed.Generation
		} else {
			opened := openedAnchor{listed.Anchor, listed.Generation}
			l.openedAnchors[listed.BatchNumber] = append(l.openedAnchors[listed.BatchNumber], opened)
		}
	}
	config, err := consortium.ParseConfigWithParticipants(stored.Config)
	slotConfig, slotErr := consortium.ParseConfig(stored.SlotConfig)
	if err = errors.Join(err, slotErr); err == nil {
		l.keyring, err = consortium.NewKeyring(stored.Consortium, slotConfig)
	}
	if err != nil {
		return fmt.Errorf("the checkpoint's configuration: %w", err)
	}
	l.slotKeyring = l.keyring
	l.certificates = slices.DeleteFunc(slices.Clone(l.certificates),
		func(certificate ledger.Certificate) bool { return certificate.Slot < l.slot })
	isCertified, err := l.checkCertificates()
	if err == nil {
		err = errors.Join(l.startEpoch(stored.Consortium, config), l.views.Load(l.slot))
	}
	l.hasUncertifiedEpochEnd, l.sharedTime = stored.HasUncertifiedEpochEnd && !isCertified, stored.Time
	return err
}

// openStateDirectory returns the directory for the rebuilt state, and the function that ends its use.
func (a *auditor) openStateDirectory() (path string, finish func(hasPassed bool) error, _ error) {
	if !a.KeepsCheckpoint {
		return a.Directory, func(bool) error { return nil }, nil
	}
	directory := checkpointDirectory{fs: a.FS, path: a.Directory}
	lock, err := directory.beginAudit()
	if err != nil {
		return "", nil, fmt.Errorf("checkpoint directory %s: %w", a.Directory, err)
	}
	return directory.getPath(workName, stateName), func(hasPassed bool) error {
		return errors.Join(directory.endAudit(hasPassed), lock.Close())
	}, nil
}
