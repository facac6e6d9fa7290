package node

import (
	"cmp"
	"context"
	"crypto/ed25519"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/generation"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// migrateKeyFiles converts the result of a restore that retired keys instead of drawing an ID: each other key names
// that restore. It fails if the state cannot be read.
func (n *node) migrateKeyFiles(files []config.SigningKeyFile) (migrated []config.SigningKeyFile, err error) {
	restore := n.service.GetProgress().Restore
	if !restore.HasRetiredKeys() {
		return files, nil
	}
	err = n.replica.Query(context.WithoutCancel(n.ctx), func(query *replica.Query) error {
		for _, file := range files {
			key := file.Key.Public().(ed25519.PublicKey)
			if !query.IsKeyRetired(key) && !revocation.ContainsKey(n.revocations.Load().RetiredKeys, key) {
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
func (n *node) waitForKeyFiles(ctx context.Context) []config.SigningKeyFile {
	files, err := n.Config.LoadSigningKeyFiles()
	if err != nil {
		n.Logger.Error("a signing key is unreadable", "error", err)
	}
	for {
		migrated, err := n.migrateKeyFiles(files)
		if err == nil || !timing.Sleep(ctx, supervisionInterval) {
			return migrated
		}
	}
}

// waitForEpochKeys returns the keys of waitForKeyFiles that are usable from the epoch of current on.
func (n *node) waitForEpochKeys(ctx context.Context, current *consortium.Config) []ed25519.PrivateKey {
	return generation.ListUsableKeys(n.service.GetProgress(), current, n.waitForKeyFiles(ctx))
}

// waitForSigningKeys is waitForEpochKeys for the node's epoch.
func (n *node) waitForSigningKeys(ctx context.Context) []ed25519.PrivateKey {
	return n.waitForEpochKeys(ctx, n.service.GetProgress().Keyring.Config)
}

// loadSigningKeys is waitForSigningKeys for a caller that may wait until the node stops.
func (n *node) loadSigningKeys() []ed25519.PrivateKey { return n.waitForSigningKeys(n.ctx) }

// listPublicSigningKeys returns the keys that are known to be usable now.
func (n *node) listPublicSigningKeys() []ed25519.PublicKey {
	files, _ := n.Config.LoadSigningKeyFiles() // waitForKeyFiles logs the error.
	files, _ = n.migrateKeyFiles(files)
	progress := n.service.GetProgress()
	return revocation.ListPublicKeys(generation.ListUsableKeys(progress, progress.Keyring.Config, files))
}
