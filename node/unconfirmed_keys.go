package node

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// unconfirmedKeysFileName lists the signing keys that a node had when it started with an empty data directory. No
// restore has seen those, so in a restored company the node uses one only after another member has reported it usable.
const unconfirmedKeysFileName = "unconfirmed-keys.json"

const (
	keyCheckPollInterval = 20 * time.Millisecond
	// maxKeyConfirmationInterval applies while a key that no other member may use remains listed.
	maxKeyConfirmationInterval = time.Minute
)

func (s *settings) getUnconfirmedKeysFile() string {
	return filepath.Join(s.config.DataDirectory, unconfirmedKeysFileName)
}

// loadUnconfirmedKeys must be called after the company log is opened, and before it runs.
func (n *node) loadUnconfirmedKeys(signingKeys []ed25519.PrivateKey) error {
	if n.getGeneration() == 0 {
		return n.storeUnconfirmedKeys(listPublicKeys(signingKeys))
	}
	data, err := os.ReadFile(n.getUnconfirmedKeysFile())
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	var keys []ed25519.PublicKey
	if err != nil || json.Unmarshal(data, &keys) != nil {
		n.logger.Error("the list of unconfirmed signing keys is unreadable; it is replaced by all keys", "error", err)
		keys = listPublicKeys(signingKeys)
	}
	n.unconfirmedKeys.Store(&keys)
	return nil
}

func (n *node) storeUnconfirmedKeys(keys []ed25519.PublicKey) error {
	data, _ := json.Marshal(keys) // A key cannot fail.
	if err := durable.WriteBytes(n.fs, n.getUnconfirmedKeysFile(), data); err != nil {
		return fmt.Errorf("store the unconfirmed signing keys: %w", err)
	}
	n.unconfirmedKeys.Store(&keys)
	return nil
}

func (n *node) isKeyUnconfirmed(key ed25519.PublicKey) bool {
	keys := n.unconfirmedKeys.Load()
	return keys != nil && containsKey(*keys, key) && n.getGeneration() != 1
}

// confirmKeys asks the other members until each unconfirmed key is usable at one of them.
func (n *node) confirmKeys() error {
	defer n.areKeysChecked.Store(true)
	for interval := time.Duration(0); timing.Sleep(n.ctx, interval); {
		keys, status := n.unconfirmedKeys.Load(), n.log.Status()
		if keys == nil || len(*keys) == 0 || status.Generation == 1 {
			break
		}
		var names []string
		for _, member := range status.Members {
			if member.Name != n.config.Name {
				names = append(names, member.Name)
			}
		}
		remaining, answers := slices.Clone(*keys), fetchRevocations(n.ctx, n.mesh, names)
		for _, answer := range answers {
			remaining = slices.DeleteFunc(remaining, func(key ed25519.PublicKey) bool {
				return containsKey(answer.UsableKeys, key)
			})
		}
		if len(remaining) < len(*keys) {
			_ = n.storeUnconfirmedKeys(remaining) // A failed write, as on a full disk, is repeated.
		}
		if len(answers) == len(names) && len(names) > 0 || status.Leader == n.config.Name {
			n.areKeysChecked.Store(true)
		}
		if !n.areKeysChecked.Load() {
			interval = 0
		}
		interval = min(max(2*interval, supervisionInterval), maxKeyConfirmationInterval)
	}
	return nil
}

// waitForKeyCheck returns once confirmKeys has asked the members, because an agent selects its key only at its start.
func (n *node) waitForKeyCheck(ctx context.Context) {
	for n.getGeneration() > 1 && !n.areKeysChecked.Load() {
		if !timing.Sleep(ctx, keyCheckPollInterval) {
			return
		}
	}
}
