package node

import (
	"context"
	"crypto/ed25519"
	"slices"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

func getPublicKey(key ed25519.PrivateKey) ed25519.PublicKey {
	return ed25519.PublicKey(key[ed25519.SeedSize:])
}

// removeRetiredKeys returns the keys that no lost generation can have used. It fails if the state cannot be read.
func (n *node) removeRetiredKeys(keys []ed25519.PrivateKey) ([]ed25519.PrivateKey, error) {
	err := n.replica.Query(context.WithoutCancel(n.ctx), func(query *replica.Query) error {
		keys = slices.DeleteFunc(keys, func(key ed25519.PrivateKey) bool {
			publicKey := getPublicKey(key)
			return query.IsKeyRetired(publicKey) || revocation.ContainsKey(n.revocations.Load().RetiredKeys, publicKey) ||
				n.isKeyUnconfirmed(publicKey)
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return keys, nil
}

// waitForSigningKeys returns the usable keys once the state can be read, or none once ctx has ended. It reads the files
// again, so that a rotation needs no restart. An unreadable key must not stop the node, which still commits private
// transactions without it.
func (n *node) waitForSigningKeys(ctx context.Context) []ed25519.PrivateKey {
	keys, err := n.config.LoadSigningKeys()
	if err != nil {
		n.logger.Error("a signing key is unreadable", "error", err)
	}
	for {
		usable, err := n.removeRetiredKeys(slices.Clone(keys))
		if err == nil || !timing.Sleep(ctx, supervisionInterval) {
			return usable
		}
	}
}

// loadSigningKeys is waitForSigningKeys for a caller that may wait until the node stops.
func (n *node) loadSigningKeys() []ed25519.PrivateKey { return n.waitForSigningKeys(n.ctx) }

// listPublicSigningKeys returns the keys that are known to be usable now.
func (n *node) listPublicSigningKeys() []ed25519.PublicKey {
	keys, _ := n.config.LoadSigningKeys() // The agent logs the error.
	keys, _ = n.removeRetiredKeys(keys)
	return revocation.ListPublicKeys(keys)
}

// updateActiveKey returns the key of the current epoch if the node has a restored company's ledger and may use it.
// Otherwise it returns previous.
func (n *node) updateActiveKey(previous ed25519.PublicKey) ed25519.PublicKey {
	progress := n.service.GetProgress()
	member, generation := progress.Keyring.Config.GetMember(n.config.Company), uint64(len(progress.GenerationStarts))
	if member == nil || generation <= 1 || generation != n.getGeneration() || member.SigningKey.Equal(previous) ||
		!revocation.ContainsKey(n.listPublicSigningKeys(), member.SigningKey) {
		return previous
	}
	return member.SigningKey
}
