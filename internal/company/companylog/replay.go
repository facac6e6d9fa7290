package companylog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// ErrIncompleteReplay is wrapped by the error of a Replay that has applied what it could, but left out later entries.
var ErrIncompleteReplay = errors.New("the log has later entries that cannot be applied")

// Replay applies the committed entries of a stopped node's log, without changing its files.
type Replay struct {
	FS vfs.FS
	// Directory is the node's Options.Directory. It need not exist.
	Directory string
	// WorkDirectory holds a copy of the log during Run.
	WorkDirectory string
	Identity      identity.Identity
	// AppliedIndex is the last index that the state has. Run advances it.
	AppliedIndex uint64
	// Apply takes the next entry. data is empty for an entry of the log's own.
	Apply func(index uint64, data []byte) error
	// BeginUncommitted, unless nil, makes Run go on with the entries of the current log that are not known to be
	// committed. It is called before the first of them.
	BeginUncommitted func() error
	// MayHoldWrite, unless nil, returns false for the data of an entry whose omission loses no client's write.
	MayHoldWrite func(data []byte) bool
}

// Run applies the entries of the retired log, and then those of the current one.
func (r *Replay) Run() (err error) {
	for _, name := range []string{retiredDirectory, currentDirectory} {
		startIndex := r.AppliedIndex
		logErr := errors.Join(r.replayCopy(name), r.FS.RemoveAll(r.WorkDirectory))
		if errors.Is(logErr, wal.ErrDamaged) {
			logErr = fmt.Errorf("%w: %w", ErrIncompleteReplay, logErr)
		}
		if logErr != nil && !errors.Is(logErr, ErrIncompleteReplay) {
			return logErr
		}
		if logErr != nil || r.AppliedIndex > startIndex {
			err = logErr
		}
	}
	return err
}

func (r *Replay) replayCopy(name string) error {
	copied := store{r.FS, r.WorkDirectory}
	exists, err := vfs.Clone(r.FS, r.FS, store{r.FS, r.Directory}.getPath(name), copied.getPath(currentDirectory))
	if !exists {
		return err
	}
	log, gaps, err := copied.salvageLog(wal.Options{})
	if err != nil {
		return err
	}
	if log.GetHardState() != nil {
		err = r.replayLog(log, gaps, name == currentDirectory)
	} else if log.GetEndMarker() > 0 {
		err = fmt.Errorf("%w: only its end marker remains", ErrIncompleteReplay)
	}
	return errors.Join(err, log.Close())
}

func (r *Replay) replayLog(log *wal.Log, gaps []wal.Gap, isCurrent bool) error {
	saved, err := decodeSavedState(log.GetHardState())
	if err == nil && saved.identity != (identity.Identity{}) {
		err = r.Identity.Check(saved.identity)
	}
	if err != nil {
		return err
	}
	if firstIndex := log.GetFirstIndex(); firstIndex > r.AppliedIndex+1 {
		return fmt.Errorf("%w: it starts at index %d, but the ledger ends at index %d",
			ErrIncompleteReplay, firstIndex, r.AppliedIndex)
	}
	err = r.applyEntries(log, gaps, findKnownCommitIndex(log, &saved))
	if err == nil && isCurrent && r.BeginUncommitted != nil {
		if err = r.BeginUncommitted(); err == nil {
			err = r.applyEntries(log, gaps, log.GetLastIndex())
		}
	}
	if err != nil {
		return err
	}
	if log.GetSyncCount() < log.GetEndMarker() {
		return fmt.Errorf("%w: it has %d syncs, and its end marker has %d",
			ErrIncompleteReplay, log.GetSyncCount(), log.GetEndMarker())
	}
	if tail := getUncertainTail(log); log.GetLostTail().Index > r.AppliedIndex ||
		tail.index > r.AppliedIndex && !needsMarkerForEachFrame(saved.configuration.buildMembership()) {
		return fmt.Errorf("%w: its tail up to %s is torn or damaged", ErrIncompleteReplay, DescribeTailEnd(tail.index))
	}
	if lastIndex := log.GetLastIndex(); r.hasLaterWrite(log, gaps) {
		return fmt.Errorf("%w: entries %d to %d are not known to be committed",
			ErrIncompleteReplay, r.AppliedIndex+1, lastIndex)
	}
	return nil
}

// hasLaterWrite reports whether an entry after AppliedIndex may hold a write. Those of an election hold none.
func (r *Replay) hasLaterWrite(log *wal.Log, gaps []wal.Gap) bool {
	scan := Replay{AppliedIndex: r.AppliedIndex, Apply: func(_ uint64, data []byte) error {
		if len(data) > 0 && (r.MayHoldWrite == nil || r.MayHoldWrite(data)) {
			return ErrIncompleteReplay
		}
		return nil
	}}
	return scan.applyEntries(log, gaps, log.GetLastIndex()) != nil
}

func (r *Replay) applyEntries(log *wal.Log, gaps []wal.Gap, lastIndex uint64) error {
	for r.AppliedIndex < lastIndex {
		entries, err := log.ReadEntries(r.AppliedIndex+1, lastIndex+1, maxBatchBytes)
		if damaged, isDamaged := errors.AsType[wal.DamagedEntryError](err); isDamaged && damaged.Index > r.AppliedIndex+1 {
			entries, err = log.ReadEntries(r.AppliedIndex+1, damaged.Index, maxBatchBytes)
		}
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := r.applyEntry(log, gaps, entry); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Replay) applyEntry(log *wal.Log, gaps []wal.Gap, entry wal.Entry) error {
	for _, gap := range gaps {
		if start, end := getGapRange(log, gap); start <= entry.Index && entry.Index < end && !log.IsReplaced(entry.Index) {
			return wal.DamagedEntryError{Index: entry.Index}
		}
	}
	if local.EntryKind(entry.Kind) != local.EntryRecord {
		entry.Data = nil
	}
	if err := r.Apply(entry.Index, entry.Data); err != nil {
		return err
	}
	r.AppliedIndex = entry.Index
	return nil
}

// findKnownCommitIndex returns the last index that log alone proves to be committed. Another leader may have replaced
// the later entries, and acknowledged other writes at their positions.
func findKnownCommitIndex(log *wal.Log, saved *savedState) uint64 {
	index := min(saved.commit.index, log.GetLastIndex())
	if !saved.configuration.buildMembership().HasQuorum(func(id local.ReplicaID) bool { return id == saved.replicaID }) {
		return index
	}
	// The sync of a sole voter commits each entry up to the next change of the membership.
	for index = max(index, log.GetFirstIndex()-1); ; index++ {
		if kind, err := log.GetKind(index + 1); err != nil || local.EntryKind(kind) == local.EntryMembership {
			return index
		}
	}
}
