package membership

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"log/slog"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/generation"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// Keys reads a node's key files, and selects those that its ledger lets it use.
type Keys struct {
	Config  *config.Node
	Service *service.Service
	Replica *replica.Replica
	// ListRetiredKeys is Revocations.ListRetiredKeys.
	ListRetiredKeys func() []ed25519.PublicKey
	Logger          *slog.Logger
}

// migrateKeyFiles converts the result of a restore that retired keys instead of drawing an ID: each other key names
// that restore. It fails if the state cannot be read.
func (k *Keys) migrateKeyFiles(files []config.SigningKeyFile) (migrated []config.SigningKeyFile, err error) {
	restore := k.Service.GetProgress().Restore
	if !restore.HasRetiredKeys() {
		return files, nil
	}
	err = k.Replica.Query(context.Background(), func(query *replica.Query) error {
		for _, file := range files {
			key := file.Key.Public().(ed25519.PublicKey)
			if !query.IsKeyRetired(key) && !revocation.ContainsKey(k.ListRetiredKeys(), key) {
				file.RestoreID = cmp.Or(file.RestoreID, restore.ID)
				migrated = append(migrated, file)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return migrated, nil
}

// waitForKeyFiles returns the signing keys, or none once ctx has ended. It reads the files again, so that a rotation
// needs no restart. An unreadable key must not stop the node, which still commits private transactions without it.
func (k *Keys) waitForKeyFiles(ctx context.Context) []config.SigningKeyFile {
	files, err := k.Config.LoadSigningKeyFiles()
	if err != nil {
		k.Logger.Error("a signing key is unreadable", "error", err)
	}
	for {
		migrated, err := k.migrateKeyFiles(files)
		if err == nil || !timing.Sleep(ctx, pollInterval) {
			return migrated
		}
	}
}

// WaitForEpochKeys returns the keys of waitForKeyFiles that are usable from the epoch of current on.
func (k *Keys) WaitForEpochKeys(ctx context.Context, current *consortium.Config) []ed25519.PrivateKey {
	return generation.ListUsableKeys(k.Service.GetProgress(), current, k.waitForKeyFiles(ctx))
}

// waitForSigningKeys is WaitForEpochKeys for the node's epoch.
func (k *Keys) waitForSigningKeys(ctx context.Context) []ed25519.PrivateKey {
	return k.WaitForEpochKeys(ctx, k.Service.GetConfig())
}

// ListPublicKeys returns the keys that are known to be usable now.
func (k *Keys) ListPublicKeys() []ed25519.PublicKey {
	files, _ := k.Config.LoadSigningKeyFiles() // waitForKeyFiles logs the error.
	files, _ = k.migrateKeyFiles(files)
	progress := k.Service.GetProgress()
	return revocation.ListPublicKeys(generation.ListUsableKeys(progress, progress.Keyring.Config, files))
}
