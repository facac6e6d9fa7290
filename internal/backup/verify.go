package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/proof/audit"
	"github.com/nerova-freight/ledger/internal/snapshot/join"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/ledger"
)

// VerifyOptions configure Verify.
type VerifyOptions struct {
	// ConfigFile is that of any of the company's nodes. It supplies the genesis, the company secret and the archive.
	ConfigFile string
	Extensions assembly.Extensions
	// Directory is a backup, the ledger directory of a stopped node, or a diverged or discarded ledger in that.
	Directory string
	// Archive, unless nil, replaces Directory.
	Archive *ArchiveSource
	// AcceptsLostSegments continues although archived segments are unreadable.
	AcceptsLostSegments bool
	// WorkDirectory holds a temporary copy of the backup. The default is the parent of Directory, or else the current
	// directory.
	WorkDirectory string
	// ShouldAudit also executes every entry again, the archived ones included, and compares the state.
	ShouldAudit bool
	// VisitEntry, unless nil, is called with each private entry from FirstIndex on. The entry is valid only during
	// the call. A discarded ledger is then only read: the error names the entries that are unreadable.
	VisitEntry func(index uint64, entry *ledger.Entry) error
	FirstIndex uint64
	// OnUncertainEntries, unless nil, adds the entries that the log beside a ledger does not know to be committed. It
	// is called with the first index that they can have, before any entry is visited.
	OnUncertainEntries func(firstIndex uint64)
}

// Verify restores a backup in a temporary directory, as Restore would, and describes what it holds. It
// neither listens nor connects to the company's nodes, so it is safe beside them. It reads from the other companies
// the shared entries that a discarded ledger has lost and, for an audit, the skipped ones that the backup lacks.
func Verify(ctx context.Context, options VerifyOptions) (backup Description, err error) {
	s, err := loadSettings(options.ConfigFile, options.Extensions)
	if err != nil {
		return backup, err
	}
	s.acceptsLostSegments, s.onUncertainEntries = options.AcceptsLostSegments, options.OnUncertainEntries
	if options.VisitEntry != nil && storage.IsDiscarded(s.FS, options.Directory) {
		return backup, storage.SalvagePrivateEntries(
			ctx, s.FS, options.Directory, s.Secret, options.FirstIndex, options.visitEncoded)
	}
	parent := cmp.Or(options.WorkDirectory, filepath.Join(options.Directory, ".."))
	if options.Archive != nil {
		parent = cmp.Or(options.WorkDirectory, ".")
	}
	workDirectory, lock, err := s.createWorkDirectory(parent, options.Directory)
	if err != nil {
		return backup, err
	}
	defer func() { err = errors.Join(err, removeWorkDirectory(workDirectory), lock.Close()) }()
	history := &backupHistory{}
	copyDirectory := filepath.Join(workDirectory, workDataDirectoryName, "ledger")
	var restored *replica.Replica
	if options.Archive != nil {
		restored, backup, err = s.openArchiveCopy(ctx, options.Archive, copyDirectory, history)
	} else {
		restored, backup, err = s.openBackupCopy(ctx, options.Directory, copyDirectory, history)
	}
	if err != nil {
		return backup, err
	}
	backup.LostSegmentCount = 0
	for range s.lostSegments.Range {
		backup.LostSegmentCount++
	}
	historyDirectory := filepath.Join(workDirectory, workDataDirectoryName, assembly.HistoryDirectoryName)
	if options.VisitEntry == nil {
		backup.LacksHistory, err = s.copyHistory(ctx, options.Directory, historyDirectory, restored)
	}
	if options.ShouldAudit && err == nil {
		err = history.connectSources(s, restored, historyDirectory)
	}
	if size, root := assembly.GetSkippedTree(restored); options.ShouldAudit && err == nil && size > 0 {
		// Without a complete copy, the audit reads from the other companies.
		if stored, err := history.OpenStored(size, root); err == nil {
			defer stored.Close()
		}
	}
	if options.ShouldAudit && err == nil {
		err = restored.ReplaySkippedSlots(ctx)
	}
	if options.ShouldAudit && err == nil {
		err = restored.DrainSharedLane() // The audit waits for the woven blocks, which nothing else executes here.
	}
	var firstRecordIndex uint64
	if options.VisitEntry == nil && err == nil {
		firstRecordIndex, err = s.checkColdTier(ctx, restored)
	}
	if options.ShouldAudit && err == nil {
		_, err = audit.Run(ctx, audit.Options{
			Source: audit.QueryFunc(restored.Query), Genesis: s.Genesis, Contracts: s.Contracts,
			CheckEngine: s.Extensions.CheckGlobalEngine, FS: s.FS, FirstRecordIndex: firstRecordIndex,
			Directory: filepath.Join(workDirectory, workDataDirectoryName, "audit"),
		})
	}
	if err == nil && options.VisitEntry != nil {
		err = restored.UseStorage(func(opened *storage.Storage) error { return options.visitEntries(ctx, opened.Private) })
	}
	return backup, errors.Join(err, restored.Close())
}

