// Package consortium describes the members of a consortium and the statements
// that they sign. It holds public data only, apart from a Signer's key.
package consortium

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/internal/platform/strict"
)

// Limits and defaults of a configuration.
const (
	ConfigVersion      = 1
	MaxMemberCount     = 100 // sumdb/note accepts at most 100 signatures.
	MaxAddressCount    = 32
	MaxConfigBytes     = 1 << 20
	DefaultQuota       = 200_000
	RoleCustoms        = "customs"
	reservedMemberName = "shared"
)

var (
	namePattern    = regexp.MustCompile(`^[a-z][a-z0-9-]{0,31}$`)
	addressPattern = regexp.MustCompile(`^([\w.-]+|\[[\w:.%-]+\]):\d{1,5}$`)
	prefixPattern  = regexp.MustCompile(`^[A-Z]{3,4}$`)
)

// Hash is a SHA-256 digest.
type Hash = [sha256.Size]byte

// ID identifies a consortium: the SHA-256 of its encoded genesis configuration.
type ID Hash

// String returns the ID in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Member is the public description of one company.
type Member struct {
	Name string `json:"name"`
	// SigningKey verifies the company's batches, votes and checkpoints.
	SigningKey ed25519.PublicKey `json:"signing_key"`
	// CACertificates holds, in PEM, the authorities of the company's nodes.
	CACertificates string `json:"ca_certificates"`
	// Addresses are the host:port pairs where its nodes accept other companies.
	Addresses []string `json:"addresses"`
	Roles     []string `json:"roles,omitempty"`
	// Prefixes are the container owner codes that only this company registers.
	Prefixes []string `json:"prefixes,omitempty"`
	// Quota limits its shared transactions per second; 0 means the default. See Config.GetQuota.
	Quota int `json:"quota,omitempty"`
	// AcceptsFrom names the companies with which it starts with a standing
	// agreement to receive containers, until it revokes that agreement. From RuleVersion4 on, it can name groups.
	AcceptsFrom []string `json:"accepts_from,omitempty"`

	// The remaining fields belong to RuleVersion2. A member file has no ID: the genesis or governance assigns it.
	ID MemberID `json:"id,omitempty"`
	// EncryptionKey is the X25519 public key to which HPKE wraps the keys of confidential details.
	EncryptionKey []byte `json:"encryption_key,omitempty"`
	// RecoveryKey verifies the operators' signature of an offline recovery.
	RecoveryKey ed25519.PublicKey `json:"recovery_key,omitempty"`
	// ByteQuota and RegistrationLimit, unless 0, override the defaults. See Config.GetByteQuota.
	ByteQuota         int `json:"byte_quota,omitempty"`
	RegistrationLimit int `json:"registration_limit,omitempty"`

	// RestoreID, unless 0, is the only restore of the company that may use SigningKey. It needs RuleVersion4.
	RestoreID RestoreID `json:"restore_id,omitempty"`
}

// HasRole reports whether the member has role.
func (m *Member) HasRole(role string) bool { return slices.Contains(m.Roles, role) }

// GetQuota returns the member's limit in shared transactions per second under RuleVersion1.
func (m *Member) GetQuota() int {
	if m.Quota == 0 {
		return DefaultQuota
	}
	return m.Quota
}

