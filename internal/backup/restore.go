package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
)

// RestoreOptions configure Restore.
type RestoreOptions struct {
	ConfigFile string
	Extensions assembly.Extensions
	// Directory is the backup, or "" on a node that copies the ledger when it starts.
	Directory string
	// Archive, unless nil, replaces Directory. Only the first node uses it.
	Archive *ArchiveSource
	// AcceptsLostSegments continues although archived segments are unreadable.
	AcceptsLostSegments bool
	// HasNoBackup starts the company with no private records. It replays the shared chain, for which another founder
	// must still be a member.
	HasNoBackup bool
	// RestoreID is the result of Restore on the first node. Each other node needs it, or else Generation.
	RestoreID consortium.RestoreID
	// Generation, unless 0, is the lowest generation that the first node may select. Another node then accepts any
	// restore as exactly that generation.
	Generation uint64
}

// Restore prepares the empty data directory of the node of options.ConfigFile, for a company that has lost every node,
// and returns the ID of the restore. It is called once for each configured peer. The peer whose name sorts first takes
// the backup and draws the ID. The others copy its ledger when they start, so that no two nodes can start from
// different backups. The storage directory of a stopped node can stand in for a backup. An interrupted call can be
// repeated.
//
// The company then signs nothing until an epoch names the ID; see package generation.
func Restore(ctx context.Context, options RestoreOptions) (id consortium.RestoreID, err error) {
	s, err := loadSettings(options.ConfigFile, options.Extensions)
	if err != nil {
		return 0, err
	}
	s.acceptsLostSegments, s.repairsChains = options.AcceptsLostSegments, true
	firstNode := slices.Min(slices.Collect(maps.Keys(s.Config.GetPeerAddresses())))
	if err := options.checkForNode(s.Config.Name, firstNode); err != nil {
		return 0, err
	}
	job := restoreJob{settings: s, options: options}
	if err := job.prepareDataDirectory(); err != nil {
		return 0, err
	}
	workDirectory, lock, err := s.createWorkDirectory(s.Config.DataDirectory, options.Directory)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, removeWorkDirectory(workDirectory), lock.Close()) }()
	job.stagingDirectory = filepath.Join(workDirectory, workDataDirectoryName, "ledger")
	if s.Config.Name == firstNode {
		id, err = job.stageBackup(ctx)
	} else {
		id = cmp.Or(options.RestoreID, consortium.NewWildcardRestoreID(uint16(options.Generation)))
		err = durable.CreateDirectory(s.FS, job.stagingDirectory)
	}
	if err != nil {
		return 0, err
	}
	return id, s.RunSetup(id.GetGeneration(), func() error { return job.installLedger(id) })
}

func (o *RestoreOptions) checkForNode(node, firstNode string) error {
	switch isFirst := node == firstNode; {
	case o.Generation == 1 || o.Generation > companylog.MaxGeneration:
		return fmt.Errorf("generation is %d, expected 2 to %d", o.Generation, companylog.MaxGeneration)
	case !o.HasNoBackup && o.Archive == nil && (o.Directory != "") != isFirst:
		return fmt.Errorf("node %s, and only that node, is restored from the backup directory; the others copy from it",
			firstNode)
	case isFirst && o.RestoreID != 0:
		return fmt.Errorf("node %s draws a new restore id, so only the other nodes take --restore-id", firstNode)
	case !isFirst && !o.RestoreID.IsRandom() && (o.RestoreID != 0 || o.Generation == 0):
		return fmt.Errorf("node %s needs --restore-id, with the id that this command has printed for node %s",
			node, firstNode)
	case o.RestoreID != 0 && o.RestoreID.GetGeneration() < max(2, o.Generation):
		return fmt.Errorf("restore id is %s, expected a generation of at least %d", o.RestoreID, max(2, o.Generation))
	}
	return nil
}

// restoreJob prepares one node's storage directory in stagingDirectory.
type restoreJob struct {
	*settings
	options          RestoreOptions
	stagingDirectory string
}

// prepareDataDirectory moves the remains of an interrupted restore aside, and refuses any other data.
func (j *restoreJob) prepareDataDirectory() error {
	if j.options.Directory != "" && containsPath(j.GetStorageDirectory(), j.options.Directory) {
		return fmt.Errorf("%s must not exist: move the data directory aside, and pass the new path of %s",
			j.GetStorageDirectory(), j.options.Directory)
	}
	if _, err := j.DiscardInterruptedSetup(); err != nil {
		return err
	}
	for _, directory := range []string{j.GetLogDirectory(), j.GetStorageDirectory()} {
		if _, err := j.FS.Stat(directory); !errors.Is(err, os.ErrNotExist) {
			return errors.Join(fmt.Errorf("%s must not exist: a restore is only for a company that has lost every node%s",
				directory, j.describeCompleteRestore()), err)
		}
	}
	return durable.CreateDirectory(j.FS, j.Config.DataDirectory)
}