// checkColdTier returns the private index from which the records of restored can be read. A restored company derives
// the missing tables from its chains, so those are no fault of the backup.
func (s *settings) checkColdTier(ctx context.Context, restored *replica.Replica) (firstRecordIndex uint64, _ error) {
	err := restored.UseStorage(func(opened *storage.Storage) error {
		lacksObjects, err := opened.Cold.LacksObjects(ctx)
		if lacksObjects {
			s.Logger.Warn("the archive no longer has all cold tables of this backup; after a restore, old records are " +
				"unavailable until a node has written them again from the chain")
			firstRecordIndex = opened.Cold.GetHead().Boundaries[cold.Records].PurgeLimit
		}
		return err
	})
	return firstRecordIndex, err
}

func (o *VerifyOptions) visitEntries(ctx context.Context, source *chain.Chain) error {
	size := source.GetSize()
	return source.Read(ctx, min(o.FirstIndex, size), size, o.visitEncoded)
}

func (o *VerifyOptions) visitEncoded(index uint64, data []byte) error {
	entry, err := ledger.DecodeEntry(data)
	if err != nil {
		return fmt.Errorf("private entry %d: %w", index, err)
	}
	return o.VisitEntry(index, &entry)
}

// openBackupCopy copies the backup in source to directory, verifies the copy and opens it. sharedPrefix may be nil.
func (s *settings) openBackupCopy(
	ctx context.Context, source, directory string, sharedPrefix chain.Prefix,
) (*replica.Replica, Description, error) {
	defer lockBackupContents(source)()
	// A surviving node's storage directory has no description. Opening the replica checks its company.
	listed, err := s.readBackupFile(source)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, listed, err
	}
	if _, err := readRevocations(source); err != nil {
		return nil, listed, err
	}
	hasLostRows, err := s.cloneLedger(ctx, source, directory, listed)
	if err != nil {
		return nil, listed, fmt.Errorf("copy the backup: %w", err)
	}
	s.salvageLostSegments(ctx, directory)
	storageOptions := s.getCopyOptions()
	storageOptions.SharedPrefix = sharedPrefix
	copied, backup, err := s.openBackup(directory, storageOptions, listed)
	if err != nil {
		return nil, backup, err
	}
	if backup.PrivateSize < listed.PrivateSize || backup.SharedSize < listed.SharedSize {
		err = fmt.Errorf("the backup is damaged: it has %d private and %d shared entries, but %s lists %d and %d",
			backup.PrivateSize, backup.SharedSize, backupFileName, listed.PrivateSize, listed.SharedSize)
	} else if listed.Version == 0 {
		err = s.replaySourceLog(ctx, source, directory, copied, hasLostRows)
	}
	if progress, progressErr := copied.GetProgress(); cmp.Or(err, progressErr) == nil && progress.AppliedIndex == 0 {
		err = fmt.Errorf("%s has no flush, and no log beside it supplies its entries", source)
	}
	if err == nil && storage.IsDiscarded(s.FS, source) {
		err = s.completeSpool(ctx, copied)
	}
	if err != nil {
		return nil, backup, errors.Join(err, copied.Close())
	}
	return s.describeBackup(copied, backup)
}

// cloneWithRepairs is storage.Clone. A verification without --accept-lost-segments reports damage instead.
func (s *settings) cloneWithRepairs(ctx context.Context, source, directory string, options storage.Options) error {
	if s.repairsChains || s.acceptsLostSegments {
		options.FetchShared = func(
			ctx context.Context, start, size uint64, root chain.Hash, visit func(uint64, []byte) error,
		) error {
			sources, err := s.newContactSources()
			if err != nil {
				return err
			}
			return sources.FetchEntries(ctx, start, size, root, visit)
		}
	}
	err := storage.Clone(ctx, s.FS, source, directory, options)
	if errors.Is(err, storage.ErrChainDamaged) && options.FetchShared == nil {
		return fmt.Errorf(`%w; "backup create" repairs a backup, and a restore tries the archive and other companies`, err)
	}
	return err
}

