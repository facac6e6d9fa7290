package backup

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// RestoreOptions configure Restore.
type RestoreOptions struct {
	ConfigFile string
	Extensions assembly.Extensions
	// Directory is the backup, or "" on a node that copies the ledger when it starts.
	Directory string
	// Archive, unless nil, replaces Directory. Only the first node uses it.
	Archive *ArchiveSource
	// HasNoBackup starts the company with no private records. It replays the shared chain, for which another founder
	// must still be a member.
	HasNoBackup bool
	Generation  uint64
	// FetchWitnessRecords returns the highest generation and the signing keys that other members know of the company.
	FetchWitnessRecords func(
		ctx context.Context, configFile string, extensions assembly.Extensions, config *consortium.Config,
	) (uint64, []ed25519.PublicKey, error)
}

// Restore prepares the empty data directory of the node of options.ConfigFile, for
// a company that has lost every node. It is called once for each configured
// peer, with the same generation, which must exceed every generation that the
// company has used. The peer whose name sorts first takes options.Directory; the
// others pass "" and copy its ledger when they start, so that no two nodes can
// start from different backups. The storage directory of a stopped node can
// stand in for a backup. An interrupted call can be repeated.
//
// The company then signs nothing until governance has approved a signing key
// that was generated after the restore.
func Restore(ctx context.Context, options RestoreOptions) (err error) {
	configFile, backupDirectory, generation := options.ConfigFile, options.Directory, options.Generation
	s, err := loadSettings(configFile, options.Extensions)
	if err != nil {
		return err
	}
	if generation < 2 || generation > companylog.MaxGeneration {
		return fmt.Errorf("generation is %d, expected 2 to %d", generation, companylog.MaxGeneration)
	}
	firstNode := slices.Min(slices.Collect(maps.Keys(s.Config.GetPeerAddresses())))
	if !options.HasNoBackup && options.Archive == nil && (backupDirectory != "") != (s.Config.Name == firstNode) {
		return fmt.Errorf("node %s, and only that node, is restored from the backup directory; the others copy from it",
			firstNode)
	}
	interruptedGeneration, err := s.DiscardInterruptedSetup()
	if err != nil {
		return err
	}
	for _, directory := range []string{s.GetLogDirectory(), s.GetStorageDirectory()} {
		if _, err := s.FS.Stat(directory); !errors.Is(err, os.ErrNotExist) {
			return errors.Join(fmt.Errorf("%s must not exist: a restore is only for a company that has lost every node",
				directory), err)
		}
	}
	stagingDirectory := s.GetStorageDirectory() + durable.TemporarySuffix
	if err := s.FS.RemoveAll(stagingDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.FS.RemoveAll(stagingDirectory)) }()
	keys, err := s.Config.LoadSigningKeys()
	if err != nil {
		return err
	}
	job := restoreJob{s, options, stagingDirectory, generation, revocation.ListPublicKeys(keys)}
	var records []string
	if s.Config.Name == firstNode {
		records = s.listGenerationRecords(configFile, backupDirectory)
		err = job.stageBackup(ctx, backupDirectory, records, interruptedGeneration)
	} else {
		err = job.stageRetiredKeys(ctx)
	}
	if err != nil {
		return err
	}
	return s.RunSetup(generation, func() error {
		if err := durable.Rename(s.FS, stagingDirectory, s.GetStorageDirectory()); err != nil {
			return err
		}
		s.writeGenerationRecords(records, generation)
		return companylog.BootstrapAt(s.FS, s.GetLogDirectory(), s.Config.Name, s.ListFounders(),
			companylog.GetGenerationStart(generation))
	})
}

// restoreJob prepares one node's storage directory in stagingDirectory.
type restoreJob struct {
	*settings
	options          RestoreOptions
	stagingDirectory string
	generation       uint64
	// signingKeys are the node's. A lost generation may have used any of them.
	signingKeys []ed25519.PublicKey
}

// stageRetiredKeys prepares a node that copies the ledger later. If the restored company runs already, the keys that it
// uses are from after the restore, and are not retired.
func (j *restoreJob) stageRetiredKeys(ctx context.Context) error {
	answers, err := j.fetchPeerRevocations(ctx)
	if err != nil {
		return err
	}
	keys := j.signingKeys
	for _, answer := range answers {
		keys = slices.DeleteFunc(keys, func(key ed25519.PublicKey) bool {
			return answer.Generation == j.generation && revocation.ContainsKey(answer.UsableKeys, key)
		})
	}
	return revocation.WriteList(j.FS, j.stagingDirectory, revocation.List{RetiredKeys: keys})
}

func (j *restoreJob) stageBackup(
	ctx context.Context, backupDirectory string, records []string, interruptedGeneration uint64,
) error {
	recordedGeneration, err := checkGenerationRecords(records, j.generation, interruptedGeneration)
	if err != nil {
		return err
	}
	restored, backup, err := j.openStagedLedger(ctx, backupDirectory)
	if err != nil {
		return err
	}
	progress, err := restored.GetProgress()
	var claimedGeneration uint64
	var approvedKeys []ed25519.PublicKey
	if err == nil {
		claimedGeneration, approvedKeys, err = j.options.FetchWitnessRecords(
			ctx, j.options.ConfigFile, j.Extensions, progress.Keyring.Config)
	}
	if err == nil {
		err = checkGenerationClaims(j.generation, claimedGeneration, max(recordedGeneration, backup.Generation), records[0])
	}
	if err == nil {
		err = j.startGeneration(ctx, restored, backup.Generation, approvedKeys)
	}
	if err := errors.Join(err, restored.Close()); err != nil {
		return err
	}
	var list revocation.List
	if j.options.Archive != nil {
		backupDirectory = j.stagingDirectory
	}
	if backupDirectory != "" {
		if list, err = revocation.ReadList(backupDirectory); err != nil {
			return err
		}
	}
	list.Generation, list.RestoreTime, list.ActiveKey = j.generation, time.Now().UTC(), nil
	return revocation.WriteList(j.FS, j.stagingDirectory, list.Merge(revocation.List{RetiredKeys: j.signingKeys}))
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

// startGeneration moves restored, whose generation is current, to that of the job. It retires approvedKeys too.
func (j *restoreJob) startGeneration(
	ctx context.Context, restored *replica.Replica, current uint64, approvedKeys []ed25519.PublicKey,
) error {
	if j.generation <= current {
		return fmt.Errorf("generation is %d, but the backup is of generation %d already", j.generation, current)
	}
	if j.generation == current+1 {
		if err := checkSigningKeysKnown(ctx, restored, j.signingKeys); err != nil {
			return err
		}
	}
	if err := restored.AddLinkedConditions(ctx); err != nil {
		return err
	}
	restored.RetireKeys(slices.Concat(j.signingKeys, approvedKeys))
	err := restored.ActivateLatestRules()
	// A skipped generation, which a lost restore may have used, gets only its opening entry.
	for ; current < j.generation && err == nil; current++ {
		err = restored.StartGeneration(companylog.GetGenerationStart(j.generation).Index,
			replica.LineageSeed{})
	}
	return err
}

// fetchPeerRevocations is revocation.FetchResponses of the configured peers, for a command that runs no mesh.
func (s *settings) fetchPeerRevocations(ctx context.Context) (map[string]revocation.Response, error) {
	mesh, err := s.NewDialOnlyMesh()
	if err != nil {
		return nil, err
	}
	return revocation.FetchResponses(ctx, mesh, slices.Collect(maps.Keys(s.Config.GetPeerAddresses()))), nil
}
