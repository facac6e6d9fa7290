package membership

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
)

// listMissingKeys describes the encryption and recovery keys of own that the node's files do not confirm.
func (k *Keys) listMissingKeys(own *consortium.Member) (problems []string) {
	keys, _ := k.Config.LoadEncryptionKeys() // An unreadable key counts as missing.
	isNamed := func(key *ecdh.PrivateKey) bool { return bytes.Equal(key.PublicKey().Bytes(), own.EncryptionKey) }
	if len(own.EncryptionKey) > 0 && !slices.ContainsFunc(keys, isNamed) {
		problems = append(problems, fmt.Sprintf("node %s lacks the encryption key %.8x, which it needs to read new "+
			"details; copy common/%s/ to it, or rotate the key",
			k.Config.Name, own.EncryptionKey, config.EncryptionKeyDirectoryName))
	}
	if len(own.RecoveryKey) > 0 && !k.Config.HasRecoveryKeyRecord(own.RecoveryKey) {
		problems = append(problems, fmt.Sprintf("node %s has no record that the company generated the recovery key "+
			"%.8x; copy common/%s/ to it, or rotate the key",
			k.Config.Name, []byte(own.RecoveryKey), config.RecoveryKeyRecordDirectoryName))
	}
	return problems
}

// ListWarnings returns listMissingKeys for the current epoch.
func (k *Keys) ListWarnings() (warnings []string) {
	current := k.Service.GetConfig()
	if own := current.GetAnyMember(k.Config.Company); own != nil {
		for _, problem := range k.listMissingKeys(own) {
			warnings = append(warnings, fmt.Sprintf("in epoch %d, %s", current.Epoch, problem))
		}
	}
	return warnings
}

// checkNewKeys returns an error if next gives the company a key that it lacks. Unchanged keys are not checked,
// because companies that have lost theirs could otherwise not replace them one at a time.
func (k *Keys) checkNewKeys(next consortium.Member) error {
	if current := k.Service.GetConfig().GetMember(next.Name); current != nil {
		if bytes.Equal(current.EncryptionKey, next.EncryptionKey) {
			next.EncryptionKey = nil
		}
		if current.RecoveryKey.Equal(next.RecoveryKey) {
			next.RecoveryKey = nil
		}
	}
	if problems := k.listMissingKeys(&next); len(problems) > 0 {
		return errors.New(strings.Join(problems, "; "))
	}
	return nil
}
