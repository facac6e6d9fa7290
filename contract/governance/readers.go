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

// ChangesReaders reports whether the change replaces an encryption key, or can change the owner of a prefix.
func (c *Change) ChangesReaders(current *consortium.Config) bool {
	if c.CheckRowVersions(current) != nil {
		return false
	}
	return c.ReplacesEncryptionKey(current) ||
		slices.ContainsFunc(c.AddParticipants, func(member consortium.Member) bool { return len(member.Prefixes) > 0 }) ||
		slices.ContainsFunc(c.Update, func(update Update) bool { return update.Prefixes != nil })
}
