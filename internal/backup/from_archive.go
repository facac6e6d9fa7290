package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/backup/continuous"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// ArchiveSource selects the continuous backup in place of a backup directory.
type ArchiveSource struct {
	Target continuous.Target
	// Result is set by a successful Restore or Verify.
	Result continuous.Result
}

func (s *settings) openRepository() (*continuous.Repository, error) {
	if s.Config.Archive.URL == "" {
		return nil, fmt.Errorf("%s has no archive.url", s.Config.File)
	}
	return continuous.NewRepository(s.Archives, s.Secret), nil
}

// ListArchive returns what the continuous backup in the archive of configFile can restore.
func ListArchive(ctx context.Context, configFile string, extensions assembly.Extensions) (continuous.Contents, error) {
	s, err := loadSettings(configFile, extensions)
	if err != nil {
		return continuous.Contents{}, err
	}
	repository, err := s.openRepository()
	if err != nil {
		return continuous.Contents{}, err
	}
	return repository.ListContents(ctx)
}

// salvageLostSegments gives the closed copy of a backup directory what the archive has left of s.lostSegments. The
// operator has accepted their loss, which may be that of the whole archive, so a failure is only a warning.
func (s *settings) salvageLostSegments(ctx context.Context, directory string) {
	var lostNumbers [len(storage.ChainIDs)][]uint64
	for key := range s.lostSegments.Range {
		lost := key.([2]uint64)
		lostNumbers[lost[0]] = append(lostNumbers[lost[0]], lost[1])
	}
	repository, err := s.openRepository()
	if err != nil || len(slices.Concat(lostNumbers[:]...)) == 0 {
		return
	}
	destination := continuous.Destination{FS: s.FS, Directory: directory, Storage: s.GetStorageOptions(), Logger: s.Logger}
	if err := repository.SalvageSegments(ctx, destination, lostNumbers); err != nil {
		s.Logger.Warn("the archive supplies no intact blocks of the lost segments", "error", err)
	}
}

// openArchiveCopy is openBackupCopy for the continuous backup.
func (s *settings) openArchiveCopy(
	ctx context.Context, source *ArchiveSource, directory string, sharedPrefix chain.Prefix,
) (*replica.Replica, Description, error) {
	repository, err := s.openRepository()
	if err != nil {
		return nil, Description{}, err
	}
	options := s.getCopyOptions()
	options.SharedPrefix = sharedPrefix
	destination := continuous.Destination{
		FS: s.FS, Directory: directory, Storage: options, Replica: s.GetReplicaOptions(directory, options), Logger: s.Logger,
	}
	prefix := s.newRebuildPrefix(directory + "-history")
	destination.Storage.SharedPrefix = prefix
	rebuilding := &rebuildingArchive{
		Archive: s.Archives[storage.PrivateChain], settings: s, directory: directory + "-rebuilt", restoreContext: ctx,
		needsSeveralTimelines: true,
	}
	if s.repairsChains {
		destination.Storage.Archives[storage.PrivateChain] = rebuilding
	}
	source.Result, err = repository.Restore(ctx, source.Target, destination)
	if err := errors.Join(err, rebuilding.removeRebuiltLedger(), prefix.closeCopy()); err != nil {
		return nil, Description{}, err
	}
	return s.openBackup(directory, options, Description{Time: source.Result.LastTime})
}