// Config is the configuration of one epoch. Epoch 0 is the genesis file. A
// Config is immutable once shared; change a Clone.
type Config struct {
	// Version is the rule version.
	Version      int    `json:"version"`
	Name         string `json:"name"`
	Epoch        uint64 `json:"epoch"`
	GlobalEngine string `json:"global_engine"`
	// FaultCount is f, the number of companies that may misbehave.
	FaultCount int `json:"fault_count"`
	// Members are the n companies that vote.
	Members []Member `json:"members"`

	// The remaining fields belong to RuleVersion2. Draft is 0 unless Version is unfinished; see CurrentDraft.
	Draft  int    `json:"draft,omitempty"`
	Limits Limits `json:"limits,omitzero"`
	// Contracts holds the active version of each shared contract that is not built in.
	Contracts map[string]int `json:"contracts,omitempty"`
	// NonVotingMembers follow the shared chain, but neither vote nor send transactions. RuleVersion4 has none,
	// because a new voter catches up as a participant.
	NonVotingMembers []Member         `json:"non_voting_members,omitempty"`
	FormerMembers    []FormerMember   `json:"former_members,omitempty"`
	TimeCorrections  []TimeCorrection `json:"time_corrections,omitempty"`
	Recoveries       []Recovery       `json:"recoveries,omitempty"`
	// EditHorizonSeconds, unless 0, replaces DefaultEditHorizon. It needs RuleVersion6, and only a genesis sets it.
	EditHorizonSeconds int `json:"edit_horizon_seconds,omitempty"`

	// Participants is shared state, which changes within an epoch, and which Encode and ParseConfig omit. Two Configs of
	// one epoch can therefore differ, and a cache of what one contains must be keyed by its pointer.
	Participants *Participants `json:"-"`
}

// ParseConfig decodes and validates a JSON configuration.
func ParseConfig(data []byte) (*Config, error) {
	if len(data) > MaxConfigBytes {
		return nil, fmt.Errorf("configuration of %d bytes exceeds the limit %d", len(data), MaxConfigBytes)
	}
	config := &Config{}
	if err := strict.DecodeJSON(data, config); err != nil {
		return nil, fmt.Errorf("configuration is not valid JSON: %w", err)
	}
	if err := config.Validate(); err != nil {
		return nil, err
	}
	return config, nil
}

// Encode returns the canonical JSON form, which does not depend on the white
// space of the file that the configuration was read from.
func (c *Config) Encode() []byte { return encodeJSON(c) }

// ComputeID returns the ID of the consortium whose genesis configuration is c.
func (c *Config) ComputeID() ID { return sha256.Sum256(c.Encode()) }

// Clone returns a deep copy, which shares the immutable Participants.
func (c *Config) Clone() *Config {
	clone := &Config{Participants: c.Participants}
	if err := json.Unmarshal(c.Encode(), clone); err != nil {
		panic(err) // Encode's output always decodes.
	}
	return clone
}

// GetQuorum returns n - f.
func (c *Config) GetQuorum() int { return len(c.Members) - c.FaultCount }

// FindMember returns the index in Members of the voter called name, or -1.
func (c *Config) FindMember(name string) int {
	for index := range c.Members {
		if c.Members[index].Name == name {
			return index
		}
	}
	return -1
}

// GetMember returns the voter called name, or nil. See also GetActiveMember.
func (c *Config) GetMember(name string) *Member {
	if index := c.FindMember(name); index >= 0 {
		return &c.Members[index]
	}
	return nil
}

// Validate returns an error that names the first invalid field. It checks
// n >= 3f + 1; a global engine may have a stricter bound of its own.
func (c *Config) Validate() error {
	if err := c.CheckRuleVersion(); err != nil {
		return err
	}
	members := c.ListAllMembers()
	switch count := len(c.Members); {
	case !namePattern.MatchString(c.Name):
		return fmt.Errorf("name %+q does not match %s", c.Name, namePattern)
	case c.GlobalEngine == "":
		return errors.New("global_engine is empty")
	case count == 0 || count > MaxMemberCount:
		return fmt.Errorf("members has %d entries, expected 1 to %d", count, MaxMemberCount)
	case len(members) > MaxMemberCount:
		return fmt.Errorf("members and non_voting_members have %d entries, limit is %d", len(members), MaxMemberCount)
	case c.FaultCount < 0 || c.FaultCount > (count-1)/3:
		return fmt.Errorf("fault_count is %d, but %d members tolerate 0 to %d (n >= 3f + 1)", c.FaultCount, count,
			(count-1)/3)
	case len(c.Encode()) > MaxConfigBytes:
		return fmt.Errorf("members exceed the configuration limit of %d bytes", MaxConfigBytes)
	}
	for index := range members {
		member := &members[index]
		if err := member.validateFields(c.HasRuleVersion(RuleVersion4)); err != nil {
			return fmt.Errorf("members[%d]: %w", index, err)
		}
		for _, earlier := range members[:index] {
			if err := checkDistinct(member, &earlier); err != nil {
				return fmt.Errorf("members[%d]: %w", index, err)
			}
		}
	}
	if err := checkPrefixes(members); err != nil {
		return err
	}
	return cmp.Or(c.checkVersionedFields(), c.checkRestoreIDs(), c.checkRegistry())
}

