package founding

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/strict"
)

// MemberFile is one element of the genesis file's members, with the endorsements of its keys.
type MemberFile struct {
	consortium.Member
	// KeyEndorsements has a result of Member.EndorseKeys for each signing and recovery key that the company holds.
	KeyEndorsements [][]byte `json:"key_endorsements,omitempty"`
}

// ReadMember is ReadMemberFile without the endorsements.
func ReadMember(path string) (consortium.Member, error) {
	file, err := ReadMemberFile(path)
	return file.Member, err
}

// ReadMemberFile reads and validates a member file.
func ReadMemberFile(path string) (MemberFile, error) {
	var member MemberFile
	data, err := os.ReadFile(path)
	if err != nil {
		return member, err
	}
	if err := strict.DecodeJSON(data, &member); err != nil {
		return member, fmt.Errorf("%s is not a member file, which holds one company: %w", path, err)
	}
	if err := member.Validate(); err != nil {
		return member, fmt.Errorf("%s: %w", path, err)
	}
	if _, err := pki.ParseTrustAnchors([]byte(member.CACertificates)); err != nil {
		return member, fmt.Errorf("%s: ca_certificates: %w", path, err)
	}
	return member, nil
}

// GetMaxFaultCount returns the largest f that engine tolerates among memberCount companies.
func GetMaxFaultCount(engine global.Factory, memberCount int) int {
	faultCount := max(memberCount-1, 0) / 3
	for faultCount > 0 && engine.CheckBound(memberCount, faultCount) != nil {
		faultCount--
	}
	return faultCount
}

// AssembleGenesis returns the configuration of epoch 0. Members are sorted by name, so everyone who starts from the
// same member files gets the same consortium ID. terms holds the name, rule version, fault count, limits and contracts.
func AssembleGenesis(terms consortium.Config, engine global.Factory, memberFiles []string) (*consortium.Config, error) {
	genesis := &terms
	genesis.GlobalEngine = engine.Name
	for _, path := range memberFiles {
		member, err := ReadMember(path)
		if err != nil {
			return nil, err
		}
		genesis.Members = append(genesis.Members, member)
	}
	slices.SortFunc(genesis.Members, func(a, b consortium.Member) int { return strings.Compare(a.Name, b.Name) })
	genesis.SetRuleVersion(terms.Version)
	if !genesis.HasRuleVersion(consortium.RuleVersion2) {
		genesis.Limits, genesis.Contracts = consortium.Limits{}, nil
	}
	if err := genesis.Validate(); err != nil {
		return nil, err
	}
	if err := engine.CheckConfig(genesis); err != nil {
		return nil, fmt.Errorf("fault_count: %w", err)
	}
	return genesis, nil
}

// WriteGenesis writes a genesis file. It refuses to replace the genesis file of a different consortium.
func WriteGenesis(path string, genesis *consortium.Config) error {
	existing, err := config.ReadGenesis(path)
	if err == nil && existing.ComputeID() != genesis.ComputeID() {
		return fmt.Errorf("%s already holds the genesis of another consortium, with ID %s", path, existing.ComputeID())
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return writePublicJSON(path, genesis)
}

// InstallGenesis checks that genesis has the ID that the companies agreed on, and that it describes this company
// exactly as the member file does, and then gives it to the company's nodes. isFounder is false if genesis does not
// list the company, which must then be added through governance.
func (c *Company) InstallGenesis(genesis *consortium.Config, expectedID string) (isFounder bool, err error) {
	if id := genesis.ComputeID().String(); !strings.EqualFold(id, strings.TrimSpace(expectedID)) {
		return false, fmt.Errorf("the genesis file has ID %s, expected %s", id, expectedID)
	}
	own, err := ReadMember(c.GetPath(MemberFileName))
	if err != nil {
		return false, err
	}
	if !genesis.HasRuleVersion(consortium.RuleVersion2) {
		own = own.ConvertToVersion1()
	}
	listed := genesis.GetMember(c.Name)
	if listed != nil {
		if fields := listChangedFields(own, *listed); len(fields) > 0 {
			return false, fmt.Errorf("the genesis entry of %s differs from %s in: %s", c.Name, c.GetPath(MemberFileName),
				strings.Join(fields, ", "))
		}
	} else {
		path := c.GetPath(commonDirectoryName + "/" + config.InitialAddressesFileName)
		if err := writePublicJSON(path, own.Addresses); err != nil {
			return false, err
		}
	}
	return listed != nil, WriteGenesis(c.GetPath(GenesisFileName), genesis)
}

// listChangedFields returns the JSON names of the fields in which two descriptions of a member differ.
func listChangedFields(before, after consortium.Member) []string {
	var fields []string
	for _, field := range []struct {
		name    string
		isEqual bool
	}{
		{"signing_key", before.SigningKey.Equal(after.SigningKey)},
		{"ca_certificates", before.CACertificates == after.CACertificates},
		{"addresses", slices.Equal(before.Addresses, after.Addresses)},
		{"roles", slices.Equal(before.Roles, after.Roles)},
		{"prefixes", slices.Equal(before.Prefixes, after.Prefixes)},
		{"quota", before.Quota == after.Quota},
		{"accepts_from", slices.Equal(before.AcceptsFrom, after.AcceptsFrom)},
		{"encryption_key", slices.Equal(before.EncryptionKey, after.EncryptionKey)},
		{"recovery_key", before.RecoveryKey.Equal(after.RecoveryKey)},
		{"byte_quota", before.ByteQuota == after.ByteQuota},
		{"registration_limit", before.RegistrationLimit == after.RegistrationLimit},
	} {
		if !field.isEqual {
			fields = append(fields, field.name)
		}
	}
	return fields
}
