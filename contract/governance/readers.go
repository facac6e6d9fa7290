package governance

import (
	"bytes"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
)

// ReplacesEncryptionKey reports whether the change gives a member of current, or a removed participant that returns,
// another encryption key.
func (c *Change) ReplacesEncryptionKey(current *consortium.Config) bool {
	return slices.ContainsFunc(c.AddParticipants, func(member consortium.Member) bool {
		row := current.Participants.Find(member.Name)
		return row != nil && !bytes.Equal(row.EncryptionKey, member.EncryptionKey)
	}) || slices.ContainsFunc(c.Update, func(update Update) bool {
		member := current.GetAnyMember(update.Name)
		return member != nil && len(update.EncryptionKey) > 0 && !bytes.Equal(update.EncryptionKey, member.EncryptionKey)
	})
}

// releasesPrefix reports whether the change ends the reservation of a prefix.
func (c *Change) releasesPrefix(current *consortium.Config) bool {
	losesPrefix := func(name string, keptPrefixes []string) bool {
		member := current.GetAnyMember(name)
		return member != nil &&
			slices.ContainsFunc(member.Prefixes, func(prefix string) bool { return !slices.Contains(keptPrefixes, prefix) })
	}
	return slices.ContainsFunc(c.Remove, func(name string) bool { return losesPrefix(name, nil) }) ||
		slices.ContainsFunc(c.Update,
			func(update Update) bool { return update.Prefixes != nil && losesPrefix(update.Name, *update.Prefixes) })
}

// AwaitsLeases reports whether the voters delay their readiness for the change until no node can still encrypt for a
// replaced key or, from rule version 4 on, for the former owner of a prefix.
func (c *Change) AwaitsLeases(current *consortium.Config) bool {
	return c.ReplacesEncryptionKey(current) || current.HasRuleVersion(consortium.RuleVersion4) && c.releasesPrefix(current)
}

// ChangesReaders reports whether the change replaces an encryption key, or can change the owner of a prefix.
func (c *Change) ChangesReaders(current *consortium.Config) bool {
	if c.CheckRowVersions(current) != nil {
		return false
	}
	hasPrefixes := func(member consortium.Member) bool { return len(member.Prefixes) > 0 }
	admission, _, _ := splitAdmission(current, *c)
	return c.AwaitsLeases(current) || slices.ContainsFunc(admission.AddParticipants, hasPrefixes) ||
		slices.ContainsFunc(c.Update, func(update Update) bool { return update.Prefixes != nil })
}
