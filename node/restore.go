package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// RestoreBackup prepares the empty data directory of the node of configFile, for
// a company that has lost every node. It is called once for each configured
// peer, with the same generation, which must exceed every generation that the
// company has used. The peer whose name sorts first takes backupDirectory; the
// others pass "" and copy its ledger when they start, so that no two nodes can
// start from different backups. The storage directory of a stopped node can
// stand in for a backup.
//
// The company then signs nothing until governance has approved a signing key
// that was generated after the restore.
func RestoreBackup(ctx context.Context, configFile string, extensions Extensions, backupDirectory string,
	generation uint64) error {
	s, err := loadSettings(configFile, extensions)
	if err != nil {
		return err
	}
	if generation < 2 || generation > companylog.MaxGeneration {
		return fmt.Errorf("generation is %d, expected 2 to %d", generation, companylog.MaxGeneration)
	}
	firstNode := slices.Min(slices.Collect(maps.Keys(s.config.GetPeerAddresses())))
	if (backupDirectory != "") != (s.config.Name == firstNode) {
		return fmt.Errorf("node %s, and only that node, is restored from the backup directory; the others copy from it",
			firstNode)
	}
	for _, directory := range []string{s.getLogDirectory(), s.getStorageDirectory()} {
		if _, err := s.fs.Stat(directory); !errors.Is(err, os.ErrNotExist) {
			return errors.Join(fmt.Errorf("%s must not exist: a restore is only for a company that has lost every node",
				directory), err)
		}
	}
	if backupDirectory != "" {
		records := s.listGenerationRecords(configFile, backupDirectory)
		if err := checkGenerationRecords(records, generation); err != nil {
			return err
		}
		if err := s.restoreStorage(ctx, backupDirectory, generation); err != nil {
			return err
		}
		s.writeGenerationRecords(records, generation)
	}
	return companylog.BootstrapAt(s.fs, s.getLogDirectory(), s.config.Name, s.listFounders(),
		companylog.GetGenerationStart(generation))
}

func (s *settings) restoreStorage(ctx context.Context, backupDirectory string, generation uint64) (err error) {
	stagingDirectory := s.getStorageDirectory() + durable.TemporarySuffix
	if err := s.fs.RemoveAll(stagingDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.fs.RemoveAll(stagingDirectory)) }()
	restored, backup, err := s.openBackupCopy(ctx, backupDirectory, stagingDirectory, nil)
	if err != nil {
		return err
	}
	if err := errors.Join(s.startGeneration(ctx, restored, backup, generation), restored.Close()); err != nil {
		return err
	}
	return durable.Rename(s.fs, stagingDirectory, s.getStorageDirectory())
}

func (s *settings) startGeneration(
	ctx context.Context, restored *replica.Replica, backup Backup, generation uint64,
) error {
	current := backup.Generation
	if generation <= current {
		return fmt.Errorf("generation is %d, but the backup is of generation %d already", generation, current)
	}
	keys, err := s.config.LoadSigningKeys()
	if err != nil {
		return err
	}
	var publicKeys []ed25519.PublicKey
	for _, key := range keys {
		publicKeys = append(publicKeys, getPublicKey(key))
	}
	if generation == current+1 {
		if err := checkSigningKeysKnown(ctx, restored, publicKeys); err != nil {
			return err
		}
	}
	restored.RetireKeys(publicKeys)
	err = restored.ActivateLatestRules()
	// A skipped generation, which a lost restore may have used, gets only its opening entry.
	for ; current < generation && err == nil; current++ {
		err = restored.StartGeneration(companylog.GetGenerationStart(generation).Index)
	}
	return err
}

func getPublicKey(key ed25519.PrivateKey) ed25519.PublicKey {
	return ed25519.PublicKey(key[ed25519.SeedSize:])
}

// removeRetiredKeys returns the keys that no lost generation can have used, and
// none if the state cannot be read.
func (n *node) removeRetiredKeys(keys []ed25519.PrivateKey) []ed25519.PrivateKey {
	err := n.replica.Query(context.WithoutCancel(n.ctx), func(query *replica.Query) error {
		keys = slices.DeleteFunc(keys, func(key ed25519.PrivateKey) bool { return query.IsKeyRetired(getPublicKey(key)) })
		return nil
	})
	if err != nil {
		return nil
	}
	return keys
}
