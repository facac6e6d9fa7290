package governance

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
)

// CheckEndorsements returns an error if the change gives a member an encryption or recovery key that it neither has
// endorsed, nor must confirm with a readiness statement. It leaves an invalid change to the contract.
func (c *Change) CheckEndorsements(current *consortium.Config) error {
	next, _ := c.BuildConfig(current)
	if next == nil {
		return nil
	}
	var confirmers []string
	if current.HasRuleVersion(consortium.RuleVersion2) {
		confirmers = listNewKeyOwners(current, next)
	}
	for _, update := range c.Update {
		before, after := current.GetAnyMember(update.Name), next.GetAnyMember(update.Name)
		isUnchanged := bytes.Equal(before.EncryptionKey, after.EncryptionKey) && before.RecoveryKey.Equal(after.RecoveryKey)
		if isUnchanged || slices.Contains(confirmers, update.Name) || before.HasEndorsedKeys(after, update.KeyEndorsements) {
			continue
		}
		return fmt.Errorf(`no current key of %s has endorsed this encryption_key and recovery_key; use its newest `+
			`member file, which "nerova company add-keys" endorses again; if it has lost its current keys, `+
			`approve "update-company --credentials-only" first`, update.Name)
	}
	return nil
}
