package consortium

import (
	"cmp"
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
	"slices"
)

// EncryptionKeySize is the length of an X25519 public key.
const EncryptionKeySize = 32

// MemberID identifies a company permanently under RuleVersion2. IDs count from 1, and neither an ID nor its name
// ever passes to another company.
type MemberID uint16

// FormerMember is a company that governance has removed.
type FormerMember struct {
	ID   MemberID `json:"id"`
	Name string   `json:"name"`
}

// probeKey detects X25519 points of small order, with which every key exchange fails.
var probeKey, _ = ecdh.X25519().NewPrivateKey(make([]byte, EncryptionKeySize))

// GetEncryptionKey returns EncryptionKey as a key of DHKEM(X25519, HKDF-SHA256).
func (m *Member) GetEncryptionKey() (hpke.PublicKey, error) {
	return hpke.DHKEM(ecdh.X25519()).NewPublicKey(m.EncryptionKey)
}

// ListKeys returns the member's signing, encryption and recovery keys, as far as it has them.
func (m *Member) ListKeys() [][]byte {
	keys := [][]byte{m.SigningKey, m.EncryptionKey, m.RecoveryKey}
	return slices.DeleteFunc(keys, func(key []byte) bool { return len(key) == 0 })
}

// HasSameCredentials reports whether both have the same name, signing key, CAs and addresses.
func (m *Member) HasSameCredentials(other *Member) bool {
	return m.Name == other.Name && m.SigningKey.Equal(other.SigningKey) && m.CACertificates == other.CACertificates &&
		slices.Equal(m.Addresses, other.Addresses)
}

// HasVersion2Fields reports whether ConvertToVersion1 would drop a value.
func (m Member) HasVersion2Fields() bool {
	return m.ID != 0 || len(m.EncryptionKey)+len(m.RecoveryKey) > 0 || m.ByteQuota != 0 || m.RegistrationLimit != 0
}

// ConvertToVersion1 returns the member without the fields of RuleVersion2.
func (m Member) ConvertToVersion1() Member {
	return Member{
		Name: m.Name, SigningKey: m.SigningKey, CACertificates: m.CACertificates, Addresses: m.Addresses,
		Roles: m.Roles, Prefixes: m.Prefixes, Quota: m.Quota, AcceptsFrom: m.AcceptsFrom,
	}
}

// checkVersion2Fields returns an error unless the member has valid keys and limits for RuleVersion2.
func (m *Member) checkVersion2Fields() error {
	if len(m.EncryptionKey) == 0 || len(m.RecoveryKey) == 0 {
		return fmt.Errorf("%s lacks encryption_key or recovery_key, which rule version 2 requires", m.Name)
	}
	key, err := ecdh.X25519().NewPublicKey(m.EncryptionKey)
	if err == nil {
		_, err = probeKey.ECDH(key)
	}
	if err != nil {
		return fmt.Errorf("encryption_key of %s is not an X25519 public key, or has small order", m.Name)
	}
	if _, err := expandKey(m.RecoveryKey); err != nil {
		return fmt.Errorf("recovery_key of %s is not an Ed25519 public key, or has small order", m.Name)
	}
	return cmp.Or(checkRange("quota of "+m.Name, m.Quota), checkRange("byte_quota of "+m.Name, m.ByteQuota),
		checkRange("registration_limit of "+m.Name, m.RegistrationLimit))
}

// ListAllMembers returns the voting members, then the non-voting ones. It omits the participants.
func (c *Config) ListAllMembers() []Member { return slices.Concat(c.Members, c.NonVotingMembers) }

// GetAnyMember returns the voter, non-voting member or active participant called name, or nil.
func (c *Config) GetAnyMember(name string) *Member {
	for index := range c.NonVotingMembers {
		if c.NonVotingMembers[index].Name == name {
			return &c.NonVotingMembers[index]
		}
	}
	return c.GetActiveMember(name)
}

// visitIdentities yields the ID and name of each voting, non-voting and former member.
func (c *Config) visitIdentities(yield func(MemberID, string) bool) {
	for _, members := range [...][]Member{c.Members, c.NonVotingMembers} {
		for index := range members {
			if !yield(members[index].ID, members[index].Name) {
				return
			}
		}
	}
	for _, former := range c.FormerMembers {
		if !yield(former.ID, former.Name) {
			return
		}
	}
}

// HasFormerMember reports whether the company called name has been removed from the configuration, or demoted.
func (c *Config) HasFormerMember(name string) bool {
	return slices.ContainsFunc(c.FormerMembers, func(former FormerMember) bool { return former.Name == name })
}

// ListRemovedNames returns the names of the removed voters and participants. A demoted voter is still a member.
func (c *Config) ListRemovedNames() []string {
	names := slices.Collect(c.Participants.VisitRemovedNames)
	for _, former := range c.FormerMembers {
		if c.GetAnyMember(former.Name) == nil {
			names = append(names, former.Name)
		}
	}
	return names
}

// GetMemberID returns the ID of the current or former member called name, or 0.
func (c *Config) GetMemberID(name string) MemberID {
	if row := c.Participants.Find(name); row != nil {
		return row.ID
	}
	for id, candidate := range c.visitIdentities {
		if candidate == name {
			return id
		}
	}
	return 0
}

// GetMemberName returns the name of the current or former member with id, or "".
func (c *Config) GetMemberName(id MemberID) string {
	// Members are in the order of their IDs until one is removed.
	if index := int(id) - 1; index >= 0 && index < len(c.Members) && c.Members[index].ID == id {
		return c.Members[index].Name
	}
	if row := c.Participants.FindByID(id); row != nil {
		return row.Name
	}
	for candidate, name := range c.visitIdentities {
		if candidate == id && id != 0 {
			return name
		}
	}
	return ""
}

// GetNextMemberID returns the ID of the next new company. It is 0, which Validate refuses, once all IDs are used.
func (c *Config) GetNextMemberID() MemberID {
	highest := MemberID(max(len(c.Participants.getRows())-1, 0))
	for id := range c.visitIdentities {
		highest = max(highest, id)
	}
	return highest + 1
}

func (c *Config) checkIdentities() error {
	keyOwners := keyOwners{}
	for _, member := range c.ListAllMembers() {
		if err := cmp.Or(member.checkVersion2Fields(), keyOwners.addKeys(&member)); err != nil {
			return err
		}
	}
	ids, names := map[MemberID]bool{}, map[string]bool{}
	for id, name := range c.visitIdentities {
		if err := ValidateCompanyName(name); err != nil {
			return err
		}
		if id == 0 || ids[id] || names[name] {
			return newIdentityError(id, name)
		}
		ids[id], names[name] = true, true
	}
	return nil
}
