package backup

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
)

// A backup directory is a storage directory with a description and a lock file.
const (
	backupVersion      = 1
	backupFileName     = "backup.json"
	backupLockFileName = "backup.lock"
	// backupNodesFileName holds the addresses of the members, which node.toml may not list.
	backupNodesFileName = "nodes.json"
)

// previousSourceTimeout is how long a backup waits for Description.Source before it asks another node too.
const previousSourceTimeout = 15 * time.Second

// Description describes a backup directory, and is the contents of its backup.json.
type Description struct {
	Version    int    `json:"version"`
	Consortium string `json:"consortium"`
	Company    string `json:"company"`
	// Time is when the backup began. It holds every write acknowledged before then.
	Time        time.Time `json:"time"`
	Generation  uint64    `json:"generation"`
	PrivateSize uint64    `json:"private_size"`
	SharedSize  uint64    `json:"shared_size"`
	// DownloadedBytes is what the last run had to transfer.
	DownloadedBytes int64 `json:"downloaded_bytes"`
	// Source is the node whose state files the backup has. The next run asks it first, to reuse them.
	Source string `json:"source,omitempty"`
	// DamagedSegmentDigests has the SHA-256 of each sealed segment's file with a block that no reachable node had intact.
	// That of an empty file stands for the lost segments, because scripts check this field for any loss.
	DamagedSegmentDigests []string `json:"damaged_segment_digests,omitempty"`
	// LacksHistory reports that some shared entries from before the company's snapshot are missing.
	LacksHistory bool `json:"lacks_history,omitempty"`
	// LostSegmentCount is the number of sealed segments that Create has found nowhere, or that Verify could not read.
	LostSegmentCount int `json:"lost_segment_count,omitempty"`
}

