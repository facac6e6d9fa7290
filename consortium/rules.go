package consortium

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
)

// A rule version selects every signed format and shared rule of an epoch.
const (
	// RuleVersion1 is the version of release 0.1.0.
	RuleVersion1 = 1
	// RuleVersion2 adds member IDs, encryption and recovery keys, cost quotas, readiness and state commitments.
	RuleVersion2 = 2
	// RuleVersion3 holds the fixes that change an outcome of RuleVersion2.
	RuleVersion3 = 3
	// RuleVersion4 adds participants, atomic requests, disclosures, restore IDs and recovery IDs, and the fixes that
	// change an outcome of RuleVersion3.
	RuleVersion4 = 4
	// RuleVersion5 holds the fixes that change an outcome of RuleVersion4.
	RuleVersion5 = 5
	// RuleVersion6 is a draft. It adds the extensions of the custody contract, and the fixes that change an outcome of
	// RuleVersion5.
	RuleVersion6 = 6
	// DefaultRuleVersion is the highest frozen version.
	DefaultRuleVersion = RuleVersion5
	// LatestRuleVersion is the highest version that this release runs.
	LatestRuleVersion = RuleVersion6
	// CurrentDraft numbers the draft of LatestRuleVersion that this release runs. It is 0 once that version is frozen.
	CurrentDraft = 1
)

// MaxContractCount limits Config.Contracts.
const MaxContractCount = 64

var (
	builtInContracts    = []string{"commitment", "custody", "evidence", "governance"}
	contractNamePattern = regexp.MustCompile(`^[a-z]{1,32}$`)
)

// GetDraft returns the Config.Draft with which this release runs ruleVersion.
func GetDraft(ruleVersion int) int {
	if ruleVersion == LatestRuleVersion {
		return CurrentDraft
	}
	return 0
}

// HasRuleVersion reports whether the epoch runs ruleVersion or a later one.
func (c *Config) HasRuleVersion(ruleVersion int) bool { return c.Version >= ruleVersion }

// SetRuleVersion sets Version and Draft of a configuration that is being built, and gives each member the fields of
// that version: RuleVersion1 drops the later ones, and RuleVersion2 assigns the missing IDs.
func (c *Config) SetRuleVersion(ruleVersion int) {
	c.Version, c.Draft = ruleVersion, GetDraft(ruleVersion)
	for index := range c.Members {
		member := &c.Members[index]
		if ruleVersion == RuleVersion1 {
			*member = member.ConvertToVersion1()
		} else if member.ID == 0 {
			member.ID = c.GetNextMemberID()
		}
	}
}

// IsBuiltInContract reports whether name is a shared contract whose version is the rule version.
func IsBuiltInContract(name string) bool { return slices.Contains(builtInContracts, name) }

// GetContractVersion returns the active version of the shared contract called name, or 0 if the configuration does
// not list it. Under RuleVersion1 only built-in contracts have a version.
func (c *Config) GetContractVersion(name string) int {
	if IsBuiltInContract(name) {
		return c.Version
	}
	return c.Contracts[name]
}

// CheckRuleVersion returns an error unless this release runs the configuration's rules.
func (c *Config) CheckRuleVersion() error {
	if c.Version < RuleVersion1 || c.Version > LatestRuleVersion {
		return fmt.Errorf("version is %d, but this release runs rule versions %d to %d",
			c.Version, RuleVersion1, LatestRuleVersion)
	}
	if expected := GetDraft(c.Version); c.Draft != expected {
		return fmt.Errorf("draft is %d, but this release runs draft %d of rule version %d (0 is the final version); "+
			"data of another draft cannot be opened", c.Draft, expected, c.Version)
	}
	return nil
}

// checkVersionedFields validates the fields that RuleVersion2 added.
func (c *Config) checkVersionedFields() error {
	if c.EditHorizonSeconds != 0 && !c.HasRuleVersion(RuleVersion6) {
		return fmt.Errorf("edit_horizon_seconds needs rule version %d, but version is %d", RuleVersion6, c.Version)
	}
	if !c.HasRuleVersion(RuleVersion2) {
		listLength := len(c.NonVotingMembers) + len(c.FormerMembers) + len(c.Contracts) + len(c.TimeCorrections) +
			len(c.Recoveries)
		if c.Limits != (Limits{}) || listLength > 0 || slices.ContainsFunc(c.Members, Member.HasVersion2Fields) {
			return errors.New("version is 1, but the configuration has fields of rule version 2")
		}
		return nil
	}
	return cmp.Or(c.Limits.validate(), c.checkContracts(), c.checkIdentities(), c.checkTimeCorrections(),
		c.checkRecoveries(), checkRange("edit_horizon_seconds", c.EditHorizonSeconds))
}

func (c *Config) checkContracts() error {
	if len(c.Contracts) > MaxContractCount {
		return fmt.Errorf("contracts has %d entries, limit is %d", len(c.Contracts), MaxContractCount)
	}
	for _, name := range slices.Sorted(maps.Keys(c.Contracts)) {
		if !contractNamePattern.MatchString(name) || IsBuiltInContract(name) {
			return fmt.Errorf("contracts: %+.40q must match %s and must not be built in", name, contractNamePattern)
		}
		if version := c.Contracts[name]; version < 1 {
			return fmt.Errorf("contracts: %s has version %d, expected at least 1", name, version)
		}
	}
	return nil
}
