package generation

import (
	"cmp"
	"crypto/ed25519"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/config"
)

// CanSign reports whether the company may use key in the epoch of current, or in a later one. A key that names no
// restore is usable once the company's restore is approved.
func CanSign(progress *replica.Progress, current *consortium.Config, key config.SigningKeyFile) bool {
	if member := current.GetAnyMember(progress.Company); member != nil && member.SigningKey.Equal(key.Key.Public()) {
		key.RestoreID = cmp.Or(member.RestoreID, key.RestoreID)
	}
	return key.RestoreID == progress.Restore.ID || key.RestoreID == 0 && progress.Restore.IsApprovedIn(current.Epoch)
}

// ListUsableKeys returns the keys for which CanSign holds.
func ListUsableKeys(
	progress *replica.Progress, current *consortium.Config, keys []config.SigningKeyFile,
) (usableKeys []ed25519.PrivateKey) {
	for _, key := range keys {
		if CanSign(progress, current, key) {
			usableKeys = append(usableKeys, key.Key)
		}
	}
	return usableKeys
}

// findNamedRestore returns the restore that member, which may be nil, or the file of its signing key names, or 0.
func findNamedRestore(member *consortium.Member, keys []config.SigningKeyFile) (id consortium.RestoreID) {
	if member == nil {
		return 0
	}
	id = member.RestoreID
	for _, key := range keys {
		if member.SigningKey.Equal(key.Key.Public()) {
			id = cmp.Or(id, key.RestoreID)
		}
	}
	return id
}