// Create copies the company's ledger from its running nodes to directory,
// with the credentials of the node of configFile. If directory holds an earlier
// backup, only the difference is transferred, and that backup stays usable
// until the new one is complete. Archived segments stay in the archive.
func Create(
	ctx context.Context, configFile string, extensions assembly.Extensions, directory string,
) (backup Description, err error) {
	s, err := loadSettings(configFile, extensions)
	if err != nil {
		return backup, err
	}
	if backup, err = s.prepareBackupDirectory(directory); err != nil {
		return backup, err
	}
	lock, err := s.FS.Lock(filepath.Join(directory, backupLockFileName))
	if err != nil {
		return backup, fmt.Errorf("lock %s, which another backup may be using: %w", directory, err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()

	startTime := time.Now().UTC()
	mesh, err := s.NewDialOnlyMesh()
	if err != nil {
		return backup, err
	}
	sources, err := s.updateBackupNodes(ctx, mesh, directory, backup.Generation)
	if err != nil {
		return backup, err
	}
	progress, err := s.fetchBackup(ctx, mesh, sources.names, sources.minGeneration, directory, &backup)
	if err == nil && sources.pendingRevocations != nil {
		err = revocation.WriteList(s.FS, directory, *sources.pendingRevocations)
	}
	if err != nil {
		return backup, err
	}
	if progress.LostSegmentCount > 0 {
		progress.DamagedSegmentDigests = append(progress.DamagedSegmentDigests, fmt.Sprintf("%x", sha256.Sum256(nil)))
	}
	defer lockBackupContents(directory)()
	// An interrupted run leaves either ledger, so the description must list the damaged segments of both.
	backup.DamagedSegmentDigests = slices.Compact(slices.Sorted(slices.Values(
		slices.Concat(backup.DamagedSegmentDigests, progress.DamagedSegmentDigests))))
	if err := s.writeBackupFile(directory, backup); err != nil {
		return backup, err
	}
	if err := storage.Install(s.FS, directory); err != nil {
		return backup, err
	}
	options := s.GetStorageOptions()
	options.State.DisableBackgroundWork = true // A merge would replace files that the next run can reuse.
	copied, backup, err := s.openBackup(directory, options, backup)
	if err != nil {
		return backup, err
	}
	removePrevious := func(opened *storage.Storage) error { return opened.RemoveDiscarded(ctx) }
	if err := copied.UseStorage(removePrevious); err != nil {
		s.Logger.Warn("the previous backup stays until the next run", "error", err)
	}
	if paths, _ := storage.ListDiverged(s.FS, directory); len(paths) > 0 {
		s.Logger.Warn("earlier backups hold entries that the company does not have; they are kept", "directories", paths)
	}
	backup.LacksHistory = s.updateHistory(ctx, mesh, sources.names, directory, copied)
	if err := errors.Join(copied.Close(), ctx.Err()); err != nil {
		return backup, err
	}
	backup.Time = startTime
	backup.DownloadedBytes, backup.Source = progress.DownloadedBytes, progress.Source
	backup.DamagedSegmentDigests, backup.LostSegmentCount = progress.DamagedSegmentDigests, progress.LostSegmentCount
	return backup, s.writeBackupFile(directory, backup)
}

func (s *settings) fetchBackup(
	ctx context.Context, mesh *transport.Mesh, names []string, minGeneration uint64, directory string,
	previous *Description,
) (catchup.Progress, error) {
	target := catchup.Target{
		MustBeCurrent: true, MustVerifyLocal: true, MustCheckArchive: true, MustKeepAllIntactBlocks: true,
		CheckManifest: func(manifest *storage.Manifest) error {
			if generation := companylog.GetLogGeneration(replica.GetFlushedIndex(manifest)); generation < minGeneration {
				return fmt.Errorf("the node is of generation %d, but the company was restored as generation %d; "+
					"if that restore was abandoned, stop its nodes, move their data directories aside and use another "+
					"backup directory", generation, minGeneration)
			}
			if size := manifest.Marks[storage.PrivateChain].GetSize(); size < previous.PrivateSize {
				return fmt.Errorf("the company's private chain has %d entries, but the backup in %s has %d; use another directory",
					size, directory, previous.PrivateSize)
			}
			return nil
		}}
	for _, name := range names {
		if name == previous.Source {
			target.Sources, target.HedgeDelay = slices.Insert(target.Sources, 0, name), previousSourceTimeout
		} else {
			target.Sources = append(target.Sources, name)
		}
	}
	client := s.NewCatchupClient(mesh, directory, s.GetStorageOptions())
	// Each attempt resumes, and takes its snapshot from the next node.
	for attempt := 1; ; attempt++ {
		progress, err := client.Fetch(ctx, target)
		if attempt == len(target.Sources) && errors.Is(err, storage.ErrDamaged) {
			// A lost block must not prevent every later backup. Each run tries to complete its segment.
			target.AcceptsDamagedSegments = true
		} else if err == nil || ctx.Err() != nil || attempt >= len(target.Sources) {
			return progress, err
		}
	}
}

// lockBackupContents keeps a reader of the backup in directory and a run that replaces it apart. It waits for the lock,
// and does nothing where locks are not supported.
func lockBackupContents(directory string) (unlock func()) {
	unlock, err := configfile.LockDirectoryOf(filepath.Join(directory, backupFileName))
	if err != nil {
		return func() {}
	}
	return unlock
}

// prepareBackupDirectory returns the description of the backup in directory. It
// starts one if directory is absent or empty.
func (s *settings) prepareBackupDirectory(directory string) (Description, error) {
	if _, err := s.FS.Stat(filepath.Join(directory, backupFileName)); !errors.Is(err, os.ErrNotExist) {
		return s.readBackupFile(directory)
	}
	// An interrupted first run can leave the temporary file alone.
	if err := durable.CheckDirectoryIsEmpty(s.FS, directory, backupFileName+durable.TemporarySuffix); err != nil {
		return Description{}, fmt.Errorf("%w; expected an empty directory, or an earlier backup with its %s",
			err, backupFileName)
	}
	backup := Description{Version: backupVersion, Consortium: s.Genesis.ComputeID().String(), Company: s.Config.Company}
	if err := durable.CreateDirectory(s.FS, directory); err != nil {
		return backup, err
	}
	if err := os.Chmod(directory, 0o700); err != nil {
		return backup, err
	}
	return backup, s.writeBackupFile(directory, backup)
}

func (s *settings) readBackupFile(directory string) (backup Description, err error) {
	data, err := os.ReadFile(filepath.Join(directory, backupFileName))
	if err == nil {
		err = json.Unmarshal(data, &backup)
	}
	switch id := s.Genesis.ComputeID().String(); {
	case err != nil:
		err = fmt.Errorf("%s is not a backup directory: %w", directory, err)
	case backup.Version != backupVersion:
		err = fmt.Errorf("the backup in %s has version %d, expected %d", directory, backup.Version, backupVersion)
	case backup.Consortium != id || backup.Company != s.Config.Company:
		err = fmt.Errorf("the backup in %s is of company %s in consortium %s, expected %s in %s",
			directory, backup.Company, backup.Consortium, s.Config.Company, id)
	}
	return backup, err
}

func (s *settings) writeBackupFile(directory string, backup Description) error {
	return durable.WriteFile(s.FS, filepath.Join(directory, backupFileName), func(writer io.Writer) error {
		encoder := json.NewEncoder(writer)
		encoder.SetIndent("", "  ")
		return encoder.Encode(backup)
	})
}
