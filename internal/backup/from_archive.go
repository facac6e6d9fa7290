package backup

import (
	"context"
	"errors"
	"fmt"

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