func checkDistinct(member, other *Member) error {
	if member.Name == other.Name {
		return fmt.Errorf("name %+q appears twice", member.Name)
	}
	if member.SigningKey.Equal(other.SigningKey) {
		return fmt.Errorf("signing_key is also the key of %s", other.Name)
	}
	return nil
}

// checkPrefixes returns an error if a prefix of one member starts with a prefix
// of another. Its time is linear, because any member can propose thousands.
func checkPrefixes(members []Member) error {
	owners := map[string]string{}
	for _, member := range members {
		for _, prefix := range member.Prefixes {
			owners[prefix] = cmp.Or(owners[prefix], member.Name)
		}
	}
	for index, member := range members {
		for _, prefix := range member.Prefixes {
			for length := 1; length <= len(prefix); length++ {
				if owner := owners[prefix[:length]]; owner != "" && owner != member.Name {
					return fmt.Errorf("members[%d]: prefixes: %+q overlaps %+q of %s", index, prefix, prefix[:length],
						owner)
				}
			}
		}
	}
	return nil
}

// Validate returns an error that names the member's first invalid field.
//
// Its result becomes the outcome of governance transactions, so it must be the
// same under every Go release. It therefore does not parse the certificates:
// what crypto/x509 accepts changes between releases.
func (m *Member) Validate() error { return m.validateFields(true) }

func (m *Member) validateFields(allowsGroups bool) error {
	if err := ValidateCompanyName(m.Name); err != nil {
		return err
	}
	if _, err := expandKey(m.SigningKey); err != nil {
		return fmt.Errorf("signing_key of %s is not an Ed25519 public key, or has small order", m.Name)
	}
	switch {
	case !strings.Contains(m.CACertificates, "-----BEGIN CERTIFICATE-----"):
		return fmt.Errorf("ca_certificates of %s holds no PEM certificate", m.Name)
	case len(m.Addresses) == 0 || len(m.Addresses) > MaxAddressCount:
		return fmt.Errorf("addresses of %s has %d entries, expected 1 to %d", m.Name, len(m.Addresses), MaxAddressCount)
	case m.Quota < 0:
		return fmt.Errorf("quota of %s is negative: %d", m.Name, m.Quota)
	}
	for _, address := range m.Addresses {
		if !addressPattern.MatchString(address) {
			return fmt.Errorf("addresses of %s: %+.80q is not of the form host:port", m.Name, address)
		}
	}
	for _, prefix := range m.Prefixes {
		if !prefixPattern.MatchString(prefix) {
			return fmt.Errorf("prefixes of %s: %+q does not match %s", m.Name, prefix, prefixPattern)
		}
	}
	for index, name := range slices.Concat(m.Roles, m.AcceptsFrom) {
		if isGroup := allowsGroups && index >= len(m.Roles) && IsGroup(name); !isGroup && !namePattern.MatchString(name) {
			return fmt.Errorf("roles or accepts_from of %s: %+q does not match %s", m.Name, name, namePattern)
		}
	}
	return nil
}

// ValidateCompanyName returns an error unless name can name a company.
func ValidateCompanyName(name string) error {
	if !namePattern.MatchString(name) || name == reservedMemberName {
		return fmt.Errorf("name %+q must match %s and differ from %+q", name, namePattern, reservedMemberName)
	}
	return nil
}