// cloneLedger reports whether the copy may lack request ids.
func (s *settings) cloneLedger(
	ctx context.Context, source, directory string, listed Description,
) (hasLostRows bool, err error) {
	options := s.getCopyOptions()
	if private := s.Archives[storage.PrivateChain]; private != nil && s.repairsChains {
		rebuilding := &rebuildingArchive{
			Archive: private, settings: s, directory: directory + "-rebuilt", restoreContext: ctx,
		}
		options.Archives[storage.PrivateChain] = rebuilding
		defer func() { err = errors.Join(err, rebuilding.removeRebuiltLedger()) }()
	}
	options.DamagedSegmentDigests = listed.DamagedSegmentDigests
	options.FetchSharedProof = func(ctx context.Context, start, size uint64, root chain.Hash) ([]chain.Hash, error) {
		sources, err := s.newContactSources()
		if err != nil {
			return nil, err
		}
		return sources.FetchProof(ctx, start, size, root)
	}
	reportDamage := func(id storage.ChainID, number uint64, cause error) {
		s.Logger.Error("a segment has lost a block, whose entries stay unreadable; another node's ledger may have it",
			"chain", id.String(), "segment", number, "error", cause)
	}
	if len(listed.DamagedSegmentDigests) > 0 {
		options.OnSegmentDamage = reportDamage
	}
	if len(listed.DamagedSegmentDigests) > 0 && s.repairsChains && s.Archives[storage.PrivateChain] != nil {
		// A repair needs the archive and other companies, so a plain copy follows its failure.
		repairing := options
		repairing.RepairsListedSegments = true
		if s.cloneWithRepairs(ctx, source, directory, repairing) == nil {
			return false, nil
		}
		if err := s.FS.RemoveAll(directory); err != nil {
			return false, err
		}
	}
	if !storage.IsDiscarded(s.FS, source) {
		return false, s.cloneWithRepairs(ctx, source, directory, options)
	}
	sources, err := s.newContactSources()
	if err != nil {
		return false, err
	}
	historyDirectory := filepath.Join(directory, assembly.HistoryDirectoryName)
	history := join.NewHistory(join.HistoryOptions{
		FS: s.FS, Directory: historyDirectory, Sources: sources, Archive: s.GetHistoryArchive(),
	})
	options.SharedPrefix, options.FetchShared, options.OnSegmentDamage = history, sources.FetchEntries, reportDamage
	rebuild := func(ctx context.Context, target *storage.Rebuild) error {
		if size, root := target.Shared.GetSkipped(); size > 0 {
			// source is ledger/discarded-N in a data directory.
			stored := filepath.Join(source, "..", "..", assembly.HistoryDirectoryName)
			if copied, err := history.OpenCopy(stored, size, root); err == nil {
				defer copied.Close()
			} else {
				s.Logger.Warn("the stored history is unusable; reading from other companies", "directory", stored, "error", err)
			}
		}
		target.FetchShared = sources.FetchEntries
		err := s.GetReplicaOptions(directory, options).RebuildStateForRestore(ctx, target)
		hasLostRows = target.HasLostRows
		return err
	}
	err = storage.CloneDiscarded(ctx, s.FS, source, directory, options, rebuild)
	return hasLostRows, errors.Join(err, s.FS.RemoveAll(historyDirectory))
}

func (s *settings) completeSpool(ctx context.Context, copied *replica.Replica) error {
	sources, err := s.newContactSources()
	if err != nil {
		return err
	}
	return copied.CompleteSpool(ctx, sources.FetchEntries)
}

// newContactSources returns the companies that supply the shared entries which a discarded ledger lacks.
func (s *settings) newContactSources() (join.Sources, error) {
	contacts, err := s.ReadContacts()
	if err != nil {
		return join.Sources{}, err
	}
	return s.NewDialOnlySources(cmp.Or(contacts, s.Genesis))
}

// newMemberSources returns the other members of known, or of the contacts file if that is later.
func (s *settings) newMemberSources(known *consortium.Config) (join.Sources, error) {
	config, err := s.SelectContacts(known)
	if err != nil {
		return join.Sources{}, err
	}
	return s.NewDialOnlySources(config)
}

// openBackup opens the ledger in directory, and returns backup with that ledger's owner and sizes.
func (s *settings) openBackup(
	directory string, options storage.Options, backup Description,
) (*replica.Replica, Description, error) {
	opened, err := s.OpenReplicaIn(directory, options, nil)
	if err != nil {
		return nil, backup, err
	}
	return s.describeBackup(opened, backup)
}

// describeBackup returns opened, and backup with its owner and sizes. It closes opened if it fails.
func (s *settings) describeBackup(opened *replica.Replica, backup Description) (*replica.Replica, Description, error) {
	progress, err := opened.GetProgress()
	if err != nil {
		return nil, backup, errors.Join(err, opened.Close())
	}
	backup.Version, backup.Generation = backupVersion, progress.Restore.ID.GetGeneration()
	backup.Consortium, backup.Company = s.Genesis.ComputeID().String(), s.Config.Company
	backup.PrivateSize, backup.SharedSize = progress.PrivateSize, progress.Applied.Size
	return opened, backup, nil
}

// backupHistory is the chain.Prefix of a backup. It is usable after connectSources.
type backupHistory struct{ *join.History }

// connectSources reads from the members that restored knows, if it started from a snapshot.
func (h *backupHistory) connectSources(s *settings, restored *replica.Replica, directory string) error {
	progress, err := restored.GetProgress()
	if size, _ := assembly.GetSkippedTree(restored); size == 0 && progress.Skip == nil || err != nil {
		return err
	}
	sources, err := s.newMemberSources(progress.Keyring.Config)
	h.History = join.NewHistory(join.HistoryOptions{
		FS: s.FS, Directory: directory, Sources: sources, Archive: s.GetHistoryArchive(),
	})
	return err
}
