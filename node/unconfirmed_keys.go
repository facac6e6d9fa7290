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

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// unconfirmedKeysFileName lists the signing keys that a node had when it started with an empty data directory. No
// restore has seen those, so in a restored company the node uses one only after another member has reported it usable.
const unconfirmedKeysFileName = "unconfirmed-keys.json"

const (
	// keyConfirmationRuleVersion is the version of the company's rules that came with revocation.Service.
	keyConfirmationRuleVersion = 3
	// maxKeyConfirmationInterval applies while a key that no other member may use remains listed.
	maxKeyConfirmationInterval = 5 * time.Second
)

func (s *settings) getUnconfirmedKeysFile() string {
	return filepath.Join(s.config.DataDirectory, unconfirmedKeysFileName)
}

// loadUnconfirmedKeys must be called after the company log is opened, and before it runs.
func (n *node) loadUnconfirmedKeys(signingKeys []ed25519.PrivateKey) error {
	if n.getGeneration() == 0 {
		return n.storeUnconfirmedKeys(revocation.ListPublicKeys(signingKeys))
	}
	data, err := os.ReadFile(n.getUnconfirmedKeysFile())
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	var keys []ed25519.PublicKey
	if err != nil || json.Unmarshal(data, &keys) != nil {
		n.logger.Error("the list of unconfirmed signing keys is unreadable; it is replaced by all keys", "error", err)
		keys = revocation.ListPublicKeys(signingKeys)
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
	return keys != nil && revocation.ContainsKey(*keys, key) && n.getGeneration() != 1
}

// confirmKeys repeats requestKeyConfirmation, so that the node keeps its keys if the other members leave.
func (n *node) confirmKeys() error {
	for interval := time.Duration(0); timing.Sleep(n.ctx, interval); {
		previousKeys := n.unconfirmedKeys.Load()
		hasKeys, isAnswered := n.requestKeyConfirmation(n.ctx, n.log.Status())
		if runner := n.agent.Load(); runner != nil && n.unconfirmedKeys.Load() != previousKeys {
			runner.ReloadKeys()
		}
		if !hasKeys {
			break
		} else if !isAnswered {
			interval = 0
		}
		interval = min(max(2*interval, supervisionInterval), maxKeyConfirmationInterval)
	}
	return nil
}

// requestKeyConfirmation confirms the keys that another member may use. hasKeys reports whether any was unconfirmed.
func (n *node) requestKeyConfirmation(ctx context.Context, status companylog.Status) (hasKeys, isAnswered bool) {
	keys := n.unconfirmedKeys.Load()
	if keys == nil || len(*keys) == 0 || status.Generation == 1 {
		return false, false
	}
	var names []string
	var usableKeys []ed25519.PublicKey
	for _, member := range status.Members {
		rules, isConnected := n.mesh.GetPeerVersions(member.Name)[companyRulesName]
		if isConnected && rules.Max < keyConfirmationRuleVersion {
			usableKeys = append(usableKeys, *keys...) // That release cannot answer, and would use any key itself.
		} else if member.Name != n.config.Name {
			names = append(names, member.Name)
		}
	}
	answers := revocation.FetchResponses(ctx, n.mesh, names)
	for _, answer := range answers {
		usableKeys = append(usableKeys, answer.UsableKeys...)
	}
	n.keyConfirmationMutex.Lock()
	defer n.keyConfirmationMutex.Unlock()
	keys = n.unconfirmedKeys.Load()
	isUsable := func(key ed25519.PublicKey) bool { return revocation.ContainsKey(usableKeys, key) }
	if remaining := slices.DeleteFunc(slices.Clone(*keys), isUsable); len(remaining) < len(*keys) {
		_ = n.storeUnconfirmedKeys(remaining) // A failed write, as on a full disk, is repeated.
	}
	return true, len(answers) > 0
}

// waitForAgentKeys is waitForSigningKeys for an agent, which selects its key only at the start of an epoch. It first
// asks the members if that could make a key usable.
func (n *node) waitForAgentKeys(ctx context.Context) []ed25519.PrivateKey {
	keys, _ := n.config.LoadSigningKeys() // waitForSigningKeys logs the error.
	if slices.ContainsFunc(revocation.ListPublicKeys(keys), func(key ed25519.PublicKey) bool {
		return n.isKeyUnconfirmed(key) && !revocation.ContainsKey(n.revocations.Load().RetiredKeys, key)
	}) {
		n.requestKeyConfirmation(ctx, n.log.Status())
	}
	return n.waitForSigningKeys(ctx)
}