// describeCompleteRestore repeats the ID that a restore has not printed, if it was killed after its last step.
func (j *restoreJob) describeCompleteRestore() string {
	id, err := config.ReadRestoreID(j.Config.DataDirectory)
	if err != nil || !id.IsRandom() {
		return ""
	}
	return fmt.Sprintf("; restore %s is complete on this node, and the other nodes take --restore-id %[1]s", id)
}

// stageBackup returns the ID that it has drawn.
func (j *restoreJob) stageBackup(ctx context.Context) (consortium.RestoreID, error) {
	restored, backup, err := j.openStagedLedger(ctx, j.options.Directory)
	if err == nil {
		restored, err = j.removeAbandonedEntries(ctx, restored, j.stagingDirectory)
	}
	if err != nil {
		return 0, err
	}
	if _, err := j.copyHistory(ctx, j.options.Directory, j.getStagedHistoryDirectory(), restored); err != nil {
		j.Logger.Error("the shared entries from before the snapshot are damaged; the nodes will try to repair them",
			"error", err)
	}
	if err := j.adoptRevisions(ctx, restored); err != nil {
		j.Logger.Warn("the archive's revised segments cannot be read; the nodes will take them when they next upload",
			"error", err)
	}
	var id consortium.RestoreID
	summary, err := j.readSummary(ctx)
	if err == nil {
		id, err = j.startGeneration(restored, backup.Generation, summary.LastGeneration)
	}
	if err := errors.Join(err, restored.Close()); err != nil {
		return 0, err
	}
	return id, j.stageRevocations(summary.Revocations, id)
}

// adoptRevisions replaces the private segments of restored that the company has revised since its backup.
func (j *restoreJob) adoptRevisions(ctx context.Context, restored *replica.Replica) error {
	revisions := j.Archives[storage.PrivateChain]
	if revisions == nil {
		return nil
	}
	if err := restored.BeginFlush()(); err != nil { // A replay of the log can have sealed segments.
		return err
	}
	return restored.UseStorage(func(opened *storage.Storage) error {
		return revisions.AdoptRevisions(ctx, opened.Private)
	})
}

// openStagedLedger opens a copy of the backup, or a new ledger if backupDirectory is "".
func (j *restoreJob) openStagedLedger(
	ctx context.Context, backupDirectory string,
) (*replica.Replica, Description, error) {
	if j.options.Archive != nil {
		return j.openArchiveCopy(ctx, j.options.Archive, j.stagingDirectory, nil)
	}
	if backupDirectory != "" {
		return j.openBackupCopy(ctx, backupDirectory, j.stagingDirectory, nil)
	}
	known, err := j.SelectContacts(j.Genesis)
	if err != nil {
		return nil, Description{}, err
	}
	if !j.HasFounder(known, j.Config.Company) {
		return nil, Description{}, fmt.Errorf("no other founder is a member in epoch %d, so none would supply the first "+
			"shared entries; without a backup, the company can only join under another name", known.Epoch)
	}
	return j.openBackup(j.stagingDirectory, j.GetStorageOptions(), Description{})
}

// startGeneration gives restored, which is of backupGeneration, a new ID and a later generation. By default that also
// exceeds archivedGeneration, so that the generations order the archive's timelines.
func (j *restoreJob) startGeneration(
	restored *replica.Replica, backupGeneration, archivedGeneration uint64,
) (consortium.RestoreID, error) {
	minGeneration := j.options.Generation
	generation := max(cmp.Or(minGeneration, min(archivedGeneration+1, math.MaxUint16)), backupGeneration+1)
	switch {
	case generation > math.MaxUint16:
		return 0, fmt.Errorf("the backup is of generation %d, which is the last one", backupGeneration)
	// The other nodes may have been prepared for minGeneration.
	case minGeneration != 0 && generation != minGeneration && len(j.Config.Peers) > 1:
		return 0, fmt.Errorf("generation is %d, but the backup is of generation %d already; "+
			"omit --generation, and pass --restore-id on the other nodes", minGeneration, backupGeneration)
	}
	id := consortium.NewRestoreID(uint16(generation), replica.DrawNonce()>>1) // The lowest bit is not random.
	if err := restored.BeginRestore(id); err != nil {
		return 0, err
	}
	startIndex := companylog.GetGenerationStart(generation).Index
	return id, restored.StartGeneration(startIndex, replica.NewLineageSeed(minGeneration))
}

// installLedger moves the staged ledger into place, and creates the log of the restore id.
func (j *restoreJob) installLedger(id consortium.RestoreID) error {
	if err := j.installHistory(); err != nil {
		return err
	}
	if err := durable.Rename(j.FS, j.stagingDirectory, j.GetStorageDirectory()); err != nil {
		return err
	}
	start := companylog.GetGenerationStart(id.GetGeneration())
	err := companylog.BootstrapAt(j.FS, j.GetLogDirectory(), j.Config.Name, j.ListFounders(), start)
	if err != nil || id.IsWildcard() {
		return err
	}
	if err := durable.WriteBytes(j.FS, config.GetUnstartedRestoreFile(j.Config.DataDirectory), nil); err != nil {
		return err
	}
	return j.WriteRestoreID(id)
}
